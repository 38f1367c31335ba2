package org.evenmatch.score.sliced;

import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.Jaro;
import org.evenmatch.score.kernel.Texts;

/**
 * One sweep of texts against groups of lanes. For each text:
 *
 * <ol>
 *   <li>Letter counts bound the matches. If few lanes are left, they are compared one by one.
 *   <li>The matches of the square come from {@link LaneGroup}, and the others from {@link
 *       Matching}.
 *   <li>Their number gives each lane its {@link Limits limit}.
 *   <li>{@link Pairing} counts the matches out of order. A lane below its limit has the level.
 * </ol>
 */
public final class SlicedJaro {
  /** With fewer lanes or texts, tables cost more than they save. */
  public static final int MIN_SIZE = Plane.LANES / 4;

  private static final int FEWEST_TEXTS = 384;

  /** The planes of a table in their order. */
  private static final char[] IN_ORDER = new char[Workspace.MAX_COLUMNS];

  static {
    for (char plane = 0; plane < IN_ORDER.length; plane++) {
      IN_ORDER[plane] = plane;
    }
  }

  private final long base;
  private final Letters texts;
  private final Letters lanes;
  private final double[] thresholds;
  private final int[] levels;
  private final Pairs pairs;
  private final LaneGroup group;
  private final Limits limits;
  private final int[] bag = new int[Workspace.MAX_ROWS];
  private final long[] reached = new long[Plane.WORDS];

  private int firstLane;
  private int window = -1;
  private int longestPrefix;

  /** The texts since letter counts last left few lanes. */
  private int unbounded;

  /** The lanes with enough matches that texts of this length had without tables of limits. */
  private int unlimited;

  private SlicedJaro(
      long base, Letters texts, Letters lanes, double[] thresholds, int[] levels, Pairs pairs) {
    this.base = base;
    this.texts = texts;
    this.lanes = lanes;
    this.thresholds = thresholds;
    this.levels = levels;
    this.pairs = pairs;
    group = new LaneGroup(base, lanes, texts);
    limits = new Limits(base, thresholds, texts.stem);
  }

  /** Whether texts fill the lanes well: if they are many, or fewer but of few lengths. */
  public static boolean pays(Texts texts) {
    int lengths = 1;
    for (int text = 1; text < texts.size(); text++) {
      lengths += texts.length(text) == texts.length(text - 1) ? 0 : 1;
    }
    return texts.size() >= 3 * Plane.LANES
        || (texts.size() >= FEWEST_TEXTS && texts.size() / lengths >= Plane.LANES / 50);
  }

  /** Gives each pair the level of the first threshold that it reaches. Thresholds must fall. */
  public static void sweep(
      Letters texts, Letters lanes, double[] thresholds, int[] levels, Pairs pairs) {
    int stem = texts.texts.sharedPrefix(0, lanes.texts, 0, Math.min(texts.stem, lanes.stem));
    try (Workspace memory = Workspace.take()) {
      if (memory == null) {
        pairs.compare(0, 0, lanes.texts.size());
        return;
      }
      new SlicedJaro(memory.base(), texts.after(stem), lanes.after(stem), thresholds, levels, pairs)
          .run();
    }
  }

  /** Hands back the lanes that are too long, and the last if few lanes or texts are left. */
  private void run() {
    int end = group.lettersFit() ? lanes.size : 0;
    while (end > 0 && lanes.length(end - 1) > Workspace.MAX_COLUMNS) {
      end--;
    }
    int text = 0;
    for (firstLane = 0; end - firstLane >= MIN_SIZE; ) {
      while (text < texts.size && !pairs.has(text, firstLane)) {
        text++;
      }
      if (texts.size - text < MIN_SIZE) {
        break;
      }
      int size = Math.min(Plane.LANES, end - firstLane);
      pairs.compare(compareGroup(text, size), firstLane, firstLane + size);
      firstLane += size;
    }
    pairs.compare(text, firstLane, lanes.texts.size());
  }

