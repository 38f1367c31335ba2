package org.evenmatch.score.measure;

import org.evenmatch.score.lanes.LineCounter;
import org.evenmatch.score.lanes.Lines;
import org.jspecify.annotations.Nullable;

/**
 * The overlap of words under one threshold. Each word has a bit for each of the {@link RowLanes}
 * that have it, and the shared words of a left value are counted in all lanes at once.
 */
final class OverlapJoiner implements Joiner<OverlapJoiner.Index> {
  /** With longer lists, it is cheaper to join the distinct values. */
  private static final int MOST_LANES_PER_ROW = 6;

  /** Without lanes, the field's values or lists are too long for the kernel. */
  record Index(MeasureJoiner.Index<TokenMeasure.Index> plain, @Nullable WordLanes lanes) {}

  /**
   * @param lineOfWord only for words that many lanes have
   * @param needs the shared words that each lane needs, as {@link LineCounter} takes them
   */
  record WordLanes(
      RowLanes lanes,
      Postings ofWord,
      long[] @Nullable [] lineOfWord,
      long[][] needs,
      byte[] needOfLane,
      int leastNeed) {}

  private final MeasureJoiner<TokenMeasure.Index> plain;

  /** For each number of words, how many of them must be shared. */
  private final int[] needs = new int[LineCounter.MOST];

  /** The measure must have one level, which needs a shared word. */
  OverlapJoiner(TokenMeasure measure, double threshold) {
    plain = new MeasureJoiner<>(measure, 1);

    for (int size = 0, need = 1; size < needs.length; size++) {
      while (need <= size && (double) need / size < threshold - ThresholdLevels.SLACK) {
        need++;
      }
      needs[size] = need;
    }
  }

  @Override
  public Index index(FieldLists field) {
    MeasureJoiner.Index<TokenMeasure.Index> words = plain.index(field);
    boolean fits = field.entries() <= MOST_LANES_PER_ROW * field.rows();
    for (int size : words.values().sizes()) {
      fits &= size < needs.length;
    }
    return new Index(words, fits ? lanes(field, words.values()) : null);
  }

  private WordLanes lanes(FieldLists field, TokenMeasure.Index index) {
    RowLanes lanes = new RowLanes(field);
    int words = Lines.words(lanes.size());
    byte[] own = new byte[lanes.size()];
    int count = 0;
    int leastNeed = LineCounter.MOST;
    for (int lane = 0; lane < lanes.size(); lane++) {
      int value = lanes.valueOfLane[lane];
      if (value != RowLanes.GAP) {
        count += index.sizes()[value];
        int need = needs[index.sizes()[value]];
        leastNeed = Math.min(leastNeed, need);
        own[lane] = (byte) need;
      }
    }
    Postings ofWord = lanesOfWords(lanes, index, count);
    long[] @Nullable [] lineOfWord = new long[index.words().size()][];
    for (int word = 0; word < lineOfWord.length; word++) {
      if (ofWord.starts()[word + 1] - ofWord.starts()[word] > 2 + words / 4) {
        long[] line = new long[words];
        ofWord.set(word, line);
        lineOfWord[word] = line;
      }
    }
    return new WordLanes(lanes, ofWord, lineOfWord, digitsOf(own), own, leastNeed);
  }

  /** A gap, whose need is 0, is in none of the lines. */
  private static long[][] digitsOf(byte[] needs) {
    long[][] lines = new long[2 * LineCounter.DIGITS + 1][Lines.words(needs.length)];
    for (int lane = 0; lane < needs.length; lane++) {
      for (int rest = needs[lane]; rest != 0; rest &= rest - 1) {
        lines[Integer.numberOfTrailingZeros(rest)][lane >> 6] |= 1L << lane;
        lines[2 * LineCounter.DIGITS][lane >> 6] |= 1L << lane;
      }
    }
    for (int digit = LineCounter.DIGITS - 1; digit >= 0; digit--) {
      long[] below = lines[LineCounter.DIGITS + digit];
      for (int word = 0; word < below.length; word++) {
        below[word] = lines[LineCounter.DIGITS + digit + 1][word] & ~lines[digit][word];
      }
    }
    return lines;
  }

  private static Postings lanesOfWords(RowLanes lanes, TokenMeasure.Index index, int count) {
    int[] words = new int[count];
    int[] owners = new int[count];
    for (int lane = 0, at = 0; lane < lanes.size(); lane++) {
      int value = lanes.valueOfLane[lane];
      if (value != RowLanes.GAP) {
        for (int i = index.byValue().starts()[value]; i < index.byValue().starts()[value + 1]; ) {
          words[at] = index.byValue().members()[i++];
          owners[at++] = lane;
        }
      }
    }
    return Postings.of(index.words().size(), words, owners, count);
  }

  @Override
  public long heapBytes(Index index) {
    long bytes = plain.heapBytes(index.plain);
    WordLanes own = index.lanes;
    if (own != null) {
      bytes += own.lanes.heapBytes() + own.ofWord.heapBytes() + 3L * own.needOfLane.length;
      for (long[] line : own.lineOfWord) {
        bytes += line == null ? 4 : 20 + 8L * line.length;
      }
    }
    return bytes;
  }

  @Override
  public long keptLines(Index left) {
    FieldLists field = left.plain.field();
    return left.lanes == null
        ? field.keepers
        : Math.min(field.values.size(), field.entries() - field.values.size());
  }

