package org.evenmatch.score.measure;

import java.util.Arrays;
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
      long[] needs,
      int leastNeed) {}

  private final MeasureJoiner<TokenMeasure.Index> plain;

  private final LineCounter counter = new LineCounter();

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
    long[] own = new long[LineCounter.DIGITS * words];
    Arrays.fill(own, -1);
    int count = 0;
    int leastNeed = LineCounter.MOST;
    for (int lane = 0; lane < lanes.size(); lane++) {
      int value = lanes.valueOfLane[lane];
      if (value != RowLanes.GAP) {
        count += index.sizes()[value];
        int need = needs[index.sizes()[value]];
        leastNeed = Math.min(leastNeed, need);
        for (int digit = 0; digit < LineCounter.DIGITS; digit++) {
          own[digit * words + (lane >> 6)] ^= (~need >> digit & 1L) << lane;
        }
      }
    }
    Postings ofWord = lanesOfWords(lanes, index, count);
    long[] @Nullable [] lineOfWord = new long[index.words().size()][];
    for (int word = 0; word < lineOfWord.length; word++) {
      if (ofWord.starts()[word + 1] - ofWord.starts()[word] > 2 + words / 8) {
        long[] line = new long[words];
        ofWord.set(word, line);
        lineOfWord[word] = line;
      }
    }
    return new WordLanes(lanes, ofWord, lineOfWord, own, leastNeed);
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
      bytes += own.lanes.heapBytes() + own.ofWord.heapBytes() + 8L * own.needs.length;
      for (long[] line : own.lineOfWord) {
        bytes += line == null ? 4 : 20 + 8L * line.length;
      }
    }
    return bytes;
  }

  @Override
  public long keptLines(Index left) {
    FieldLists field = left.plain.field();
    return left.lanes == null ? field.keepers : field.values.size();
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

  /** Counts a left value's words when its line is first asked for. */
  private final class Counted implements ValueLines {
    private final FieldLists leftField;
    private final TokenMeasure.Index left;
    private final FieldLists rightField;
    private final WordLanes right;

    private final Translation equals;
    private final boolean[] isCounted;
    private final long[] @Nullable [] kept;
    private final long[] hits;
    private final long[][] lines = new long[LineCounter.MOST][];

    /** Empty lines, which take the bits of rare words for a moment. */
    private final long[] @Nullable [] spares = new long[LineCounter.MOST][];

    private final int[] found = new int[LineCounter.MOST];

    Counted(
        MeasureJoiner.Index<TokenMeasure.Index> left,
        MeasureJoiner.Index<TokenMeasure.Index> right,
        WordLanes lanes) {
      this.leftField = left.field();
      this.left = left.values();
      this.rightField = right.field();
      this.right = lanes;
      WordTable leftWords = left.values().words();
      WordTable rightWords = right.values().words();
      equals =
          new Translation(leftWords.size()) {
            @Override
            int find(int word) {
              return rightWords.find(leftWords, word);
            }
          };
      isCounted = new boolean[leftField.values.size()];
      kept = new long[isCounted.length][];
      hits = new long[Lines.words(lanes.lanes.size())];
    }

    @Override
    public long @Nullable [] of(int value) {
      if (!isCounted[value]) {
        isCounted[value] = true;
        kept[value] = count(value);
      }
      return kept[value];
    }

    @SuppressWarnings("ReferenceEquality")
    private long @Nullable [] count(int value) {
      int count = findWords(value);
      int need = needs[left.sizes()[value]];
      if (count < Math.min(need, right.leastNeed)) {
        return null;
      }
      int rare = 0;
      for (int i = 0; i < count; i++) {
        long[] line = right.lineOfWord[found[i]];
        if (line == null) {
          line = spare(rare);
          right.ofWord.set(found[i], line);
          found[rare++] = found[i];
        }
        lines[i] = line;
      }
      int row = leftField == rightField ? leftField.firstRow(value) : -1;
      int from = row < 0 ? 0 : Lines.firstWord(right.lanes.firstLaneAfter(row));
      boolean any = counter.reach(lines, count, right.needs, need, from, hits);
      for (int i = 0; i < rare; i++) {
        right.ofWord.clear(found[i], spare(i));
      }
      long[] line = null;
      for (int word = from; any && word < hits.length; word++) {
        long lanes =
            row < 0 || hits[word] == 0 ? hits[word] : right.lanes.after(row, word, hits[word]);
        if (lanes != 0) {
          line = line == null ? rightField.newLine() : line;
          right.lanes.addRows(word, lanes, line);
        }
      }
      return line;
    }

    private long[] spare(int number) {
      long[] spare = spares[number];
      if (spare == null) {
        spare = new long[hits.length];
        spares[number] = spare;
      }
      return spare;
    }

    /** Lists the right words that a left value has, and returns their number. */
    private int findWords(int value) {
      int count = 0;
      for (int i = left.byValue().starts()[value]; i < left.byValue().starts()[value + 1]; i++) {
        int equal = equals.of(left.byValue().members()[i]);
        found[count] = equal;
        count += equal >= 0 ? 1 : 0;
      }
      return count;
    }
  }
}
