package org.evenmatch.score.kernel;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2F;
import static org.evenmatch.score.kernel.Lanes.COUNT;
import static org.evenmatch.score.kernel.Lanes.INTS;
import static org.evenmatch.score.kernel.Lanes.WIDTH;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Jaro's matches and transpositions for one text against a group of texts that are no longer, so
 * that all lanes share one window. Both passes take the lanes a word at a time.
 *
 * <p>The four vectors are written out, because a helper method that the JIT declines to inline
 * would put every vector on the heap.
 */
public final class JaroLanes {
  /** Covers the rounding of the float estimate. */
  private static final float MARGIN = 1e-4f;

  private final Lanes lanes;
  private final int[] matches = new int[COUNT];
  private final int[] outOfOrder = new int[COUNT];
  private final int[] differing = new int[COUNT];

  /** For each word, the matched positions of each lane. */
  private final int[] matched = new int[Lanes.words(Lanes.MAX_LENGTH) * COUNT];

  /** After a row of zeros: for each position of the text, -1 in the lanes where it has a match. */
  private int[] taken = new int[0];

  public JaroLanes(Lanes lanes) {
    this.lanes = lanes;
  }

  /** Returns a bit for each of the first {@code count} lanes whose Jaro may reach {@code least}. */
  public long compare(Texts texts, int text, int count, float least) {
    int length = texts.length(text);
    int rest = length - lanes.stem;
    int start = texts.starts()[text] + lanes.stem;
    int window = Jaro.window(length);
    int words = Lanes.words(lanes.lengths[count - 1]);
    if (taken.length < (rest + 1) * COUNT) {
      taken = new int[2 * (rest + 1) * COUNT];
    }
    Arrays.fill(matches, 0);
    Arrays.fill(outOfOrder, 0);
    int seen = 0;
    for (int word = 0; word < words; word++) {
      int to = Math.min(rest, 32 * word + 32 + window);
      match(texts.codePoints(), start, Math.max(0, 32 * word - window), seen, to, word, window);
      addBitCounts(matched, word * COUNT, matches);
      seen = to;
    }
    long alive = -1L >>> -count & reaching(length, least);
    for (int word = 0; word < words && alive != 0; word++) {
      // The k-th matches of the two texts are also within one window of each other.
      int to = Math.min(rest, 32 * word + 32 + window);
      align(texts.codePoints(), start, Math.max(0, 32 * word - window), to, word, word < words - 1);
      addBitCounts(differing, 0, outOfOrder);
      alive &= reaching(length, least);
    }
    return alive;
  }

  /** The matches, stem included, of a lane that {@link #compare} returned. */
  public int matches(int lane) {
    return lanes.stem + matches[lane];
  }

  public int outOfOrder(int lane) {
    return outOfOrder[lane];
  }

  /** Gives each position of the text that has no match yet the first free one in this word. */
  private void match(int[] text, int start, int from, int seen, int to, int word, int window) {
    int[] masks = lanes.masks;
    int[] offsets = lanes.offsets;
    int[] taken = this.taken;
    IntVector used0 = IntVector.zero(INTS);
    IntVector used1 = IntVector.zero(INTS);
    IntVector used2 = IntVector.zero(INTS);
    IntVector used3 = IntVector.zero(INTS);
    for (int i = from; i < to; i++) {
      int at = offsets[text[start + i]] + word * COUNT;
      int out = (i + 1) * COUNT;
      int in = out & (i - seen) >> 31;
      int centre = i - 32 * word;
      int span = (-1 << Math.max(0, centre - window)) & (-1 >>> Math.max(0, 31 - centre - window));
      IntVector near = IntVector.broadcast(INTS, span);
      IntVector had0 = IntVector.fromArray(INTS, taken, in);
      IntVector had1 = IntVector.fromArray(INTS, taken, in + WIDTH);
      IntVector had2 = IntVector.fromArray(INTS, taken, in + 2 * WIDTH);
      IntVector had3 = IntVector.fromArray(INTS, taken, in + 3 * WIDTH);
      IntVector open0 = IntVector.fromArray(INTS, masks, at).and(near).and(had0.or(used0).not());
      IntVector open1 =
          IntVector.fromArray(INTS, masks, at + WIDTH).and(near).and(had1.or(used1).not());
      IntVector open2 =
          IntVector.fromArray(INTS, masks, at + 2 * WIDTH).and(near).and(had2.or(used2).not());
      IntVector open3 =
          IntVector.fromArray(INTS, masks, at + 3 * WIDTH).and(near).and(had3.or(used3).not());
      IntVector negated0 = open0.neg();
      IntVector negated1 = open1.neg();
      IntVector negated2 = open2.neg();
      IntVector negated3 = open3.neg();
      used0 = used0.or(open0.and(negated0));
      used1 = used1.or(open1.and(negated1));
      used2 = used2.or(open2.and(negated2));
      used3 = used3.or(open3.and(negated3));
      had0.or(open0).or(negated0).lanewise(ASHR, 31).intoArray(taken, out);
      had1.or(open1).or(negated1).lanewise(ASHR, 31).intoArray(taken, out + WIDTH);
      had2.or(open2).or(negated2).lanewise(ASHR, 31).intoArray(taken, out + 2 * WIDTH);
      had3.or(open3).or(negated3).lanewise(ASHR, 31).intoArray(taken, out + 3 * WIDTH);
    }
    used0.intoArray(matched, word * COUNT);
    used1.intoArray(matched, word * COUNT + WIDTH);
    used2.intoArray(matched, word * COUNT + 2 * WIDTH);
    used3.intoArray(matched, word * COUNT + 3 * WIDTH);
  }