  @Override
  public ValueLines[] join(Index left, Index right) {
    return left.lanes == null || right.lanes == null
        ? plain.join(left.plain, right.plain)
        : new ValueLines[] {new Counted(left.plain, right.plain, right.lanes)};
  }

  @Override
  public double cost(FieldLists sample) {
    if (sample.valuesPerRow() > MOST_LANES_PER_ROW) {
      return plain.cost(sample);
    }
    return sample.distinctPerRow() * sample.valuesPerRow() * (0.05 + sample.meanLength() / 400);
  }

  /** Counts a left value's words when its line is asked for. It keeps those of several rows. */
  private final class Counted implements ValueLines {
    private static final long[] NO_HITS = {};

    private final FieldLists leftField;
    private final TokenMeasure.Index left;
    private final boolean itself;
    private final WordLanes right;

    /** For each left word, the equal right one or -1. */
    private final int[] equals;

    private final long[] @Nullable [] kept;
    private final long[] rows;
    private final long[] hits;
    private final LineCounter counter;

    /** For each lane, a count that is 0 between values. */
    private final byte[] counts;

    private final int[] touched;

    private final long[][] lines = new long[LineCounter.MOST][];

    /** Lines that take the bits of rare words for a moment. */
    private final long[] @Nullable [] spares = new long[LineCounter.MOST][];

    private final int[] found = new int[LineCounter.MOST];

    @SuppressWarnings("ReferenceEquality")
    Counted(
        MeasureJoiner.Index<TokenMeasure.Index> left,
        MeasureJoiner.Index<TokenMeasure.Index> right,
        WordLanes lanes) {
      this.leftField = left.field();
      this.left = left.values();
      this.right = lanes;
      itself = left == right;
      equals = TokenMeasure.translate(left.values(), right.values());
      kept = new long[leftField.values.size()][];
      rows = right.field().newLine();
      hits = new long[Lines.words(lanes.lanes.size())];
      touched = new int[hits.length];
      counter = new LineCounter(hits.length);
      counts = new byte[lanes.lanes.size()];
      for (int word = 0; itself && word < equals.length; word++) {
        equals[word] = lanes.ofWord.count(word) > 1 ? word : -1;
      }
    }

    @Override
    public boolean mayHit(int value) {
      return true;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public long @Nullable [] of(int value) {
      if (leftField.rowCount(value) == 1) {
        return count(value) ? rows : null;
      }
      long[] line = kept[value];
      if (line == null) {
        line = count(value) ? rows.clone() : NO_HITS;
        kept[value] = line;
      }
      return line == NO_HITS ? null : line;
    }

    /** Finds a value's {@link #rows}, and tells whether there are any. */
    private boolean count(int value) {
      int count = findWords(value);
      int need = needs[left.sizes()[value]];
      if (count < Math.min(need, right.leastNeed)) {
        return false;
      }
      int lanes = 0;
      for (int i = 0; i < count && lanes <= hits.length; i++) {
        lanes += right.ofWord.count(found[i]);
      }
      Lines.clear(rows);
      return lanes <= hits.length ? countByLane(count, need) : countByLine(value, count, need);
    }

    /** For words that few lanes have. */
    private boolean countByLane(int count, int need) {
      int[] starts = right.ofWord.starts();
      int[] lanes = right.ofWord.members();
      int touchedCount = 0;
      for (int i = 0; i < count; i++) {
        int first = starts[found[i]];
        System.arraycopy(lanes, first, touched, touchedCount, starts[found[i] + 1] - first);
        touchedCount += starts[found[i] + 1] - first;
      }
      boolean any = false;
      for (int i = 0; i < touchedCount; i++) {
        int lane = touched[i];
        if (++counts[lane] == Math.min(need, right.needOfLane[lane])) {
          int row = right.lanes.row(lane);
          rows[row >> 6] |= 1L << row;
          any = true;
        }
      }
      for (int i = 0; i < touchedCount; i++) {
        counts[touched[i]] = 0;
      }
      return any;
    }

    private boolean countByLine(int value, int count, int need) {
      int rare = 0;
      for (int i = 0; i < count; i++) {
        long[] line = right.lineOfWord[found[i]];
        if (line == null) {
          line = spare(rare++);
          right.ofWord.set(found[i], line);
        }
        lines[i] = line;
      }
      int from =
          itself ? Lines.firstWord(right.lanes.firstLaneAfter(leftField.firstRow(value))) : 0;
      counter.reach(lines, count, right.needs, need, from, hits);
      if (Lines.isEmpty(hits, from)) {
        return false;
      }
      right.lanes.addRows(hits, from, rows);
      return true;
    }

    private long[] spare(int number) {
      long[] spare = spares[number];
      if (spare == null) {
        spare = new long[hits.length];
        spares[number] = spare;
      }
      Lines.clear(spare);
      return spare;
    }

    /** Lists the right words that a left value has, and returns their number. */
    private int findWords(int value) {
      int count = 0;
      for (int i = left.byValue().starts()[value]; i < left.byValue().starts()[value + 1]; i++) {
        int equal = equals[left.byValue().members()[i]];
        found[count] = equal;
        count += ~equal >>> 31;
      }
      return count;
    }
  }
}
