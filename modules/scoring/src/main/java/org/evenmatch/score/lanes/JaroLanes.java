package org.evenmatch.score.lanes;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.OR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.evenmatch.score.lanes.Lanes.COUNT;
import static org.evenmatch.score.lanes.Lanes.FLOATS;
import static org.evenmatch.score.lanes.Lanes.INTS;
import static org.evenmatch.score.lanes.Lanes.WIDTH;
import static org.evenmatch.score.lanes.Lanes.WORD;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import org.evenmatch.score.kernel.Jaro;
import org.evenmatch.score.kernel.Texts;

/**
 * Jaro's matches and transpositions for one text against a group of texts that are no longer, so
 * that all lanes share one window. Both passes take the lanes a word at a time.
 *
 * <p>Each kernel is one loop without branches, over at most 32 positions, with its four vectors
 * written out. Helper methods, branches and nested loops all made the JIT put vectors on the heap.
 */
public final class JaroLanes {
  /** Covers the rounding of the float estimate. */
  public static final float MARGIN = 1e-5f;

  private final Lanes lanes;
  private final int[] matches = new int[COUNT];
  private final int[] outOfOrder = new int[COUNT];

  private final float[] estimates = new float[COUNT];

  /** The matches of the current word that are out of order. */
  private final int[] bits = new int[COUNT];

  /** For each word, the matched positions of each lane. */
  private int[] matched = new int[0];

  /** For each 32 positions of the text and each lane, those with a match, highest bit first. */
  private int[] taken = new int[0];

  /** The positions of a word that the window covers as it slides over the word. */
  private int[] spans = new int[0];

  private int window = -1;

  public JaroLanes(Lanes lanes) {
    this.lanes = lanes;
  }

  /**
   * Returns a bit for each of the first {@code count} lanes whose Jaro may reach what it needs:
   * {@code least} if it begins like the text, and otherwise {@code leastUnlike}.
   */
  public long compare(Texts texts, int text, int count, float least, float leastUnlike) {
    int length = texts.length(text);
    long alive = -1L >>> -count;
    long alike = lanes.having(0, texts.codePointAt(text, 0));
    Arrays.fill(outOfOrder, 0);
    if (lanes.bound.isPromising()) {
      lanes.bound.lacking(text, length - lanes.stem, -1, matches);
      alive &= hopeful(length, alike, least, leastUnlike);
      if (alive == 0) {
        lanes.bound.succeeded();
        return 0;
      }
    }
    int longest = lanes.lengths[63 - Long.numberOfLeadingZeros(alive)];
    int rest = Math.min(lanes.read(texts, text), longest + Jaro.window(length));
    int words = Lanes.words(longest);
    prepare(length, rest, words);
    for (int word = 0; word < words; word++) {
      match(word, Math.max(0, WORD * word - window), Math.min(rest, WORD * (word + 1) + window));
      addBitCounts(matched, word * COUNT, matches);
    }
    alive &= hopeful(length, alike, least, leastUnlike);
    // The text's k-th match is within a window of the lane's, and only unmatched positions delay
    // it.
    int delay = Math.min(window, rest - fewestMatches());
    for (int word = 0; word < words && alive != 0; word++) {
      int to = Math.min(rest, WORD * (word + 1) + delay);
      align(word, word == 0 ? 0 : firstTaken(rest), to, word < words - 1);
      addBitCounts(bits, 0, outOfOrder);
      alive &= hopeful(length, alike, least, leastUnlike);
    }
    return alive;
  }

  /** The exact Jaro-Winkler of a lane that {@link #compare} returned for a text of this length. */
  public double similarity(int lane, int length, int prefix) {
    int stem = lanes.stem;
    return Jaro.similarity(
        stem + matches[lane], outOfOrder[lane], length, stem + lanes.lengths[lane], prefix);
  }

