package org.evenmatch.score.measure;

import org.evenmatch.score.kernel.TextPair;
import org.evenmatch.score.kernel.Texts;
import org.evenmatch.score.lanes.Lanes;
import org.evenmatch.score.sliced.Letters;
import org.jspecify.annotations.Nullable;

/**
 * A symmetric measure with a vector kernel. Of two values, the shorter always lies in a lane and
 * the longer is read against it, so a join sweeps once in each direction.
 */
abstract class TextMeasure implements Measure<TextMeasure.Index> {
  /** The values, their code points by length, and their letters if a sliced kernel will pay. */
  record Index(Dictionary values, Texts texts, @Nullable Letters letters) {}

  /** Receives the lanes in which a level holds. */
  interface LaneHits {
    void add(long found, int level);
  }

  private static final byte[] ANY_TEXT = {'a'};

  final ThresholdLevels thresholds;
  final Lanes lanes;
  final TextPair pair;

  /** The measures of one thread share their kernels' memory. */
  TextMeasure(ThresholdLevels thresholds, Lanes lanes, TextPair pair) {
    this.thresholds = thresholds;
    this.lanes = lanes;
    this.pair = pair;
  }

  /** The first level that holds between two UTF-8 values, or {@link #NONE}. */
  abstract int level(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo);

  /** Whether any level can hold between texts of these lengths. */
  abstract boolean canReach(int shorter, int longer);

  /** Compares a text with the first {@code count} lanes. */
  abstract void compare(Texts texts, int text, int count, LaneHits hits);

  /** The letters that {@link #sweep} wants of these texts, if any. */
  @Nullable Letters letters(Texts texts) {
    return null;
  }

  /** Compares all of a sweep's pairs. */
  void sweep(Index longer, Index shorter, Sweep pairs) {
    pairs.compare(0, 0, shorter.texts.size());
  }

  /** The lowest level that this measure can give. */
  final int firstLevel() {
    return thresholds.levels()[0];
  }

  @Override
  public final Index index(Dictionary values) {
    Texts texts = Texts.of(values.bytes(), values.starts(), values.size());
    return new Index(values, texts, letters(texts));
  }

  @Override
  public final long heapBytes(Index index) {
    return index.texts.heapBytes() + (index.letters == null ? 0 : index.letters.heapBytes());
  }

  /** The kernels keep tables by code point, and the two texts that they compare. */
  @Override
  public final long scratchBytes(Index index) {
    Texts texts = index.texts;
    return texts.size() == 0 ? 0 : 16L * (texts.alphabet() + texts.length(texts.size() - 1));
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public final void join(Index left, Index right, HitSink hits) {
    HitSink.Words words = hits.inOrder(left.texts.ids(), right.texts.ids());
    if (left == right) {
      // Left to the sweep, a value's match with itself would keep the bounds from settling a group.
      int equal = level(ANY_TEXT, 0, 1, ANY_TEXT, 0, 1);
      for (int value = 0; value < left.values.size(); value++) {
        hits.add(value, value, equal);
      }
      sweep(left, left, new Sweep(this, left, left, Sweep.Side.BOTH, words));
    } else {
      sweep(left, right, new Sweep(this, left, right, Sweep.Side.LEFT, words));
      sweep(right, left, new Sweep(this, right, left, Sweep.Side.RIGHT, words));
    }
  }
}
