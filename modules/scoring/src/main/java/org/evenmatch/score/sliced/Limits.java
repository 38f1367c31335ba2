package org.evenmatch.score.sliced;

import java.util.Arrays;
import org.evenmatch.score.kernel.Jaro;

/**
 * What each lane needs for a level, with texts of one length. A lane's <i>limit</i> is the fewest
 * matches out of order that deny it the level. Limits come from the reference's arithmetic, so the
 * kernels only compare whole numbers.
 */
final class Limits {
  private static final int PREFIXES = Jaro.MAX_PREFIX + 1;

  /** Far more than rounding can change a count. */
  private static final double TIE = 1e-6;

  private final long base;
  private final double[] thresholds;
  private final int stem;

  /** The whole length of the lanes in each of {@link Workspace#RUNS}. */
  private final int[] runLengths = new int[Workspace.MAX_COLUMNS + 1];

  /** For each level and prefix, the offset of its table, or 0 until it is needed. */
  private final int[] tables;

  /** The matches after the stem with which each table begins. */
  private final int[] fewest;

  private int tablesEnd;
  private int runs;
  private int length;

  /** Bit p is set if the needs of prefix p are written. */
  private int knownNeeds;

  /** The thresholds must fall. */
  Limits(long base, double[] thresholds, int stem) {
    this.base = base;
    this.thresholds = thresholds;
    this.stem = stem;
    tables = new int[PREFIXES * thresholds.length];
    fewest = new int[tables.length];
    Counting.fill(base, Workspace.LIMIT, 1, 0);
  }

  void clearLanes() {
    runs = 0;
  }

  /** Adds a lane that is no shorter than the last. Call {@link #fit} after it. */
  void addLane(int lane, int laneLength) {
    if (runs == 0 || runLengths[runs - 1] != laneLength) {
      Counting.fill(base, run(runs), 1, 0);
      runLengths[runs++] = laneLength;
    }
    Plane.flip(base, run(runs - 1), lane);
  }

  /** Turns to texts of this whole length. No lane may be longer. */
  void fit(int textLength) {
    length = textLength;
    knownNeeds = 0;
    clearTables();
  }

  /** The longest lane's length after the stem. */
  int columns() {
    return runLengths[runs - 1] - stem;
  }

  /** About how many lanes can be settled one by one in the time that the tables take. */
  int price() {
    return runs * columns() / 16;
  }

  /** Keeps the lanes alive whose matches may be enough for any level. */
  void keepEnough(int longestPrefix) {
    int keep = 0;
    for (int prefix = Math.min(stem, Jaro.MAX_PREFIX); prefix <= longestPrefix; prefix++) {
      int needs = Workspace.NEEDS + prefix * Plane.STRIP;
      if ((knownNeeds & 1 << prefix) == 0) {
        writeNeeds(needs, prefix);
        knownNeeds |= 1 << prefix;
      }
      int lanes = Workspace.PREFIXES + prefix * Plane.BYTES;
      Counting.keepBelow(base, needs, Workspace.MATCHES, -1, lanes, keep);
      keep = -1;
    }
  }

  /** Sets the lanes' limits for a level by their matches, unless none can have it. */
  boolean lookUp(int level, int longestPrefix) {
    int keep = 0;
    for (int prefix = Math.min(stem, Jaro.MAX_PREFIX); prefix <= longestPrefix; prefix++) {
      int table = PREFIXES * level + prefix;
      if (tables[table] == 0) {
        tabulate(table, thresholds[level], prefix);
      }
      if (fewest[table] <= columns()) {
        int lanes = Workspace.PREFIXES + prefix * Plane.BYTES;
        Counting.lookUp(base, tables[table], fewest[table], columns(), lanes, keep);
        keep = -1;
      }
    }
    return keep != 0;
  }

  /** Solves Jaro's formula without transpositions for the matches, erring low. */
  private void writeNeeds(int needs, int prefix) {
    double shares = 3 * Jaro.leastFor(thresholds[thresholds.length - 1], prefix) - 1 - TIE;
    Counting.fill(base, needs, 8, 0);
    for (int run = 0; run < runs; run++) {
      double matches = shares * length * runLengths[run] / ((double) length + runLengths[run]);
      Counting.flip(base, needs, Math.clamp((long) Math.ceil(matches) - stem, 0, 255), run(run));
    }
  }

  private void tabulate(int table, double threshold, int prefix) {
    int least = columns() + 1;
    while (least > 0
        && reaches(least - 1, 0, Math.max(runLengths[0], stem + least - 1), prefix, threshold)) {
      least--;
    }
    int entries = columns() + 1 - least;
    if (tablesEnd + entries * Plane.STRIP > Workspace.GROUP) {
      clearTables();
    }
    tables[table] = tablesEnd;
    fewest[table] = least;
    Counting.fill(base, tablesEnd, 8 * entries, 0);
    double spare = 1 - 3 * Jaro.leastFor(threshold, prefix);
    for (int run = 0; run < runs; run++) {
      int lane = runLengths[run];
      double shares = 1.0 / length + 1.0 / lane;
      for (int matches = least; stem + matches <= lane; matches++) {
        // Jaro's formula, solved for the transpositions. The reference's arithmetic settles a tie.
        double most = (stem + matches) * ((stem + matches) * shares + spare);
        int swaps = (int) Math.floor(most + 0.5);
        boolean allowed =
            Math.abs(most - swaps) > TIE
                ? swaps < most
                : reaches(matches, 2 * swaps, lane, prefix, threshold);
        int limit = 2 * Math.clamp(allowed ? swaps + 1 : swaps, 0, matches / 2 + 1);
        Counting.flip(base, tablesEnd + (matches - least) * Plane.STRIP, limit, run(run));
      }
    }
    tablesEnd += entries * Plane.STRIP;
  }

  private boolean reaches(int matches, int outOfOrder, int lane, int prefix, double threshold) {
    return Jaro.similarity(stem + matches, outOfOrder, length, lane, prefix) >= threshold;
  }

  private void clearTables() {
    Arrays.fill(tables, 0);
    tablesEnd = Workspace.LIMITS;
  }

  private static int run(int run) {
    return Workspace.RUNS + run * Plane.BYTES;
  }
}
