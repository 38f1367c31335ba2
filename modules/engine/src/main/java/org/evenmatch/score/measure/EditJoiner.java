package org.evenmatch.score.measure;

import static org.evenmatch.score.lanes.Lines.STEP;

import java.util.Arrays;
import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.Utf8;
import org.evenmatch.score.lanes.EditBand;

/**
 * Edit distance under several limits in one pass of an {@link EditBand}. The right rows lie in its
 * lanes. The left values come alphabetically, and each goes on from the prefix that it shares with
 * the one before.
 */
final class EditJoiner implements Joiner<Spellings> {
  /** The states of longer shared prefixes are not kept. */
  private static final int LONGEST_PREFIX = 96;

  /** If more than one value in so many is odd, the measure's own kernel is faster. */
  private static final int ODD_SHARE = 32;

  /**
   * Room for the bits of a group's letters, which the joiners of a thread share. It is kept clear.
   */
  static final class Masks {
    private final long mostWords;
    private long[] words = {};

    Masks(long mostBytes) {
      mostWords = mostBytes / Long.BYTES;
    }
  }

  private final LevenshteinMeasure measure;
  private final MeasureJoiner<TextMeasure.Index> plain;
  private final int[] limits;
  private final int limit;
  private final Masks masks;
  private final EditBand band;

  /** The limits rise, up to {@link EditBand#MOST_LIMIT}, and are the measure's levels. */
  EditJoiner(LevenshteinMeasure measure, int[] limits, Masks masks) {
    this.measure = measure;
    this.limits = limits;
    this.masks = masks;
    plain = new MeasureJoiner<>(measure, limits.length);
    limit = limits[limits.length - 1];
    band = new EditBand(limit);
  }

  @Override
  public Spellings index(FieldLists field) {
    return new Spellings(field);
  }

  @Override
  public long heapBytes(Spellings index) {
    return index.heapBytes();
  }

  /** For odd values: the measure's index, its tables by code point, and two decoded texts. */
  @Override
  public long scratchBytes(Spellings index) {
    int largest = 0;
    Dictionary values = index.field.values;
    for (int value : index.odd) {
      for (int at = values.start(value);
          at < values.end(value);
          at += Utf8.width(values.bytes()[at])) {
        largest = Math.max(largest, Utf8.codePointAt(values.bytes(), at));
      }
    }
    return index.odd.length == 0 ? 0 : 16L * (largest + values.start(values.size()));
  }