  /** The lanes whose Jaro, give or take {@link #MARGIN}, is at least this. */
  public long reaching(float jaro) {
    long found = 0;
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      found |= FloatVector.fromArray(FLOATS, estimates, lane).compare(GE, jaro).toLong() << lane;
    }
    return found;
  }

  private long hopeful(int length, long alike, float least, float leastUnlike) {
    estimate(length);
    long found = alike == 0 ? 0 : alike & reaching(least - MARGIN);
    return alike == -1 ? found : found | reaching(leastUnlike - MARGIN);
  }

  private void prepare(int length, int rest, int words) {
    int takenSize = ((rest + 31) >> 5) * COUNT;
    if (taken.length < takenSize) {
      taken = new int[takenSize];
    }
    if (matched.length < words * COUNT) {
      matched = new int[words * COUNT];
    }
    if (window != Jaro.window(length)) {
      slide(Jaro.window(length));
    }
    Arrays.fill(taken, 0, takenSize, 0);
    Arrays.fill(matched, 0, words * COUNT, 0);
    Arrays.fill(matches, 0);
  }

  private void slide(int newWindow) {
    window = newWindow;
    if (spans.length < WORD + 2 * window) {
      spans = new int[2 * (WORD + window)];
    }
    for (int last = 0; last < WORD + 2 * window; last++) {
      spans[last] = (-1 << Math.max(0, last - 2 * window)) & (-1 >>> Math.max(1, 31 - last));
    }
  }

  private void match(int word, int from, int to) {
    for (int start = from; start < to; start = (start | 31) + 1) {
      int end = Math.min(to, (start | 31) + 1);
      if (word == 0) {
        matchFirst(word, start, end);
      } else {
        matchLater(word, start, end);
      }
    }
  }

  private void align(int word, int from, int to, boolean more) {
    Arrays.fill(bits, 0);
    for (int start = from; start < to; start = (start | 31) + 1) {
      if (more && start > from && union(matched, word * COUNT) == 0) {
        return;
      }
      int end = Math.min(to, (start | 31) + 1);
      if (more) {
        alignMore(word, start, end);
      } else {
        alignLast(word, start, end);
      }
    }
  }

  /** Gives each position of the text that has no match yet the first free one in this word. */
  private void matchLater(int word, int from, int to) {
    int[] masks = lanes.masks[word];
    int[] offsets = lanes.text;
    int[] spans = this.spans;
    int shift = window - WORD * word;
    int row = (from >> 5) * COUNT;
    IntVector bit = IntVector.broadcast(INTS, Integer.MIN_VALUE >>> from);
    IntVector free0 = IntVector.fromArray(INTS, matched, word * COUNT).not();
    IntVector free1 = IntVector.fromArray(INTS, matched, word * COUNT + WIDTH).not();
    IntVector free2 = IntVector.fromArray(INTS, matched, word * COUNT + 2 * WIDTH).not();
    IntVector free3 = IntVector.fromArray(INTS, matched, word * COUNT + 3 * WIDTH).not();
    IntVector taken0 = IntVector.fromArray(INTS, taken, row);
    IntVector taken1 = IntVector.fromArray(INTS, taken, row + WIDTH);
    IntVector taken2 = IntVector.fromArray(INTS, taken, row + 2 * WIDTH);
    IntVector taken3 = IntVector.fromArray(INTS, taken, row + 3 * WIDTH);
    IntVector ahead0 = taken0.lanewise(LSHL, from);
    IntVector ahead1 = taken1.lanewise(LSHL, from);
    IntVector ahead2 = taken2.lanewise(LSHL, from);
    IntVector ahead3 = taken3.lanewise(LSHL, from);
    for (int i = from; i < to; i++) {
      int at = offsets[i];
      IntVector near = IntVector.broadcast(INTS, spans[i + shift]);
      IntVector open0 =
          IntVector.fromArray(INTS, masks, at)
              .and(near)
              .and(ahead0.lanewise(ASHR, 31).not())
              .and(free0);
      IntVector open1 =
          IntVector.fromArray(INTS, masks, at + WIDTH)
              .and(near)
              .and(ahead1.lanewise(ASHR, 31).not())
              .and(free1);
      IntVector open2 =
          IntVector.fromArray(INTS, masks, at + 2 * WIDTH)
              .and(near)
              .and(ahead2.lanewise(ASHR, 31).not())
              .and(free2);
      IntVector open3 =
          IntVector.fromArray(INTS, masks, at + 3 * WIDTH)
              .and(near)
              .and(ahead3.lanewise(ASHR, 31).not())
              .and(free3);
      ahead0 = ahead0.add(ahead0);
      ahead1 = ahead1.add(ahead1);
      ahead2 = ahead2.add(ahead2);
      ahead3 = ahead3.add(ahead3);
      IntVector negated0 = open0.neg();
      IntVector negated1 = open1.neg();
      IntVector negated2 = open2.neg();
      IntVector negated3 = open3.neg();
      free0 = free0.lanewise(XOR, open0.and(negated0));
      free1 = free1.lanewise(XOR, open1.and(negated1));
      free2 = free2.lanewise(XOR, open2.and(negated2));
      free3 = free3.lanewise(XOR, open3.and(negated3));
      taken0 = taken0.or(negated0.lanewise(ASHR, 31).and(bit));
      taken1 = taken1.or(negated1.lanewise(ASHR, 31).and(bit));
      taken2 = taken2.or(negated2.lanewise(ASHR, 31).and(bit));
      taken3 = taken3.or(negated3.lanewise(ASHR, 31).and(bit));
      bit = bit.lanewise(LSHR, 1);
    }
    taken0.intoArray(taken, row);
    taken1.intoArray(taken, row + WIDTH);
    taken2.intoArray(taken, row + 2 * WIDTH);
    taken3.intoArray(taken, row + 3 * WIDTH);
    free0.not().intoArray(matched, word * COUNT);
    free1.not().intoArray(matched, word * COUNT + WIDTH);
    free2.not().intoArray(matched, word * COUNT + 2 * WIDTH);
    free3.not().intoArray(matched, word * COUNT + 3 * WIDTH);
  }

  /**
   * Pairs this word's matches, in order, with the text's. Every unpaired match is compared at each
   * step, and the comparison that stays is the one that pairs it. Leaves in {@code taken} the
   * text's matches that later words must pair.
   */
  private void alignMore(int word, int from, int to) {
    int[] masks = lanes.masks[word];
    int[] offsets = lanes.text;
    int row = (from >> 5) * COUNT;
    IntVector left0 = IntVector.fromArray(INTS, matched, word * COUNT);
    IntVector left1 = IntVector.fromArray(INTS, matched, word * COUNT + WIDTH);
    IntVector left2 = IntVector.fromArray(INTS, matched, word * COUNT + 2 * WIDTH);
    IntVector left3 = IntVector.fromArray(INTS, matched, word * COUNT + 3 * WIDTH);
    IntVector differ0 = IntVector.fromArray(INTS, bits, 0);
    IntVector differ1 = IntVector.fromArray(INTS, bits, WIDTH);
    IntVector differ2 = IntVector.fromArray(INTS, bits, 2 * WIDTH);
    IntVector differ3 = IntVector.fromArray(INTS, bits, 3 * WIDTH);
    IntVector ahead0 = IntVector.fromArray(INTS, taken, row).lanewise(LSHL, from);
    IntVector ahead1 = IntVector.fromArray(INTS, taken, row + WIDTH).lanewise(LSHL, from);
    IntVector ahead2 = IntVector.fromArray(INTS, taken, row + 2 * WIDTH).lanewise(LSHL, from);
    IntVector ahead3 = IntVector.fromArray(INTS, taken, row + 3 * WIDTH).lanewise(LSHL, from);
    for (int i = from; i < to; i++) {
      int at = offsets[i];
      IntVector equal0 = IntVector.fromArray(INTS, masks, at);
      IntVector equal1 = IntVector.fromArray(INTS, masks, at + WIDTH);
      IntVector equal2 = IntVector.fromArray(INTS, masks, at + 2 * WIDTH);
      IntVector equal3 = IntVector.fromArray(INTS, masks, at + 3 * WIDTH);
      differ0 = differ0.or(left0).lanewise(XOR, equal0.and(left0));
      differ1 = differ1.or(left1).lanewise(XOR, equal1.and(left1));
      differ2 = differ2.or(left2).lanewise(XOR, equal2.and(left2));
      differ3 = differ3.or(left3).lanewise(XOR, equal3.and(left3));
      IntVector next0 = left0.add(ahead0.lanewise(ASHR, 31));
      IntVector next1 = left1.add(ahead1.lanewise(ASHR, 31));
      IntVector next2 = left2.add(ahead2.lanewise(ASHR, 31));
      IntVector next3 = left3.add(ahead3.lanewise(ASHR, 31));
      left0 = left0.and(next0);
      left1 = left1.and(next1);
      left2 = left2.and(next2);
      left3 = left3.and(next3);
      ahead0 = ahead0.add(ahead0).or(next0.lanewise(LSHR, 31));
      ahead1 = ahead1.add(ahead1).or(next1.lanewise(LSHR, 31));
      ahead2 = ahead2.add(ahead2).or(next2.lanewise(LSHR, 31));
      ahead3 = ahead3.add(ahead3).or(next3.lanewise(LSHR, 31));
    }
    left0.intoArray(matched, word * COUNT);
    left1.intoArray(matched, word * COUNT + WIDTH);
    left2.intoArray(matched, word * COUNT + 2 * WIDTH);
    left3.intoArray(matched, word * COUNT + 3 * WIDTH);
    differ0.intoArray(bits, 0);
    differ1.intoArray(bits, WIDTH);
    differ2.intoArray(bits, 2 * WIDTH);
    differ3.intoArray(bits, 3 * WIDTH);
    ahead0.lanewise(ROR, to).intoArray(taken, row);
    ahead1.lanewise(ROR, to).intoArray(taken, row + WIDTH);
    ahead2.lanewise(ROR, to).intoArray(taken, row + 2 * WIDTH);
    ahead3.lanewise(ROR, to).intoArray(taken, row + 3 * WIDTH);
  }

  /** As {@link #matchLater}, when no position has a match yet. */
  private void matchFirst(int word, int from, int to) {
    int[] masks = lanes.masks[word];
    int[] offsets = lanes.text;
    int[] spans = this.spans;
    int shift = window - WORD * word;
    int row = (from >> 5) * COUNT;
    IntVector free0 = IntVector.fromArray(INTS, matched, word * COUNT).not();
    IntVector free1 = IntVector.fromArray(INTS, matched, word * COUNT + WIDTH).not();
    IntVector free2 = IntVector.fromArray(INTS, matched, word * COUNT + 2 * WIDTH).not();
    IntVector free3 = IntVector.fromArray(INTS, matched, word * COUNT + 3 * WIDTH).not();
    IntVector taken0 = IntVector.zero(INTS);
    IntVector taken1 = IntVector.zero(INTS);
    IntVector taken2 = IntVector.zero(INTS);
    IntVector taken3 = IntVector.zero(INTS);
    for (int i = from; i < to; i++) {
      int at = offsets[i];
      IntVector near = IntVector.broadcast(INTS, spans[i + shift]);
      IntVector open0 = IntVector.fromArray(INTS, masks, at).and(near).and(free0);
      IntVector negated0 = open0.neg();
      free0 = free0.lanewise(XOR, open0.and(negated0));
      taken0 = taken0.add(taken0).add(negated0.lanewise(LSHR, 31));
      IntVector open1 = IntVector.fromArray(INTS, masks, at + WIDTH).and(near).and(free1);
      IntVector negated1 = open1.neg();
      free1 = free1.lanewise(XOR, open1.and(negated1));
      taken1 = taken1.add(taken1).add(negated1.lanewise(LSHR, 31));
      IntVector open2 = IntVector.fromArray(INTS, masks, at + 2 * WIDTH).and(near).and(free2);
      IntVector negated2 = open2.neg();
      free2 = free2.lanewise(XOR, open2.and(negated2));
      taken2 = taken2.add(taken2).add(negated2.lanewise(LSHR, 31));
      IntVector open3 = IntVector.fromArray(INTS, masks, at + 3 * WIDTH).and(near).and(free3);
      IntVector negated3 = open3.neg();
      free3 = free3.lanewise(XOR, open3.and(negated3));
      taken3 = taken3.add(taken3).add(negated3.lanewise(LSHR, 31));
    }
    taken0.lanewise(LSHL, -to).intoArray(taken, row);
    taken1.lanewise(LSHL, -to).intoArray(taken, row + WIDTH);
    taken2.lanewise(LSHL, -to).intoArray(taken, row + 2 * WIDTH);
    taken3.lanewise(LSHL, -to).intoArray(taken, row + 3 * WIDTH);
    free0.not().intoArray(matched, word * COUNT);
    free1.not().intoArray(matched, word * COUNT + WIDTH);
    free2.not().intoArray(matched, word * COUNT + 2 * WIDTH);
    free3.not().intoArray(matched, word * COUNT + 3 * WIDTH);
  }

  /** As {@link #alignMore}, when no word follows. */
  private void alignLast(int word, int from, int to) {
    int[] masks = lanes.masks[word];
    int[] offsets = lanes.text;
    int row = (from >> 5) * COUNT;
    IntVector left0 = IntVector.fromArray(INTS, matched, word * COUNT);
    IntVector left1 = IntVector.fromArray(INTS, matched, word * COUNT + WIDTH);
    IntVector left2 = IntVector.fromArray(INTS, matched, word * COUNT + 2 * WIDTH);
    IntVector left3 = IntVector.fromArray(INTS, matched, word * COUNT + 3 * WIDTH);
    IntVector differ0 = IntVector.fromArray(INTS, bits, 0);
    IntVector differ1 = IntVector.fromArray(INTS, bits, WIDTH);
    IntVector differ2 = IntVector.fromArray(INTS, bits, 2 * WIDTH);
    IntVector differ3 = IntVector.fromArray(INTS, bits, 3 * WIDTH);
    IntVector ahead0 = IntVector.fromArray(INTS, taken, row).lanewise(LSHL, from);
    IntVector ahead1 = IntVector.fromArray(INTS, taken, row + WIDTH).lanewise(LSHL, from);
    IntVector ahead2 = IntVector.fromArray(INTS, taken, row + 2 * WIDTH).lanewise(LSHL, from);
    IntVector ahead3 = IntVector.fromArray(INTS, taken, row + 3 * WIDTH).lanewise(LSHL, from);
    for (int i = from; i < to; i++) {
      int at = offsets[i];
      IntVector equal0 = IntVector.fromArray(INTS, masks, at);
      IntVector equal1 = IntVector.fromArray(INTS, masks, at + WIDTH);
      IntVector equal2 = IntVector.fromArray(INTS, masks, at + 2 * WIDTH);
      IntVector equal3 = IntVector.fromArray(INTS, masks, at + 3 * WIDTH);
      differ0 = differ0.or(left0).lanewise(XOR, equal0.and(left0));
      differ1 = differ1.or(left1).lanewise(XOR, equal1.and(left1));
      differ2 = differ2.or(left2).lanewise(XOR, equal2.and(left2));
      differ3 = differ3.or(left3).lanewise(XOR, equal3.and(left3));
      IntVector next0 = left0.add(ahead0.lanewise(ASHR, 31));
      IntVector next1 = left1.add(ahead1.lanewise(ASHR, 31));
      IntVector next2 = left2.add(ahead2.lanewise(ASHR, 31));
      IntVector next3 = left3.add(ahead3.lanewise(ASHR, 31));
      left0 = left0.and(next0);
      left1 = left1.and(next1);
      left2 = left2.and(next2);
      left3 = left3.and(next3);
      ahead0 = ahead0.add(ahead0);
      ahead1 = ahead1.add(ahead1);
      ahead2 = ahead2.add(ahead2);
      ahead3 = ahead3.add(ahead3);
    }
    left0.intoArray(matched, word * COUNT);
    left1.intoArray(matched, word * COUNT + WIDTH);
    left2.intoArray(matched, word * COUNT + 2 * WIDTH);
    left3.intoArray(matched, word * COUNT + 3 * WIDTH);
    differ0.intoArray(bits, 0);
    differ1.intoArray(bits, WIDTH);
    differ2.intoArray(bits, 2 * WIDTH);
    differ3.intoArray(bits, 3 * WIDTH);
  }

  private static int union(int[] words, int from) {
    return IntVector.fromArray(INTS, words, from)
        .or(
            IntVector.fromArray(INTS, words, from + WIDTH)
                .or(
                    IntVector.fromArray(INTS, words, from + 2 * WIDTH)
                        .or(IntVector.fromArray(INTS, words, from + 3 * WIDTH))))
        .reduceLanes(OR);
  }

  private int fewestMatches() {
    return IntVector.fromArray(INTS, matches, 0)
        .min(IntVector.fromArray(INTS, matches, WIDTH))
        .min(IntVector.fromArray(INTS, matches, 2 * WIDTH))
        .min(IntVector.fromArray(INTS, matches, 3 * WIDTH))
        .reduceLanes(MIN);
  }

  /** The first position of the text that is still taken in any lane. */
  private int firstTaken(int rest) {
    for (int start = 0; start < rest; start += 32) {
      int any = union(taken, (start >> 5) * COUNT);
      if (any != 0) {
        return start + Integer.numberOfLeadingZeros(any);
      }
    }
    return rest;
  }

  private static void addBitCounts(int[] words, int from, int[] sums) {
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      IntVector.fromArray(INTS, words, from + lane)
          .lanewise(BIT_COUNT)
          .add(IntVector.fromArray(INTS, sums, lane))
          .intoArray(sums, lane);
    }
  }

  /** Jaro's formula with the transpositions found so far. */
  private void estimate(int length) {
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      IntVector found = IntVector.fromArray(INTS, matches, lane).add(lanes.stem);
      IntVector swaps = IntVector.fromArray(INTS, outOfOrder, lane).lanewise(ASHR, 1);
      FloatVector m = (FloatVector) found.convert(I2F, 0);
      FloatVector ordered = (FloatVector) found.sub(swaps).convert(I2F, 0);
      FloatVector.fromArray(FLOATS, lanes.inverseLengths, lane)
          .add(1f / length)
          .mul(m)
          .add(ordered.div(m.add(Float.MIN_NORMAL)))
          .mul(1f / 3)
          .intoArray(estimates, lane);
    }
  }
}
