package org.evenmatch.score;

import org.evenmatch.score.kernel.Lanes;
import org.evenmatch.score.kernel.TextPair;
import org.evenmatch.score.kernel.Texts;

/**
 * A symmetric measure with a vector kernel. Of two values, the shorter always lies in a lane and
 * the longer is read against it, so a join sweeps once in each direction.
 */
abstract class TextMeasure implements Measure<TextMeasure.Index> {
  /** The values, and their code points by length. */
  record Index(Dictionary values, Texts texts) {}

  final Ladder ladder;
  final Lanes lanes;
  final TextPair pair;

  /** Where {@link #compare} leaves the level of each lane that it returns. */
  final int[] laneLevels = new int[Lanes.COUNT];

  /** The measures of one thread share their kernels' memory. */
  TextMeasure(Ladder ladder, Lanes lanes, TextPair pair) {
    this.ladder = ladder;
    this.lanes = lanes;
    this.pair = pair;
  }

  /** Whether any level can hold between texts of these lengths. */
  abstract boolean canReach(int shorter, int longer);

  /**
   * Compares a text with the first {@code count} lanes, which hold {@code group}'s texts from
   * {@code first} on. Returns a bit for each lane that may have a level.
   */
  abstract long compare(Texts texts, int text, Texts group, int first, int count);

  @Override
  public final int firstLevel() {
    return ladder.levels()[0];
  }

  @Override
  public final Index index(Dictionary values) {
    return new Index(values, Texts.of(values.bytes(), values.starts(), values.size()));
  }

  @Override
  public final long heapBytes(Index index) {
    return index.texts.heapBytes();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public final void join(Index left, Index right, LevelTable hits) {
    if (left == right) {
      new Sweep(left, left, Side.BOTH, hits).run();
    } else {
      new Sweep(left, right, Side.LEFT, hits).run();
      new Sweep(right, left, Side.RIGHT, hits).run();
    }
  }

  /** Where a sweep's longer values come from. Equal lengths count as longer on the left. */
  private enum Side {
    LEFT,
    RIGHT,
    BOTH
  }

  /** Compares the values of one side with those of the other side that are no longer. */
  private final class Sweep {
    private final Index longer;
    private final Index shorter;
    private final Side side;
    private final LevelTable hits;

    /** The first text that is longer than the first lane. */
    private int firstText;

    Sweep(Index longer, Index shorter, Side side, LevelTable hits) {
      this.longer = longer;
      this.shorter = shorter;
      this.side = side;
      this.hits = hits;
    }

    void run() {
      for (int first = 0; first < shorter.texts.size(); ) {
        while (firstText < longer.texts.size() && !isLonger(firstText, first)) {
          firstText++;
        }
        if (firstText == longer.texts.size()) {
          return;
        }
        first += group(first);
      }
    }

    private boolean isLonger(int text, int other) {
      if (side == Side.BOTH) {
        return text >= other;
      }
      int lead = longer.texts.length(text) - shorter.texts.length(other);
      return side == Side.LEFT ? lead >= 0 : lead > 0;
    }

    private boolean inReach(int text, int other) {
      int length = longer.texts.length(text);
      return canReach(Math.min(length, shorter.texts.length(other)), length);
    }

    /** Compares the next group of shorter values, and returns its size. */
    private int group(int first) {
      Texts texts = longer.texts;
      Texts group = shorter.texts;
      int size = Math.min(Lanes.COUNT, group.size() - first);
      if (!inReach(firstText, first + size - 1)) {
        return size;
      }
      int stem = texts.sharedPrefix(0, group, 0, Math.min(texts.stem(), group.stem()));
      int alphabet = Math.max(texts.alphabet(), group.alphabet());
      boolean loaded = lanes.load(group, first, size, stem, alphabet);
      while (!loaded && size > 1) {
        size /= 2;
        loaded = lanes.load(group, first, size, stem, alphabet);
      }
      int count = 0;
      for (int text = firstText; text < texts.size() && inReach(text, first + size - 1); text++) {
        while (count < size && isLonger(text, first + count)) {
          count++;
        }
        if (loaded && texts.length(text) <= Lanes.MAX_LENGTH) {
          report(text, first, compare(texts, text, group, first, count));
        } else {
          report(text, first, compareSingly(text, first, count));
        }
      }
      return size;
    }

    private long compareSingly(int text, int first, int count) {
      Dictionary a = longer.values;
      Dictionary b = shorter.values;
      int x = longer.texts.ids()[text];
      for (int lane = 0; lane < count; lane++) {
        int y = shorter.texts.ids()[first + lane];
        laneLevels[lane] = level(a.bytes(), a.start(x), a.end(x), b.bytes(), b.start(y), b.end(y));
      }
      return -1L >>> -count;
    }

    private void report(int text, int first, long found) {
      int value = longer.texts.ids()[text];
      for (long rest = found; rest != 0; rest &= rest - 1) {
        int lane = Long.numberOfTrailingZeros(rest);
        int other = shorter.texts.ids()[first + lane];
        if (side != Side.RIGHT) {
          hits.add(value, other, laneLevels[lane]);
        }
        if (side != Side.LEFT) {
          hits.add(other, value, laneLevels[lane]);
        }
      }
    }
  }
}