  /** Compares texts with a group of lanes, and returns the first that it leaves undone. */
  private int compareGroup(int firstText, int size) {
    group.select(firstLane, size);
    unbounded = 0;
    limits.clearLanes();
    Counting.fill(base, Workspace.ACTIVE, 1, 0);
    int active = 0;
    int fitted = 0;
    int text = firstText;
    while (text < texts.size && pairs.inReach(text, firstLane + size - 1)) {
      int length = texts.texts.length(text);
      for (; fitted < size && lanes.texts.length(firstLane + fitted) <= length; fitted++) {
        limits.addLane(fitted, lanes.texts.length(firstLane + fitted));
      }
      group.loadLetters();
      limits.fit(length);
      unlimited = 0;
      for (; text < texts.size && texts.texts.length(text) == length; text++) {
        for (; active < size && pairs.has(text, firstLane + active); active++) {
          Plane.flip(base, Workspace.ACTIVE, active);
        }
        if (!compare(text)) {
          return text;
        }
      }
    }
    return text;
  }

  /** Compares a text with the active lanes, unless that needs more tables than fit. */
  private boolean compare(int text) {
    Waits.checkInterrupt();
    sortByPrefix(text);
    if (!group.columnsFit()) {
      return compareFew(text, Plane.LANES / 16);
    }
    // While the letter counts keep leaving many lanes, they are tried less often.
    if ((++unbounded < 8 || unbounded % 32 == 0) && compareFew(text, 3 + limits.columns() / 24)) {
      unbounded = 0;
      return true;
    }
    setWindow(Math.min(Workspace.MAX_ROWS, Jaro.window(texts.texts.length(text))));
    group.loadColumns(window);
    int rows = Math.min(texts.length(text), limits.columns() + window);
    int strips = group.strips(limits.columns());
    match(text, rows, strips);
    // Tables of limits are built once this length's lanes would have cost as much without them.
    if (unlimited <= limits.price()) {
      limits.keepEnough(longestPrefix);
      unlimited += countAlive();
    }
    if (unlimited <= limits.price()) {
      countOutOfOrder(text, rows, strips, false);
      settleEach(text);
    } else if (limits.lookUp(levels.length - 1, longestPrefix)
        && countOutOfOrder(text, rows, strips, true)) {
      report(text);
    }
    return true;
  }

  /** Fills {@link Workspace#PREFIXES}, up to the longest prefix that some lane shares. */
  private void sortByPrefix(int text) {
    int prefix = Math.min(texts.stem, Jaro.MAX_PREFIX);
    Counting.copy(base, Workspace.ACTIVE, Workspace.PREFIXES + prefix * Plane.BYTES);
    for (int j = 0; prefix < Jaro.MAX_PREFIX && j < texts.length(text); j++, prefix++) {
      int same = group.head(texts.letters[texts.starts[text] + j], j);
      if (!Counting.moveOn(base, Workspace.PREFIXES + prefix * Plane.BYTES, same)) {
        break;
      }
    }
    longestPrefix = prefix;
  }

  /** Only the slots that both texts have can match. Says whether that left few enough lanes. */
  private boolean compareFew(int text, int few) {
    int[] starts = texts.starts;
    Counting.count(
        base, LaneGroup.HAS, texts.slots, starts[text], starts[text + 1], Workspace.MATCHES, 0);
    limits.keepEnough(longestPrefix);
    int alive = countAlive();
    if (alive > few) {
      return false;
    }
    for (int word = 0; alive > 0; word++) {
      for (long rest = Plane.word(base, Workspace.ALIVE, word); rest != 0; rest &= rest - 1) {
        pairs.compare(text, firstLane + 64 * word + Long.numberOfTrailingZeros(rest));
        alive--;
      }
    }
    return true;
  }

  private int countAlive() {
    int alive = 0;
    for (int word = 0; word < Plane.WORDS; word++) {
      alive += Long.bitCount(Plane.word(base, Workspace.ALIVE, word));
    }
    return alive;
  }

  private void setWindow(int width) {
    if (window != width) {
      window = width;
      Counting.fill(base, Workspace.OUTSIDE, 2 * window + 15, -1);
      Counting.fill(base, Workspace.OUTSIDE + 7 * Plane.BYTES, 2 * window + 1, 0);
    }
  }

