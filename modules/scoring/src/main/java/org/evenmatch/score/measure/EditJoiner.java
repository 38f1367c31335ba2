package org.evenmatch.score.measure;

import static org.evenmatch.score.lanes.Lines.STEP;
import static org.evenmatch.score.measure.PlacedValues.STEM;
import static org.evenmatch.score.measure.PlacedValues.WHOLE;

import java.util.Arrays;
import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.Utf8;
import org.evenmatch.score.lanes.EditBand;
import org.jspecify.annotations.Nullable;

/**
 * Edit distance under several limits in one pass of an {@link EditBand}. The right values lie in
 * its lanes by length, so a left value meets only the groups within reach, in a narrow band. Each
 * left value goes on from the prefix that it shares with the one before.
 */
final class EditJoiner implements Joiner<SpelledValues> {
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
    band = new EditBand(limit, measure.swaps);
  }

  @Override
  public SpelledValues index(FieldLists field) {
    return new SpelledValues(field);
  }

  @Override
  public long heapBytes(SpelledValues index) {
    return index.heapBytes();
  }

  /** For odd values: the measure's index, its tables by code point, and two decoded texts. */
  @Override
  public long scratchBytes(SpelledValues index) {
    int largest = 0;
    Dictionary values = index.field.values;
    for (int place = index.usual; place < index.values.length; place++) {
      int value = index.values[place];
      for (int at = values.start(value);
          at < values.end(value);
          at += Utf8.width(values.bytes()[at])) {
        largest = Math.max(largest, Utf8.codePointAt(values.bytes(), at));
      }
    }
    return index.usual == index.values.length ? 0 : 16L * (largest + values.start(values.size()));
  }

  @Override
  public long keptLines(SpelledValues left) {
    return (long) limits.length * left.field.keepers;
  }

  int limit() {
    return limit;
  }

  boolean swaps() {
    return measure.swaps;
  }

  int conditions() {
    return limits.length;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public ValueLines[] join(SpelledValues left, SpelledValues right) {
    if (hasKernelFor(left, right)) {
      return pass(left, right, null);
    }
    MeasureJoiner.Index<TextMeasure.Index> index = plain.index(left.field);
    return plain.join(index, left == right ? index : plain.index(right.field));
  }

  boolean hasKernelFor(SpelledValues left, SpelledValues right) {
    return maskWords(right) <= masks.mostWords && !hasManyOdd(left) && !hasManyOdd(right);
  }

  /** Joins two sides that it {@link #hasKernelFor}, and perhaps another joiner's too. */
  ValueLines[] pass(SpelledValues left, SpelledValues right, @Nullable Hits guest) {
    int words = maskWords(right);
    if (masks.words.length < words) {
      masks.words = new long[(int) Math.min(masks.mostWords, words + words / 2L)];
    }
    Hits own = new Hits(PlacedValues.of(left.field, left), PlacedValues.of(right.field, right));
    new Pass(left, right, guest == null ? new Hits[] {own} : new Hits[] {own, guest}).run();
    return own.lines;
  }

  private int maskWords(SpelledValues right) {
    return (right.letterCount() + 1) * stride(right);
  }

  /** The words of one letter's masks. An odd number of vectors spreads them over the cache. */
  private int stride(SpelledValues right) {
    return ((right.longest() + 3 * limit + SpelledValues.LONGEST_ENDING + 2) | 1) * STEP;
  }

  private static boolean hasManyOdd(SpelledValues values) {
    return values.values.length - values.usual > 1 + values.usual / ODD_SHARE;
  }

  @Override
  public double cost(FieldLists sample) {
    double letters = Math.min(sample.meanLength(), 4 + 3 * limit);
    return Math.pow(sample.distinctPerRow(), 2) * letters * (2 + limit) / 700;
  }

  /** Of a strip with itself, it compares a place only with later ones. */
  private final class Pass {
    private final SpelledValues left;
    private final SpelledValues right;
    private final Hits[] takers;
    private final boolean itself;
    private final int stride;

    /** For each letter and each position plus the limit, the lanes that have the letter there. */
    private final long[] equal = masks.words;

    // Where each side's letters lie in that.
    private final int[] leftOffsets;
    private final int[] rightOffsets;

    /** For each end, and each length plus the limit, the lanes that are at least so long. */
    private final long[][] reaching;

    /** The depths whose slots have their state. Of two neighbours, at least one does. */
    private final boolean[] isKept = new boolean[LONGEST_PREFIX + 1];

    // The right places of the group.
    private int firstLane;
    private int endLane;

    // Of the band.
    private int inset;
    private boolean readsTwo;

    /** The letters of the next left place for which a slot has the state. */
    private int known;

    /** The letters that were read of the last one. */
    private int lastEnd;

    @SuppressWarnings("ReferenceEquality")
    Pass(SpelledValues left, SpelledValues right, Hits[] takers) {
      this.left = left;
      this.right = right;
      this.takers = takers;
      stride = stride(right);
      itself = left == right;
      reaching = new long[right.longestEnding == 0 ? 1 : 2][stride];
      leftOffsets = right.numbersOf(left, stride);
      rightOffsets = itself ? leftOffsets : right.numbersOf(right, stride);
      isKept[0] = true;
      band.reserve(Math.min(left.longest(), LONGEST_PREFIX) + 2);
    }

    void run() {
      for (int first = 0; endLane < right.usual; firstLane = endLane) {
        Waits.checkInterrupt();
        endLane = Math.min(right.usual, firstLane + EditBand.LANES);
        while (first < left.usual
            && left.lengths[first] < right.lengths[firstLane] - right.longestEnding - limit) {
          first++;
        }
        load();
        sweep(first);
        unload();
      }
      compareOdd(left.usual, left.values.length, 0);
      compareOdd(0, left.usual, right.usual);
      if (itself) {
        for (Hits hits : takers) {
          hits.addEqual(left);
        }
      }
    }

    /** Sets the bits of the group's letters and lengths. */
    private void load() {
      for (int lane = firstLane; lane < endLane; lane++) {
        load(lane);
      }
      for (long[] lanes : reaching) {
        for (int at = (right.lengths[endLane - 1] + limit) * STEP - 1; at >= 0; at--) {
          lanes[at] |= lanes[at + STEP];
        }
      }
    }

    private void load(int lane) {
      byte[] text = right.text(lane);
      int at = limit * STEP + ((lane - firstLane) >> 6);
      for (int i = right.start(lane), end = i + right.lengths[lane]; i < end; i++, at += STEP) {
        equal[rightOffsets[text[i] & 0xFF] + at] |= 1L << lane;
      }
      reaching[WHOLE][at] |= 1L << lane;
      if (right.endings[lane] > 0) {
        reaching[STEM][at - right.endings[lane] * STEP] |= 1L << lane;
      }
    }

    private void unload() {
      for (long[] lanes : reaching) {
        Arrays.fill(lanes, 0);
      }
      for (int letter = 1; letter <= right.letterCount(); letter++) {
        System.arraycopy(
            reaching[WHOLE],
            0,
            equal,
            letter * stride + limit * STEP,
            right.lengths[endLane - 1] * STEP);
      }
    }

    /** Compares the group with the left places from the first within its reach to the last. */
    private void sweep(int first) {
      int shortest = right.lengths[firstLane] - right.longestEnding;
      int longest = right.lengths[endLane - 1] + left.longestEnding;
      int end = itself ? endLane - 1 : left.usual;
      known = lastEnd = 0;
      for (int place = first, length = 0;
          place < end && left.lengths[place] <= longest + limit;
          place++) {
        if (left.lengths[place] != length) {
          length = left.lengths[place];
          known =
              band.fit(Math.max(-limit, shortest - length), Math.min(limit, longest - length))
                  ? known
                  : 0;
          inset = band.inset();
          readsTwo = band.cells() > 1 && !measure.swaps;
        }
        compare(place, length);
      }
    }

    /** Slot d has the state after d letters, for as many as the next place shares. */
    private void compare(int place, int length) {
      int stem = length - left.endings[place];
      known = Math.min(Math.min(known, left.shared[place]), stem - 1);
      int keep = Math.max(known, Math.min(LONGEST_PREFIX, left.shared[place + 1]));
      int depth = isKept[known] ? known : known - 1;
      // A total costs more than a letter. Lanes mostly fail where those of the value before did.
      int stop = Math.clamp(lastEnd - 1L, known, known + 3 * limit + 3);
      boolean isOpen;
      do {
        stop = Math.min(stop, depth < stem ? stem : length);
        read(place, depth, stop, keep);
        depth = stop;
        stop += 2 + limit / 4;
        int slot = Math.min(depth, keep + 1);
        isOpen =
            (stem < length && depth <= stem && check(place, STEM, stem, slot, depth == stem))
                || check(place, WHOLE, length, slot, depth == length);
      } while (isOpen && depth < length);
      lastEnd = depth;
      known = Math.min(depth, keep);
    }

    /**
     * Tells whether an end of a place is still within reach of a lane, and reports it if it was
     * read.
     */
    private boolean check(int place, int end, int length, int slot, boolean isRead) {
      boolean isOpen = false;
      for (int otherEnd = WHOLE; otherEnd < reaching.length && (isRead || !isOpen); otherEnd++) {
        if (band.total(slot, reaching[otherEnd], (length + inset) * STEP)
            && (!itself || place < firstLane || hasLaterLanes(place))) {
          isOpen = true;
          if (isRead) {
            report(place, end, otherEnd);
          }
        }
      }
      return isOpen;
    }

    private void read(int place, int from, int to, int keep) {
      byte[] text = left.text(place);
      int start = left.start(place);
      for (int depth = from, end; depth < to; depth = end) {
        end = readsTwo && depth + 2 <= to && depth + 1 != keep ? depth + 2 : depth + 1;
        int fromSlot = Math.min(depth, keep + 1);
        int toSlot = Math.min(end, keep + 1);
        int at = at(text[start + depth], depth);
        if (measure.swaps) {
          int lastAt = depth == 0 ? -1 : at(text[start + depth - 1], depth - 1);
          band.readWithSwaps(equal, at, lastAt, fromSlot, toSlot);
        } else if (end == depth + 1) {
          band.read(equal, at, fromSlot, toSlot);
        } else {
          band.readTwo(equal, at, at(text[start + depth + 1], depth + 1), fromSlot, toSlot);
        }
        if (end <= keep) {
          isKept[end - 1] = end == depth + 1;
          isKept[end] = true;
        }
      }
    }

    private int at(byte letter, int depth) {
      return leftOffsets[letter & 0xFF] + (depth + inset) * STEP;
    }

    /** A value's own lane must not keep a group open. */
    private boolean hasLaterLanes(int place) {
      long lanes = 0;
      for (int word = 0; word < STEP; word++) {
        lanes |= band.atMost(limit, word) & after(place, word);
      }
      return lanes != 0;
    }

    /** The lanes of one of the group's words that a place is compared with. */
    private long after(int place, int word) {
      int passed = itself ? place - firstLane - Long.SIZE * word : -1;
      return passed < 0 ? -1 : passed >= Long.SIZE ? 0 : -2L << passed;
    }

    private void report(int place, int end, int otherEnd) {
      for (int word = 0; word < STEP; word++) {
        long lanes = band.atMost(limit, word) & after(place, word);
        for (int taker = 0; lanes != 0 && taker < takers.length; taker++) {
          takers[taker].add(
              takers[taker].left.at(end, place), otherEnd, (firstLane >> 6) + word, lanes, band);
        }
      }
    }

    /** Compares some left places with the right ones from {@code firstOther} on, pair by pair. */
    private void compareOdd(int first, int end, int firstOther) {
      for (int other = firstOther; first < end && other < right.values.length; other++) {
        for (int place = first; place < end; place++) {
          if (Math.abs(left.lengths[place] - right.lengths[other])
              <= limit + SpelledValues.LONGEST_ENDING) {
            for (Hits hits : takers) {
              hits.compare(place, other);
            }
          }
        }
      }
    }
  }

  /** This joiner's lines, as its own pass or another's finds them. It takes the pass's places. */
  final class Hits {
    final HitLines[] lines;
    private final PlacedValues left;
    private final PlacedValues right;

    Hits(PlacedValues left, PlacedValues right) {
      this.left = left;
      this.right = right;

      lines = HitLines.of(limits.length, left.field(), right.field());
    }

    /** Takes those of a word's lanes whose last total is within each limit. */
    private void add(int value, int end, int word, long lanes, EditBand totals) {
      int[] others = right.values()[end];
      long within = value < 0 ? 0 : lanes & right.places()[end][word];
      for (int level = limits.length - 1; level >= 0 && within != 0; level--) {
        within &= totals.atMost(limits[level], word % STEP);
        if (within != 0) {
          lines[level].addAll(value, others, right.soleRows()[end], Long.SIZE * word, within);
        }
      }
    }

    private void add(int value, int other, int distance) {
      for (int level = 0; level < limits.length && value >= 0 && other >= 0; level++) {
        if (distance <= limits[level]) {
          lines[level].add(value, other);
        }
      }
    }

    /** In a strip with itself, compares each place with itself. */
    private void addEqual(SpelledValues all) {
      for (int place = 0; place < all.stems.length; place++) {
        add(left.at(WHOLE, place), left.at(STEM, place), all.endings[place]);
        add(left.at(STEM, place), left.at(WHOLE, place), all.endings[place]);
      }
      for (HitLines each : lines) {
        for (int value = 0; value < left.field().values.size(); value++) {
          each.add(value, value);
        }
      }
    }

    private void compare(int place, int otherPlace) {
      for (int end = WHOLE; end <= STEM; end++) {
        compareValues(left.at(end, place), right.at(WHOLE, otherPlace));
        compareValues(left.at(end, place), right.at(STEM, otherPlace));
      }
    }

    private void compareValues(int value, int other) {
      if (value < 0 || other < 0) {
        return;
      }
      Waits.checkInterrupt();
      Dictionary a = left.field().values;
      Dictionary b = right.field().values;
      int level =
          measure.level(
              a.bytes(), a.start(value), a.end(value), b.bytes(), b.start(other), b.end(other));
      for (; level < lines.length; level++) {
        lines[level].add(value, other);
      }
    }
  }
}
