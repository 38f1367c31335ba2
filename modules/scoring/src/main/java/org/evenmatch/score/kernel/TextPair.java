package org.evenmatch.score.kernel;

import java.util.Arrays;
import org.evenmatch.base.Waits;

/**
 * The scalar kernels, for two texts of any length. The common prefix is skipped. The rest of the
 * shorter text becomes bit masks, a word of 64 positions at a time, and the longer is read against
 * them.
 */
public final class TextPair {
  private int[] longer = new int[0];
  private int[] shorter = new int[0];
  private int longerSize;
  private int shorterSize;
  private int prefix;

  // Where the two rests start. If both are ASCII, they are decoded only when that is needed.
  private byte[] longerBytes = new byte[0];
  private byte[] shorterBytes = new byte[0];
  private int longerFrom;
  private int shorterFrom;
  private boolean isAscii;

  /** By code point; all zero between words. */
  private long[] masks = new long[128];

  private long[] longerMatched = new long[0];
  private long[] shorterMatched = new long[0];
  private byte[] carries = new byte[0];
  private final byte[] matchedLetters = new byte[Long.SIZE + 1];

  /** Takes two UTF-8 texts. */
  public void load(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
    int shared = Arrays.mismatch(a, aFrom, aTo, b, bFrom, bTo);
    shared = shared < 0 ? aTo - aFrom : shared;
    boolean allAscii = Utf8.areAscii(a, aFrom, aTo, b, bFrom, bTo);
    while (!allAscii && aFrom + shared < aTo && Utf8.continues(a[aFrom + shared])) {
      shared--;
    }
    isAscii = allAscii || Utf8.areAscii(a, aFrom + shared, aTo, b, bFrom + shared, bTo);
    prefix = allAscii ? shared : Utf8.count(a, aFrom, aFrom + shared);
    boolean swap =
        isAscii
            ? aTo - aFrom < bTo - bFrom
            : Utf8.count(a, aFrom + shared, aTo) < Utf8.count(b, bFrom + shared, bTo);
    longerBytes = swap ? b : a;
    longerFrom = (swap ? bFrom : aFrom) + shared;
    longerSize = (swap ? bTo : aTo) - longerFrom;
    shorterBytes = swap ? a : b;
    shorterFrom = (swap ? aFrom : bFrom) + shared;
    shorterSize = (swap ? aTo : bTo) - shorterFrom;
    reserve(Math.max(longerSize, shorterSize));
    if (!isAscii) {
      decode();
    }
  }

  /** The Jaro-Winkler similarity, or any number below {@code least} if it is below that. */
  public double jaroWinkler(double least) {
    if (similarity(shorterSize, 0) < least) {
      return -1;
    }
    int window = Jaro.window(prefix + longerSize);
    if (isAscii && shorterSize <= Long.SIZE) {
      return shortJaroWinkler(window, least);
    }
    decodeAscii();
    Arrays.fill(longerMatched, 0, (longerSize + 63) >> 6, 0);
    int matches = 0;
    for (int base = 0; base < shorterSize; base += 64) {
      setMasks(base);
      long used = match(base, window);
      clearMasks(base);
      shorterMatched[base >> 6] = used;
      matches += Long.bitCount(used);
    }
    return similarity(matches, 0) < least ? -1 : similarity(matches, outOfOrder(matches));
  }

  /**
   * A number that the Jaro-Winkler similarity reaches for sure. Greedy matching finds as many
   * matches as any, so the common prefix and suffix bound them, and the prefix is in order.
   */
  public double jaroWinklerFloor() {
    if (prefix == 0 || longerSize - shorterSize > Jaro.window(prefix + longerSize)) {
      return 0;
    }
    double matches = prefix + suffix();
    double ofShorter = (matches - shorterSize / 2.0) / (prefix + shorterSize);
    return Jaro.withBonus((matches / (prefix + longerSize) + ofShorter + 1) / 3, prefix);
  }