  /** Leaves the taken columns, the unmatched rows and the number of matches. */
  private void match(int text, int rows, int strips) {
    int at = texts.starts[text];
    int squareRows = Math.min(rows, window + 1);
    int bagSize = group.placesOfBag(text, bag);
    Matching.beginRows(base, group.lacks(), texts.slots, at, squareRows);
    Counting.fill(base, Workspace.UNMATCHED + squareRows * Plane.BYTES, rows - squareRows, -1);
    for (int strip = 0; strip < strips; strip++) {
      boolean inSquare = strip < group.squareStrips();
      int taken = Workspace.TAKEN + strip * Plane.STRIP;
      Matching.beginColumns(base, group.firsts(strip), bag, inSquare ? bagSize : 0, taken);
      matchStrip(at, strip, inSquare ? squareRows : 0, rows);
    }
    Counting.count(base, Workspace.TAKEN, IN_ORDER, 0, 8 * strips, Workspace.MATCHES, 0);
  }

  /** The window slides into the strip for seven rows, holds all of it, and slides out again. */
  private void matchStrip(int at, int strip, int firstRow, int rows) {
    int column = group.firstColumn(strip);
    int from = Math.max(firstRow, column - window);
    int to = Math.max(from, Math.min(rows, column + window + 8));
    int wholeFrom = Math.min(to, Math.max(from, column - window + 7));
    int wholeTo = Math.min(to, Math.max(wholeFrom, column + window + 1));
    int others = group.others(strip);
    int taken = Workspace.TAKEN + strip * Plane.STRIP;
    int outsides = Workspace.OUTSIDE + (column + window + 7) * Plane.BYTES;
    if (from < wholeFrom) {
      Matching.matchEdge(base, texts.letters, at, from, wholeFrom, others, taken, outsides);
    }
    if (wholeFrom < wholeTo) {
      Matching.match(base, texts.letters, at, wholeFrom, wholeTo, others, taken);
    }
    if (wholeTo < to) {
      Matching.matchEdge(base, texts.letters, at, wholeTo, to, others, taken, outsides);
    }
  }

  /** Counts while any lane is below its limit, and says whether one stays so. */
  private boolean countOutOfOrder(int text, int rows, int strips, boolean limited) {
    Counting.fill(base, Workspace.OUT_OF_ORDER, 8, 0);
    for (int strip = 0, row = 0; !limited || keepBelowLimit(); strip++) {
      row = strip < strips ? Pairing.firstOpenRow(base, row, rows) : rows;
      if (row == rows) {
        return true;
      }
      int taken = Workspace.TAKEN + strip * Plane.STRIP;
      Pairing.pair(base, texts.letters, texts.starts[text], row, group.others(strip), taken);
      Counting.count(base, taken, IN_ORDER, 0, 8, Workspace.OUT_OF_ORDER, -1);
    }
    return false;
  }

  private boolean keepBelowLimit() {
    return Counting.keepBelow(
        base, Workspace.OUT_OF_ORDER, Workspace.LIMIT, 0, Workspace.ACTIVE, 0);
  }

  /** Computes the similarity of each lane that is alive from its counts. */
  private void settleEach(int text) {
    int length = texts.texts.length(text);
    for (int word = 0; word < Plane.WORDS; word++) {
      for (long rest = Plane.word(base, Workspace.ALIVE, word); rest != 0; rest &= rest - 1) {
        int lane = 64 * word + Long.numberOfTrailingZeros(rest);
        int other = lanes.texts.length(firstLane + lane);
        int prefix = Math.min(Jaro.MAX_PREFIX, other);
        double similarity =
            Jaro.similarity(
                texts.stem + Plane.number(base, Workspace.MATCHES, lane),
                Plane.number(base, Workspace.OUT_OF_ORDER, lane),
                length,
                other,
                texts.texts.sharedPrefix(text, lanes.texts, firstLane + lane, prefix));
        for (int level = 0; level < levels.length; level++) {
          if (similarity >= thresholds[level]) {
            pairs.add(text, firstLane + lane, 1, levels[level]);
            break;
          }
        }
      }
    }
  }

  /** Tries ever higher levels. The count of a dropped lane already rules out all of them. */
  private void report(int text) {
    boolean higher = true;
    for (int level = levels.length - 1; higher; level--) {
      for (int word = 0; word < Plane.WORDS; word++) {
        reached[word] = Plane.word(base, Workspace.ALIVE, word);
      }
      higher = level > 0 && limits.lookUp(level - 1, longestPrefix) && keepBelowLimit();
      for (int word = 0; word < Plane.WORDS; word++) {
        long found = reached[word] & ~(higher ? Plane.word(base, Workspace.ALIVE, word) : 0);
        if (found != 0) {
          pairs.add(text, firstLane + 64 * word, found, levels[level]);
        }
      }
    }
  }
}