  /**
   * Pairs this word's matches, in order, with the text's, and notes those that differ. With {@code
   * more}, leaves in {@code taken} the text's matches that later words must pair.
   */
  private void align(int[] text, int start, int from, int to, int word, boolean more) {
    int[] masks = lanes.masks;
    int[] offsets = lanes.offsets;
    int[] taken = this.taken;
    IntVector left0 = IntVector.fromArray(INTS, matched, word * COUNT);
    IntVector left1 = IntVector.fromArray(INTS, matched, word * COUNT + WIDTH);
    IntVector left2 = IntVector.fromArray(INTS, matched, word * COUNT + 2 * WIDTH);
    IntVector left3 = IntVector.fromArray(INTS, matched, word * COUNT + 3 * WIDTH);
    IntVector differ0 = IntVector.zero(INTS);
    IntVector differ1 = IntVector.zero(INTS);
    IntVector differ2 = IntVector.zero(INTS);
    IntVector differ3 = IntVector.zero(INTS);
    for (int i = from; i < to; i++) {
      int at = offsets[text[start + i]] + word * COUNT;
      int row = (i + 1) * COUNT;
      IntVector next0 = left0.add(IntVector.fromArray(INTS, taken, row));
      IntVector next1 = left1.add(IntVector.fromArray(INTS, taken, row + WIDTH));
      IntVector next2 = left2.add(IntVector.fromArray(INTS, taken, row + 2 * WIDTH));
      IntVector next3 = left3.add(IntVector.fromArray(INTS, taken, row + 3 * WIDTH));
      differ0 = differ0.or(left0.and(next0.or(IntVector.fromArray(INTS, masks, at)).not()));
      differ1 = differ1.or(left1.and(next1.or(IntVector.fromArray(INTS, masks, at + WIDTH)).not()));
      differ2 =
          differ2.or(left2.and(next2.or(IntVector.fromArray(INTS, masks, at + 2 * WIDTH)).not()));
      differ3 =
          differ3.or(left3.and(next3.or(IntVector.fromArray(INTS, masks, at + 3 * WIDTH)).not()));
      if (more) {
        next0.and(left0.not()).lanewise(ASHR, 31).intoArray(taken, row);
        next1.and(left1.not()).lanewise(ASHR, 31).intoArray(taken, row + WIDTH);
        next2.and(left2.not()).lanewise(ASHR, 31).intoArray(taken, row + 2 * WIDTH);
        next3.and(left3.not()).lanewise(ASHR, 31).intoArray(taken, row + 3 * WIDTH);
      }
      left0 = left0.and(next0);
      left1 = left1.and(next1);
      left2 = left2.and(next2);
      left3 = left3.and(next3);
    }
    differ0.intoArray(differing, 0);
    differ1.intoArray(differing, WIDTH);
    differ2.intoArray(differing, 2 * WIDTH);
    differ3.intoArray(differing, 3 * WIDTH);
  }

  private static void addBitCounts(int[] bits, int from, int[] sums) {
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      IntVector.fromArray(INTS, bits, from + lane)
          .lanewise(BIT_COUNT)
          .add(IntVector.fromArray(INTS, sums, lane))
          .intoArray(sums, lane);
    }
  }

  /** The lanes that reach {@code least} with the transpositions found so far. */
  private long reaching(int length, float least) {
    long alive = 0;
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      IntVector found = IntVector.fromArray(INTS, matches, lane).add(lanes.stem);
      FloatVector m = (FloatVector) found.convert(I2F, 0);
      FloatVector t =
          (FloatVector)
              IntVector.fromArray(INTS, outOfOrder, lane).lanewise(ASHR, 1).convert(I2F, 0);
      FloatVector own =
          (FloatVector)
              IntVector.fromArray(INTS, lanes.lengths, lane).add(lanes.stem).convert(I2F, 0);
      FloatVector sum = m.mul(1f / length).add(m.div(own)).sub(t.div(m.add(Float.MIN_NORMAL)));
      alive |= sum.compare(GE, 3 * least - 1 - MARGIN).toLong() << lane;
    }
    return alive;
  }
}
