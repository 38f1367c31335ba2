package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.evenmatch.score.kernel.Utf8;

/**
 * A field's distinct values in alphabetical order, with a byte for each code point. Values that are
 * too long, or that come with too many new code points, are <i>odd</i> and have no letters.
 * Immutable.
 */
final class Spellings {
  static final int LONGEST = 400;

  /** Letters are numbered from 1. */
  private static final int MOST_LETTERS = 255;

  private static final int ASCII = 128;

  final FieldLists field;
  final RowLanes lanes;
  final byte[] letters;

  /** Value v has the letters from {@code starts[v]} up to {@code starts[v + 1]}. */
  final int[] starts;

  /** The values that are not odd, alphabetically. */
  final int[] sorted;

  /** How many letters each of them shares with the one before, and then a 0. */
  final int[] shared;

  /** The code points of each value, odd or not. */
  final int[] lengths;

  final int[] odd;
  final int longest;

  private final int[] asciiLetters = new int[ASCII];
  private final Int2IntOpenHashMap otherLetters = new Int2IntOpenHashMap();
  private final IntArrayList codePoints = new IntArrayList();

  Spellings(FieldLists field) {
    this.field = field;
    lanes = new RowLanes(field);
    Dictionary values = field.values;
    letters = new byte[values.start(values.size())];
    starts = new int[values.size() + 1];
    IntArrayList usual = new IntArrayList(values.size());
    IntArrayList others = new IntArrayList();
    lengths = new int[values.size()];
    int most = 0;
    for (int value = 0; value < values.size(); value++) {
      starts[value + 1] =
          spell(values.bytes(), values.start(value), values.end(value), starts[value]);
      (length(value) > 0 ? usual : others).add(value);
      lengths[value] =
          length(value) > 0
              ? length(value)
              : Utf8.count(values.bytes(), values.start(value), values.end(value));
      most = Math.max(most, length(value));
    }
    longest = most;
    odd = others.toIntArray();
    sorted = usual.toIntArray();
    byte[] bytes = values.bytes();
    int[] at = values.starts();
    IntArrays.mergeSort(
        sorted, (a, b) -> Arrays.compareUnsigned(bytes, at[a], at[a + 1], bytes, at[b], at[b + 1]));
    shared = new int[sorted.length + 1];
    for (int i = 1; i < sorted.length; i++) {
      int a = sorted[i - 1];
      int b = sorted[i];
      shared[i] =
          Arrays.mismatch(letters, starts[a], starts[a + 1], letters, starts[b], starts[b + 1]);
    }
  }

  /** Appends a value's letters at {@code start} and returns their end, unless the value is odd. */
  private int spell(byte[] bytes, int from, int to, int start) {
    if (to - from > LONGEST && Utf8.count(bytes, from, to) > LONGEST) {
      return start;
    }
    int end = start;
    for (int at = from; at < to; ) {
      int letter = bytes[at] >= 0 ? asciiLetters[bytes[at]] : 0;
      if (letter > 0) {
        at++;
      } else {
        letter = number(Utf8.codePointAt(bytes, at));
        at += Utf8.width(bytes[at]);
        if (letter == 0) {
          return start;
        }
      }
      letters[end++] = (byte) letter;
    }
    return end;
  }

  /** Half of the letters are kept for ASCII, so that a few values cannot make all others odd. */
  private int number(int codePoint) {
    int letter = letterOf(codePoint);
    if (letter > 0 || (codePoint >= ASCII && otherLetters.size() == MOST_LETTERS - ASCII)) {
      return letter;
    }
    codePoints.add(codePoint);
    if (codePoint < ASCII) {
      asciiLetters[codePoint] = codePoints.size();
    } else {
      otherLetters.put(codePoint, codePoints.size());
    }
    return codePoints.size();
  }

  /** A code point's letter, or 0 if it has none. */
  int letterOf(int codePoint) {
    return codePoint < ASCII ? asciiLetters[codePoint] : otherLetters.get(codePoint);
  }

  int codePointOf(int letter) {
    return codePoints.getInt(letter - 1);
  }

  int letterCount() {
    return codePoints.size();
  }

  /** 0 for an odd value. */
  int length(int value) {
    return starts[value + 1] - starts[value];
  }

  long heapBytes() {
    return lanes.heapBytes() + letters.length + 16L * starts.length + 4096;
  }
}