  /** The edit distance, or any number above {@code limit} if it is above that. */
  public int editDistance(int limit, boolean swaps) {
    int suffix = suffix();
    int columns = longerSize - suffix;
    int rows = shorterSize - suffix;
    if (rows == 0 || columns == 1 || columns - rows > limit) {
      return columns;
    }
    shorterSize = rows;
    longerSize = columns;
    decodeAscii();
    int band = Math.min(limit, columns);
    int distance = columns;
    int seen = 0;
    for (int base = 0; base < rows; base += 64) {
      int to = Math.min(columns, base + 64 + band);
      Arrays.fill(carries, seen, to, (byte) 1);
      setMasks(base);
      int from = base - band / 2;
      int height = Math.min(64, rows - base);
      // A swap that ends in the band's first column begins one column before.
      distance +=
          swaps
              ? editWithSwaps(Math.max(0, from - 1), to, height)
              : edit(Math.max(0, from), to, height);
      clearMasks(base);
      if (distance > 2 * band + columns - to) {
        return Integer.MAX_VALUE;
      }
      seen = to;
    }
    return distance;
  }

  private void decodeAscii() {
    if (isAscii) {
      decode();
      isAscii = false;
    }
  }

  private void decode() {
    longerSize = Utf8.decode(longerBytes, longerFrom, longerFrom + longerSize, longer, 0);
    shorterSize = Utf8.decode(shorterBytes, shorterFrom, shorterFrom + shorterSize, shorter, 0);
  }

  /** For ASCII whose shorter rest fits one word. It lists the matched letters as it goes. */
  private double shortJaroWinkler(int window, double least) {
    long[] table = masks;
    byte[] text = shorterBytes;
    int from = shorterFrom;
    for (int j = 0; j < shorterSize; j++) {
      table[text[from + j]] |= 1L << j;
    }
    byte[] matched = matchedLetters;
    long near = -1L >>> Math.max(0, 63 - window);
    long used = 0;
    for (int i = 0, end = Math.min(longerSize, shorterSize + window); i < end; i++) {
      byte letter = longerBytes[longerFrom + i];
      long open = table[letter] & near & ~used;
      matched[Long.bitCount(used)] = letter;
      used |= open & -open;
      near = 2 * near + ((i - window) >>> 31);
    }
    Arrays.fill(table, 0, 128, 0);
    int matches = Long.bitCount(used);
    if (2 * matches < shorterSize && similarity(matches, 0) < least) {
      return -1;
    }
    int differing = 0;
    for (int match = 0; match < matches; match++, used &= used - 1) {
      differing += -(matched[match] ^ text[from + Long.numberOfTrailingZeros(used)]) >>> 31;
    }
    return similarity(matches, differing);
  }

  private int suffix() {
    if (isAscii) {
      return Utf8.commonSuffix(
          longerBytes,
          longerFrom + longerSize,
          shorterBytes,
          shorterFrom + shorterSize,
          shorterSize);
    }
    int suffix = 0;
    while (suffix < shorterSize
        && longer[longerSize - 1 - suffix] == shorter[shorterSize - 1 - suffix]) {
      suffix++;
    }
    return suffix;
  }

  private double similarity(int matches, int outOfOrder) {
    return Jaro.similarity(
        prefix + matches, outOfOrder, prefix + longerSize, prefix + shorterSize, prefix);
  }

  /** Matches the longer text's free positions with one word, and returns the word's matches. */
  private long match(int base, int window) {
    long used = 0;
    int to = Math.min(longerSize, base + 64 + window);
    for (int i = Math.max(0, base - window); i < to; ) {
      long taken = longerMatched[i >> 6];
      for (int end = Math.min(to, (i | 63) + 1); i < end; i++) {
        int centre = i - base;
        long near =
            (-1L << Math.max(0, centre - window)) & (-1L >>> Math.max(0, 63 - centre - window));
        long open = mask(longer[i]) & near & ((taken >>> i & 1) - 1) & ~used;
        used |= open & -open;
        taken |= (open | -open) >>> 63 << i;
      }
      longerMatched[(i - 1) >> 6] = taken;
    }
    return used;
  }

