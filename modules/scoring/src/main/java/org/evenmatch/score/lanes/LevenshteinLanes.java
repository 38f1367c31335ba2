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
  private static final int ROW = 2 * COUNT;

  private final Lanes lanes;
  private final int[] distances = new int[COUNT];

  /** The vertical differences of the current word: +1 bits, then -1 bits. */
  private final int[] vertical = new int[2 * COUNT];

  /**
   * For each position of the text, the horizontal difference under the last word: +1 flags, then -1
   * flags. Before them come a row for the matrix's edge, and one that is never read.
   */
  private int[] carries = new int[0];

  /** For each position of the text, the lanes in which a swap may go on into the next word. */
  private int[] crossings = new int[0];

  public LevenshteinLanes(Lanes lanes) {
    this.lanes = lanes;
  }

  /** Returns a bit for each of the first {@code count} lanes within {@code limit} of the text. */
  public long compare(Texts texts, int text, int count, int limit, boolean swaps) {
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
    if (carries.length < (rest + 2) * ROW) {
      carries = new int[(rest + 2) * 2 * ROW];
      Arrays.fill(carries, 0, COUNT, 1);
    }
    if (swaps && crossings.length < carries.length / 2) {
      crossings = new int[carries.length / 2];
    }
    Arrays.fill(distances, rest);
    int seen = 0;
    for (int word = 0; word < words && alive != 0; word++) {
      int to = Math.min(rest, WORD * (word + 1) + band);
      Arrays.fill(vertical, 0, COUNT, -1);
      Arrays.fill(vertical, COUNT, 2 * COUNT, 0);
      int from = Math.max(0, WORD * word - band / 2);
      int outStep = word < words - 1 ? ROW : 0;
      if (swaps) {
        for (int lane = 0; lane < count; lane += WIDTH) {
          // A swap that ends in the band's first column begins one column before.
          advanceWithSwaps(lanes.masks[word], lane, Math.max(0, from - 1), seen, to);
        }
      } else {
        advance(lanes.masks[word], from, Math.min(seen, to), ROW, outStep);
        advance(lanes.masks[word], Math.max(from, seen), to, 0, outStep);
      }
      addVertical(word);
      // A path within the band leaves at most twice the band in this word's last corner.
      alive &= atMost(2 * band + rest - to);
      seen = to;
    }
    return alive & atMost(band);
  }

  /**
   * Advances every lane over some columns, with the vectors written out as in {@link JaroLanes}. A
   * step of 0 reads the edge's carries, or writes to the row that is never read.
   */
  private void advance(int[] masks, int from, int to, int inStep, int outStep) {
    int[] offsets = lanes.text;
    int[] carries = this.carries;
    IntVector up0 = IntVector.fromArray(INTS, vertical, 0);
    IntVector down0 = IntVector.fromArray(INTS, vertical, COUNT);
    IntVector up1 = IntVector.fromArray(INTS, vertical, WIDTH);
    IntVector down1 = IntVector.fromArray(INTS, vertical, COUNT + WIDTH);
    IntVector up2 = IntVector.fromArray(INTS, vertical, 2 * WIDTH);
    IntVector down2 = IntVector.fromArray(INTS, vertical, COUNT + 2 * WIDTH);
    IntVector up3 = IntVector.fromArray(INTS, vertical, 3 * WIDTH);
    IntVector down3 = IntVector.fromArray(INTS, vertical, COUNT + 3 * WIDTH);
    for (int i = from; i < to; i++) {
      int at = offsets[i];
      int in = inStep * (i + 2);
      int out = ROW + outStep * (i + 1);
      IntVector fallIn0 = IntVector.fromArray(INTS, carries, in + COUNT);
      IntVector equal0 = IntVector.fromArray(INTS, masks, at).or(fallIn0);
      IntVector same0 = equal0.and(up0).add(up0).lanewise(XOR, up0).or(equal0).or(down0);
      IntVector rise0 = down0.or(same0.or(up0).not()).lanewise(LSHL, 1);
      IntVector fall0 = same0.and(up0).lanewise(LSHL, 1);
      IntVector risen0 = rise0.or(IntVector.fromArray(INTS, carries, in));
      rise0.lanewise(LSHR, 31).intoArray(carries, out);
      fall0.lanewise(LSHR, 31).intoArray(carries, out + COUNT);
      up0 = fall0.or(fallIn0).or(same0.or(risen0).not());
      down0 = risen0.and(same0);
      IntVector fallIn1 = IntVector.fromArray(INTS, carries, in + COUNT + WIDTH);
      IntVector equal1 = IntVector.fromArray(INTS, masks, at + WIDTH).or(fallIn1);
      IntVector same1 = equal1.and(up1).add(up1).lanewise(XOR, up1).or(equal1).or(down1);
      IntVector rise1 = down1.or(same1.or(up1).not()).lanewise(LSHL, 1);
      IntVector fall1 = same1.and(up1).lanewise(LSHL, 1);
      IntVector risen1 = rise1.or(IntVector.fromArray(INTS, carries, in + WIDTH));
      rise1.lanewise(LSHR, 31).intoArray(carries, out + WIDTH);
      fall1.lanewise(LSHR, 31).intoArray(carries, out + COUNT + WIDTH);
      up1 = fall1.or(fallIn1).or(same1.or(risen1).not());
      down1 = risen1.and(same1);
      IntVector fallIn2 = IntVector.fromArray(INTS, carries, in + COUNT + 2 * WIDTH);
      IntVector equal2 = IntVector.fromArray(INTS, masks, at + 2 * WIDTH).or(fallIn2);
      IntVector same2 = equal2.and(up2).add(up2).lanewise(XOR, up2).or(equal2).or(down2);
      IntVector rise2 = down2.or(same2.or(up2).not()).lanewise(LSHL, 1);
      IntVector fall2 = same2.and(up2).lanewise(LSHL, 1);
      IntVector risen2 = rise2.or(IntVector.fromArray(INTS, carries, in + 2 * WIDTH));
      rise2.lanewise(LSHR, 31).intoArray(carries, out + 2 * WIDTH);
      fall2.lanewise(LSHR, 31).intoArray(carries, out + COUNT + 2 * WIDTH);
      up2 = fall2.or(fallIn2).or(same2.or(risen2).not());
      down2 = risen2.and(same2);
      IntVector fallIn3 = IntVector.fromArray(INTS, carries, in + COUNT + 3 * WIDTH);
      IntVector equal3 = IntVector.fromArray(INTS, masks, at + 3 * WIDTH).or(fallIn3);
      IntVector same3 = equal3.and(up3).add(up3).lanewise(XOR, up3).or(equal3).or(down3);
      IntVector rise3 = down3.or(same3.or(up3).not()).lanewise(LSHL, 1);
      IntVector fall3 = same3.and(up3).lanewise(LSHL, 1);
      IntVector risen3 = rise3.or(IntVector.fromArray(INTS, carries, in + 3 * WIDTH));
      rise3.lanewise(LSHR, 31).intoArray(carries, out + 3 * WIDTH);
      fall3.lanewise(LSHR, 31).intoArray(carries, out + COUNT + 3 * WIDTH);
      up3 = fall3.or(fallIn3).or(same3.or(risen3).not());
      down3 = risen3.and(same3);
    }
    up0.intoArray(vertical, 0);
    down0.intoArray(vertical, COUNT);
    up1.intoArray(vertical, WIDTH);
    down1.intoArray(vertical, COUNT + WIDTH);
    up2.intoArray(vertical, 2 * WIDTH);
    down2.intoArray(vertical, COUNT + 2 * WIDTH);
    up3.intoArray(vertical, 3 * WIDTH);
    down3.intoArray(vertical, COUNT + 3 * WIDTH);
  }

  /**
   * Advances one vector of lanes, with swaps as in the scalar kernel. Columns from {@code seen} on
   * read the edge's carries.
   */
  private void advanceWithSwaps(int[] masks, int lane, int from, int seen, int to) {
    int[] offsets = lanes.text;
    IntVector up = IntVector.fromArray(INTS, vertical, lane);
    IntVector down = IntVector.fromArray(INTS, vertical, COUNT + lane);
    IntVector grew = down;
    IntVector lastMatches = down;
    for (int i = from; i < to; i++) {
      int in = i < seen ? i + 2 : 0;
      IntVector matches = IntVector.fromArray(INTS, masks, offsets[i] + lane);
      IntVector crossing = matches.and(grew).lanewise(LSHL, 1);
      IntVector swapped =
          crossing.or(IntVector.fromArray(INTS, crossings, in * COUNT + lane)).and(lastMatches);
      IntVector fallIn = IntVector.fromArray(INTS, carries, in * ROW + COUNT + lane);
      IntVector equal = matches.or(fallIn).or(swapped);
      IntVector same = equal.and(up).add(up).lanewise(XOR, up).or(equal).or(down);
      IntVector rise = same.or(up).not().or(down).lanewise(LSHL, 1);
      IntVector fall = same.and(up).lanewise(LSHL, 1);
      IntVector risen = rise.or(IntVector.fromArray(INTS, carries, in * ROW + lane));
      rise.lanewise(LSHR, 31).intoArray(carries, (i + 2) * ROW + lane);
      fall.lanewise(LSHR, 31).intoArray(carries, (i + 2) * ROW + COUNT + lane);
      crossing.lanewise(LSHR, 31).intoArray(crossings, (i + 2) * COUNT + lane);
      up = fall.or(fallIn).or(same.or(risen).not());
      down = risen.and(same);
      grew = same.not();
      lastMatches = matches;
    }
    IntVector.zero(INTS).or(up).intoArray(vertical, lane);
    IntVector.zero(INTS).or(down).intoArray(vertical, COUNT + lane);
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
