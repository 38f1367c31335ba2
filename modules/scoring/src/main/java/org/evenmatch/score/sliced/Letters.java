package org.evenmatch.score.sliced;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.evenmatch.score.kernel.Jaro;
import org.evenmatch.score.kernel.Texts;

/**
 * Texts after a stem, in small numbers. A <i>letter</i> stands for a code point, and a <i>slot</i>
 * for a letter's k-th occurrence in a text. Both count from 1, and 0 pads each text to a multiple
 * of eight. Immutable.
 */
public final class Letters {
  final Texts texts;
  final int stem;

  /** The texts that are coded: those that the kernels can read, or none if slots are too many. */
  final int size;

  /** Where each text begins in {@link #letters} and {@link #slots}. */
  final int[] starts;

  final char[] letters;
  final char[] slots;

  /** For each text, the last slot of each letter in its rows of the square. */
  final char[] bags;

  final int[] bagStarts;

  /** Letter l has the slots from {@code firstSlots[l]} up to {@code firstSlots[l + 1]}. */
  final int[] firstSlots;

  /** Each letter's code point, rising. */
  private final int[] codePoints;

  /** The texts must all begin with the same {@code stem} code points. */
  public Letters(Texts texts, int stem) {
    this.texts = texts;
    this.stem = stem;
    int readable = 0;
    starts = new int[texts.size() + 1];
    for (; readable < texts.size() && length(readable) <= Workspace.MAX_ROWS; readable++) {
      starts[readable + 1] = starts[readable] + ((length(readable) + 7) & -8);
    }
    letters = new char[starts[readable]];
    slots = new char[letters.length];
    char[] byCodePoint = rank(readable);
    IntArrayList present = IntArrayList.of(-1);
    IntArrayList ends = IntArrayList.of(0, 1);
    for (int codePoint = 0; codePoint < byCodePoint.length; codePoint++) {
      if (byCodePoint[codePoint] > 0) {
        ends.add(ends.topInt() + byCodePoint[codePoint]);
        byCodePoint[codePoint] = (char) present.size();
        present.add(codePoint);
      }
    }
    codePoints = present.toIntArray();
    firstSlots = ends.toIntArray();
    size = slotCount() <= Character.MAX_VALUE ? readable : 0;
    code(byCodePoint);
    bagStarts = new int[size + 1];
    bags = fillBags();
  }

  /** These, or the same texts after a shorter stem that another side shares. */
  Letters after(int sharedStem) {
    return sharedStem == stem ? this : new Letters(texts, sharedStem);
  }

  /** A text's length after the stem. */
  int length(int text) {
    return texts.length(text) - stem;
  }

  /** One more than the last letter. */
  int letterCount() {
    return codePoints.length;
  }

  int slotCount() {
    return firstSlots[letterCount()];
  }

  /** Writes the other side's number for each letter and slot of this one. They must hold zeros. */
  void translate(Letters other, int[] otherLetters, int[] otherSlots) {
    for (int letter = 1; letter < letterCount(); letter++) {
      int same = Arrays.binarySearch(other.codePoints, codePoints[letter]);
      if (same > 0) {
        otherLetters[letter] = same;
        for (int k = 0; k < Math.min(slotsOf(letter), other.slotsOf(same)); k++) {
          otherSlots[firstSlots[letter] + k] = other.firstSlots[same] + k;
        }
      }
    }
  }

  public long heapBytes() {
    return 2L * (letters.length + slots.length + bags.length)
        + 4L * (starts.length + bagStarts.length + firstSlots.length + codePoints.length);
  }

  private int slotsOf(int letter) {
    return firstSlots[letter + 1] - firstSlots[letter];
  }

  /** Leaves each position's k in its slot, and returns the most slots of each code point. */
  private char[] rank(int count) {
    char[] most = new char[texts.alphabet()];
    char[] seen = new char[most.length];
    int[] source = texts.codePoints();
    for (int text = 0; text < count; text++) {
      int from = texts.starts()[text] + stem;
      int to = texts.starts()[text + 1];
      for (int i = from, at = starts[text]; i < to; i++) {
        slots[at++] = seen[source[i]]++;
      }
      for (int i = from; i < to; i++) {
        most[source[i]] = (char) Math.max(most[source[i]], seen[source[i]]);
        seen[source[i]] = 0;
      }
    }
    return most;
  }

  private void code(char[] letterOf) {
    int[] source = texts.codePoints();
    for (int text = 0; text < size; text++) {
      int to = texts.starts()[text + 1];
      for (int i = texts.starts()[text] + stem, at = starts[text]; i < to; i++, at++) {
        letters[at] = letterOf[source[i]];
        slots[at] = (char) (slots[at] + firstSlots[letters[at]]);
      }
    }
  }

  private char[] fillBags() {
    char[] all = new char[letters.length + 1];
    int[] lastText = new int[letterCount()];
    int end = 0;
    for (int text = 0; text < size; text++) {
      int rows = Math.min(length(text), Jaro.window(texts.length(text)) + 1);
      for (int at = starts[text] + rows - 1; at >= starts[text]; at--) {
        all[end] = slots[at];
        end += (lastText[letters[at]] - text - 1) >>> 31;
        lastText[letters[at]] = text + 1;
      }
      bagStarts[text + 1] = end;
    }
    return Arrays.copyOf(all, end);
  }
}