  private int outOfOrder(int matches) {
    int differing = 0;
    int longerBase = -64;
    int shorterBase = -64;
    long longerBits = 0;
    long shorterBits = 0;
    for (int match = 0; match < matches; match++) {
      while (longerBits == 0) {
        longerBase += 64;
        longerBits = longerMatched[longerBase >> 6];
      }
      while (shorterBits == 0) {
        shorterBase += 64;
        shorterBits = shorterMatched[shorterBase >> 6];
      }
      int a = longer[longerBase + Long.numberOfTrailingZeros(longerBits)];
      int b = shorter[shorterBase + Long.numberOfTrailingZeros(shorterBits)];
      differing += -(a ^ b) >>> 31;
      longerBits &= longerBits - 1;
      shorterBits &= shorterBits - 1;
    }
    return differing;
  }

  /** Runs Myers' recurrence over some columns, and sums the last one's vertical differences. */
  private int edit(int from, int to, int rows) {
    long up = -1;
    long down = 0;
    for (int i = from; i < to; i++) {
      long fallIn = carries[i] >> 1;
      long equal = mask(longer[i]) | fallIn;
      long same = (((equal & up) + up) ^ up) | equal | down;
      long rise = down | ~(same | up);
      long fall = same & up;
      long risen = rise << 1 | (carries[i] & 1);
      carries[i] = (byte) (rise >>> 63 | fall >>> 63 << 1);
      up = fall << 1 | fallIn | ~(same | risen);
      down = risen & same;
    }
    return Long.bitCount(up << -rows) - Long.bitCount(down << -rows);
  }

  /**
   * The same with Hyyrö's swaps: a cell counts as a match if its letters cross and the distance
   * grew in the cell before it on the diagonal. A carry's third bit passes that to the next word.
   */
  private int editWithSwaps(int from, int to, int rows) {
    long up = -1;
    long down = 0;
    long grew = 0;
    long lastMatches = 0;
    for (int i = from; i < to; i++) {
      long matches = mask(longer[i]);
      long crossing = matches & grew;
      long fallIn = carries[i] >> 1 & 1;
      long equal = matches | fallIn | ((crossing << 1 | carries[i] >> 2) & lastMatches);
      long same = (((equal & up) + up) ^ up) | equal | down;
      long rise = down | ~(same | up);
      long fall = same & up;
      long risen = rise << 1 | (carries[i] & 1);
      carries[i] = (byte) (rise >>> 63 | fall >>> 63 << 1 | crossing >>> 63 << 2);
      up = fall << 1 | fallIn | ~(same | risen);
      down = risen & same;
      grew = ~same;
      lastMatches = matches;
    }
    return Long.bitCount(up << -rows) - Long.bitCount(down << -rows);
  }

  private long mask(int codePoint) {
    return codePoint < masks.length ? masks[codePoint] : 0;
  }

  private void setMasks(int base) {
    Waits.checkInterrupt();
    for (int j = base; j < Math.min(shorterSize, base + 64); j++) {
      int codePoint = shorter[j];
      if (codePoint >= masks.length) {
        masks = Arrays.copyOf(masks, 2 * Integer.highestOneBit(codePoint));
      }
      masks[codePoint] |= 1L << j;
    }
  }

  private void clearMasks(int base) {
    for (int j = base; j < Math.min(shorterSize, base + 64); j++) {
      masks[shorter[j]] = 0;
    }
  }

  private void reserve(int length) {
    if (longer.length < length) {
      int capacity = length + length / 2 + 64;
      longer = new int[capacity];
      shorter = new int[capacity];
      longerMatched = new long[capacity / 64 + 1];
      shorterMatched = new long[capacity / 64 + 1];
      carries = new byte[capacity];
    }
  }
}