  @Override
  public long keptLines(Spellings left) {
    return (long) limits.length * left.field.keepers;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public ValueLines[] join(Spellings left, Spellings right) {
    // An odd number of vectors spreads the letters over the cache.
    int stride = ((right.longest + 3 * limit + 2) | 1) * STEP;
    int words = (right.letterCount() + 1) * stride;
    if (words > masks.mostWords || hasManyOdd(left) || hasManyOdd(right)) {
      MeasureJoiner.Index<TextMeasure.Index> index = plain.index(left.field);
      return plain.join(index, left == right ? index : plain.index(right.field));
    }
    if (masks.words.length < words) {
      masks.words = new long[(int) Math.min(masks.mostWords, words + words / 2L)];
    }
    return new Pass(left, right, stride).run();
  }

  private static boolean hasManyOdd(Spellings values) {
    return values.odd.length > 1 + values.sorted.length / ODD_SHARE;
  }

  @Override
  public double cost(FieldLists sample) {
    double letters = Math.min(sample.meanLength(), 4 + 3 * limit);
    return sample.distinctPerRow() * sample.valuesPerRow() * letters * (2 + limit) / 250;
  }

  private final class Pass {
    private final Spellings left;
    private final Spellings right;
    private final boolean itself;
    private final int stride;
    private final MeasureJoiner.LineTable table;

    /** For each letter and each position plus the limit, the lanes that have the letter there. */
    private final long[] equal = masks.words;

    /** Where each left letter lies in {@link #equal}. */
    private final int[] offsets;

    /** For each length plus the limit, the lanes that are at least so long. */
    private final long[] reaching;

    private int firstLane;
    private int longest;

    @SuppressWarnings("ReferenceEquality")
    Pass(Spellings left, Spellings right, int stride) {
      this.left = left;
      this.right = right;
      this.stride = stride;
      itself = left == right;
      table = new MeasureJoiner.LineTable(limits.length, left.field, right.field);
      reaching = new long[stride];
      offsets = new int[left.letterCount() + 1];
      for (int letter = 1; letter < offsets.length; letter++) {
        offsets[letter] = stride * right.letterOf(left.codePointOf(letter));
      }
      band.reserve(Math.min(left.longest, LONGEST_PREFIX) + 2);
    }

    ValueLines[] run() {
      for (firstLane = 0; firstLane < right.lanes.size(); firstLane += EditBand.LANES) {
        Waits.checkInterrupt();
        int endLane = Math.min(right.lanes.size(), firstLane + EditBand.LANES);
        int lastRow = load(endLane);
        sweep(itself ? lastRow : Integer.MAX_VALUE);
        unload();
      }
      for (int value : left.odd) {
        for (int other = 0; other < right.field.values.size(); other++) {
          compare(value, other);
        }
      }
      for (int other : right.odd) {
        for (int value : left.sorted) {
          compare(value, other);
        }
      }
      return table.cumulated();
    }

    /** Sets the bits of a group's letters and lengths, and returns its last row. */
    private int load(int endLane) {
      int lastRow = 0;
      longest = 0;
      for (int lane = firstLane; lane < endLane; lane++) {
        int value = right.lanes.valueOfLane[lane];
        int length = value == RowLanes.GAP ? 0 : right.length(value);
        if (length > 0) {
          int at = limit * STEP + ((lane - firstLane) >> 6);
          for (int i = right.starts[value]; i < right.starts[value + 1]; i++, at += STEP) {
            equal[(right.letters[i] & 0xFF) * stride + at] |= 1L << lane;
          }
          reaching[at] |= 1L << lane;
          longest = Math.max(longest, length);
          lastRow = Math.max(lastRow, right.lanes.row(lane));
        }
      }
      for (int at = (longest + limit) * STEP - 1; at >= 0; at--) {
        reaching[at] |= reaching[at + STEP];
      }
      return lastRow;
    }

    private void unload() {
      Arrays.fill(reaching, 0);
      for (int letter = 1; letter <= right.letterCount(); letter++) {
        int from = letter * stride + limit * STEP;
        Arrays.fill(equal, from, from + longest * STEP, 0);
      }
    }

    /** Slot d has the state after d letters, for as many as the next value shares. */
    private void sweep(int endRow) {
      int known = 0;
      int lastEnd = 0;
      for (int i = 0; i < left.sorted.length; i++) {
        int value = left.sorted[i];
        int length = left.length(value);
        known = Math.min(known, left.shared[i]);
        if (!isInReach(length) || (itself && left.field.firstRow(value) >= endRow)) {
          continue;
        }
        int keep = Math.max(known, Math.min(LONGEST_PREFIX, left.shared[i + 1]));
        int depth = known;
        // A total costs more than a letter. Lanes mostly fail where those of the value before did.
        int stop = Math.clamp(lastEnd - 1L, depth, depth + 3 * limit + 3);
        boolean isOpen;
        do {
          stop = Math.min(stop, length);
          read(value, depth, stop, keep);
          depth = stop;
          stop += 2 + limit / 4;
          isOpen =
              band.total(Math.min(depth, keep + 1), reaching, length * STEP)
                  && (!itself || hasLaterRows(value));
        } while (isOpen && depth < length);
        lastEnd = depth;
        known = Math.min(depth, keep);
        if (isOpen) {
          report(value);
        }
      }
    }

    private void read(int value, int from, int to, int keep) {
      for (int depth = from, start = left.starts[value]; depth < to; depth++) {
        int at = offsets[left.letters[start + depth] & 0xFF] + depth * STEP;
        band.read(equal, at, Math.min(depth, keep + 1), Math.min(depth, keep) + 1);
      }
    }

    private boolean isInReach(int length) {
      long lanes = 0;
      for (int at = length * STEP; length <= longest + limit && at < (length + 1) * STEP; at++) {
        lanes |= reaching[at] ^ reaching[at + (2 * limit + 1) * STEP];
      }
      return lanes != 0;
    }

    /** A value's own row must not keep a group open. */
    private boolean hasLaterRows(int value) {
      for (int word = STEP - 1; word >= 0; word--) {
        long lanes = band.atMost(limit, word);
        if (lanes != 0
            && right.lanes.after(left.field.firstRow(value), (firstLane >> 6) + word, lanes) != 0) {
          return true;
        }
      }
      return false;
    }

    private void report(int value) {
      for (int word = 0; word < STEP; word++) {
        for (int level = limits.length - 1; level >= 0; level--) {
          long lanes = band.atMost(limits[level], word);
          if (lanes == 0) {
            break;
          }
          right.lanes.addRows((firstLane >> 6) + word, lanes, table.line(level, value));
        }
      }
    }

    private void compare(int value, int other) {
      if (Math.abs(left.lengths[value] - right.lengths[other]) > limit) {
        return;
      }
      Waits.checkInterrupt();
      Dictionary a = left.field.values;
      Dictionary b = right.field.values;
      int level =
          measure.level(
              a.bytes(), a.start(value), a.end(value), b.bytes(), b.start(other), b.end(other));
      if (level != Measure.NONE) {
        right.field.addRows(other, table.line(level, value));
      }
    }
  }
}
