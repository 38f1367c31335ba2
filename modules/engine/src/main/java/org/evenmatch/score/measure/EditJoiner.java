package org.evenmatch.score.measure;

import static org.evenmatch.score.lanes.Lines.STEP;

import java.util.Arrays;
import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.Utf8;
import org.evenmatch.score.lanes.EditBand;
import org.jspecify.annotations.Nullable;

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

  int limit() {
    return limit;
  }

  int conditions() {
    return limits.length;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public ValueLines[] join(Spellings left, Spellings right) {
    if (hasKernelFor(left, right)) {
      return pass(left, right, null);
    }
    MeasureJoiner.Index<TextMeasure.Index> index = plain.index(left.field);
    return plain.join(index, left == right ? index : plain.index(right.field));
  }

  boolean hasKernelFor(Spellings left, Spellings right) {
    return maskWords(right) <= masks.mostWords && !hasManyOdd(left) && !hasManyOdd(right);
  }

  /** Joins two sides that it {@link #hasKernelFor}, and perhaps another joiner's too. */
  ValueLines[] pass(Spellings left, Spellings right, @Nullable Guest guest) {
    int words = maskWords(right);
    if (masks.words.length < words) {
      masks.words = new long[(int) Math.min(masks.mostWords, words + words / 2L)];
    }
    return new Pass(left, right, guest).run();
  }

  private int maskWords(Spellings right) {
    return (right.letterCount() + 1) * stride(right);
  }

  /** The words of one letter's masks. An odd number of vectors spreads them over the cache. */
  private int stride(Spellings right) {
    return ((right.longest + 3 * limit + 2) | 1) * STEP;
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
    private final @Nullable Guest guest;
    private final boolean itself;
    private final int stride;
    private final MeasureJoiner.LineTable table;

    /** For each letter and each position plus the limit, the lanes that have the letter there. */
    private final long[] equal = masks.words;

    /** Where each left letter lies in {@link #equal}. */
    private final int[] offsets;

    /** For each length plus the limit, the lanes that are at least so long. */
    private final long[] reaching;

    /** The depths whose slots have their state. Of two neighbours, at least one does. */
    private final boolean[] isKept = new boolean[LONGEST_PREFIX + 1];

    private int firstLane;
    private int longest;

    @SuppressWarnings("ReferenceEquality")
    Pass(Spellings left, Spellings right, @Nullable Guest guest) {
      this.left = left;
      this.right = right;
      this.guest = guest;
      stride = stride(right);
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
          compareOdd(value, other);
        }
      }
      for (int other : right.odd) {
        for (int value : left.sorted) {
          compareOdd(value, other);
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
      isKept[0] = true;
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
        int depth = isKept[known] ? known : known - 1;
        // A total costs more than a letter. Lanes mostly fail where those of the value before did.
        int stop = Math.clamp(lastEnd - 1L, known, known + 3 * limit + 3);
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
      for (int depth = from, end; depth < to; depth = end) {
        end = limit > 0 && depth + 2 <= to && depth + 1 != keep ? depth + 2 : depth + 1;
        int fromSlot = Math.min(depth, keep + 1);
        int toSlot = Math.min(end, keep + 1);
        if (end == depth + 1) {
          band.read(equal, at(value, depth), fromSlot, toSlot);
        } else {
          band.readTwo(equal, at(value, depth), at(value, depth + 1), fromSlot, toSlot);
        }
        if (end <= keep) {
          isKept[end - 1] = end == depth + 1;
          isKept[end] = true;
        }
      }
    }

    private int at(int value, int depth) {
      return offsets[left.letters[left.starts[value] + depth] & 0xFF] + depth * STEP;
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
      for (int word = 0, at = firstLane >> 6; word < STEP; word++, at++) {
        if (band.atMost(limit, word) != 0) {
          addRows(limits, word, -1, table, value);
          if (guest != null && guest.left.values()[value] >= 0) {
            addRows(
                guest.limits(),
                word,
                guest.right.lanes()[at],
                guest.table,
                guest.left.values()[value]);
          }
        }
      }
    }

    private void addRows(int[] own, int word, long mask, MeasureJoiner.LineTable to, int value) {
      for (int level = own.length - 1; level >= 0; level--) {
        long lanes = band.atMost(own[level], word) & mask;
        if (lanes == 0) {
          return;
        }
        right.lanes.addRows((firstLane >> 6) + word, lanes, to.line(level, value));
      }
    }

    private void compareOdd(int value, int other) {
      if (Math.abs(left.lengths[value] - right.lengths[other]) <= limit) {
        compare(left.field, value, right.field, other, table);
        if (guest != null) {
          guest.compareOdd(value, other);
        }
      }
    }
  }

  private void compare(
      FieldLists left, int value, FieldLists right, int other, MeasureJoiner.LineTable table) {
    Waits.checkInterrupt();
    Dictionary a = left.values;
    Dictionary b = right.values;
    int level =
        measure.level(
            a.bytes(), a.start(value), a.end(value), b.bytes(), b.start(other), b.end(other));
    if (level != Measure.NONE) {
      right.addRows(other, table.line(level, value));
    }
  }

  /** This joiner's lines, as another's pass finds them. */
  final class Guest {
    private final SharedEditJoiner.Subset left;
    private final SharedEditJoiner.Subset right;
    private final MeasureJoiner.LineTable table;

    Guest(SharedEditJoiner.Subset left, SharedEditJoiner.Subset right) {
      this.left = left;
      this.right = right;
      table = new MeasureJoiner.LineTable(limits.length, left.field(), right.field());
    }

    ValueLines[] lines() {
      return table.cumulated();
    }

    private int[] limits() {
      return limits;
    }

    /** Takes the host's values. */
    private void compareOdd(int value, int other) {
      if (left.values()[value] >= 0 && right.values()[other] >= 0) {
        compare(left.field(), left.values()[value], right.field(), right.values()[other], table);
      }
    }
  }
}
