package org.evenmatch.score.lanes;

import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.evenmatch.score.lanes.Lanes.COUNT;
import static org.evenmatch.score.lanes.Lanes.INTS;
import static org.evenmatch.score.lanes.Lanes.WIDTH;
import static org.evenmatch.score.lanes.Lanes.WORD;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import org.evenmatch.score.kernel.Texts;

/**
 * Myers' edit distance for one text against a group of texts that are no longer. It takes the lanes
 * a word at a time, and only the band of the matrix that a path within the limit can cross.
 */
public final class LevenshteinLanes {
  private final Lanes lanes;
  private final int[] distances = new int[COUNT];

  /** The vertical differences of the current word: +1 bits, then -1 bits. */
  private final int[] vertical = new int[2 * COUNT];

  /**
   * For each position of the text, the horizontal difference under the last word: +1 flags, then -1
   * flags. A row for the matrix's edge comes first.
   */
  private int[] carries = new int[0];

  public LevenshteinLanes(Lanes lanes) {
    this.lanes = lanes;
  }

  /** Returns a bit for each of the first {@code count} lanes within {@code limit} of the text. */
  public long compare(Texts texts, int text, int count, int limit) {
    long alive = -1L >>> -count;
    if (lanes.bound.isPromising()) {
      lanes.bound.lacking(text, 0, 1, distances);
      alive &= atMost(limit);
      if (alive == 0) {
        lanes.bound.succeeded();
        return 0;
      }
    }
    int rest = lanes.read(texts, text);
    int band = Math.min(limit, rest);
    int words = Lanes.words(lanes.lengths[count - 1]);
    if (carries.length < (rest + 1) * 2 * COUNT) {
      carries = new int[(rest + 1) * 4 * COUNT];
      Arrays.fill(carries, 0, COUNT, 1);
    }
    Arrays.fill(distances, rest);
    int seen = 0;
    for (int word = 0; word < words && alive != 0; word++) {
      int to = Math.min(rest, WORD * (word + 1) + band);
      Arrays.fill(vertical, 0, COUNT, -1);
      Arrays.fill(vertical, COUNT, 2 * COUNT, 0);
      for (int i = Math.max(0, WORD * word - band / 2); i < to; i++) {
        int out = (i + 1) * 2 * COUNT;
        step(lanes.masks[word], lanes.text[i], out & (i - seen) >> 31, word < words - 1 ? out : 0);
      }
      addVertical(word);
      // A path within the band leaves at most twice the band in this word's last corner.
      alive &= atMost(2 * band + rest - to);
      seen = to;
    }
    return alive & atMost(band);
  }

  /** Advances every lane by one column. Carries are written only if {@code out} is not 0. */
  private void step(int[] masks, int at, int in, int out) {
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      IntVector up = IntVector.fromArray(INTS, vertical, lane);
      IntVector down = IntVector.fromArray(INTS, vertical, COUNT + lane);
      IntVector riseIn = IntVector.fromArray(INTS, carries, in + lane);
      IntVector fallIn = IntVector.fromArray(INTS, carries, in + COUNT + lane);
      IntVector equal = IntVector.fromArray(INTS, masks, at + lane).or(fallIn);
      IntVector same = equal.and(up).add(up).lanewise(XOR, up).or(equal).or(down);
      IntVector rise = down.or(same.or(up).not());
      IntVector fall = same.and(up);
      if (out != 0) {
        rise.add(rise).lanewise(LSHR, 31).intoArray(carries, out + lane);
        fall.add(fall).lanewise(LSHR, 31).intoArray(carries, out + COUNT + lane);
      }
      IntVector risen = rise.add(rise).or(riseIn);
      fall.add(fall).or(fallIn).or(same.or(risen).not()).intoArray(vertical, lane);
      risen.and(same).intoArray(vertical, COUNT + lane);
    }
  }

  private void addVertical(int word) {
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      IntVector rows =
          IntVector.fromArray(INTS, lanes.lengths, lane).sub(WORD * word).max(0).min(WORD);
      IntVector inside = IntVector.broadcast(INTS, -1).lanewise(LSHL, rows).not();
      IntVector up = IntVector.fromArray(INTS, vertical, lane).and(inside);
      IntVector down = IntVector.fromArray(INTS, vertical, COUNT + lane).and(inside);
      IntVector.fromArray(INTS, distances, lane)
          .add(up.lanewise(BIT_COUNT))
          .sub(down.lanewise(BIT_COUNT))
          .intoArray(distances, lane);
    }
  }

  /** The lanes within this distance, of those that {@link #compare} returned. */
  public long atMost(int distance) {
    long bits = 0;
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      bits |= IntVector.fromArray(INTS, distances, lane).compare(LE, distance).toLong() << lane;
    }
    return bits;
  }
}
