package org.evenmatch.score.sliced;

import java.util.Arrays;
import org.evenmatch.score.kernel.Jaro;

/**
 * Tables of the texts that lie in the lanes, by the letters and slots of the side that is read
 * against them. Each table is built when it is first needed.
 *
 * <p>The rows and columns up to the window all see each other. In that <i>square</i> a letter's
 * k-th occurrence matches the other text's k-th, so its matches come from tables.
 */
final class LaneGroup {
  /** For each slot, the lanes that have it. */
  static final int HAS = Workspace.GROUP;

  private final long base;
  private final Letters lanes;
  private final Letters texts;
  private final int[] letterOf;
  private final int[] slotOf;

  /** For each letter and each column that counts for the prefix, the lanes that have it there. */
  private final int heads;

  private final int headColumns;

  /** For each slot, the lanes that lack it in the square. */
  private final int lacks;

  /** For each strip, letter and column, the lanes that have another letter there. */
  private final int others;

  /** For each strip of the square, slot and column, the lanes that have it or an earlier slot. */
  private int firsts;

  private int firstsStride;

  /** Each slot's place there. Slots that no lane has share that of their letter's last one. */
  private final int[] firstsOfSlot;

  /** For each letter, how many of its slots some lane has. */
  private final int[] usedSlots;

  private int first;
  private int size;
  private int padding;
  private int strips;
  private int squareStrips;
  private boolean hasLetters;
  private boolean hasColumns;

  LaneGroup(long base, Letters lanes, Letters texts) {
    this.base = base;
    this.lanes = lanes;
    this.texts = texts;
    letterOf = new int[lanes.letterCount()];
    slotOf = new int[lanes.slotCount()];
    lanes.translate(texts, letterOf, slotOf);
    headColumns = Math.max(0, Jaro.MAX_PREFIX - lanes.stem);
    heads = HAS + texts.slotCount() * Plane.BYTES;
    lacks = heads + headColumns * texts.letterCount() * Plane.BYTES;
    others = lacks + texts.slotCount() * Plane.BYTES;
    firstsOfSlot = new int[texts.slotCount()];
    usedSlots = new int[texts.letterCount()];
  }

  /** Whether the tables of {@link #loadLetters} fit the workspace. */
  boolean lettersFit() {
    return texts.size > 0 && lacks <= Workspace.BYTES;
  }

  /** Turns to other lanes. */
  void select(int first, int size) {
    this.first = first;
    this.size = size;
    int longest = lanes.length(first + size - 1);
    padding = -longest & 7;
    strips = (longest + padding) / 8;
    hasLetters = false;
    hasColumns = false;
  }

  void loadLetters() {
    if (hasLetters) {
      return;
    }
    Counting.fill(base, HAS, (lacks - HAS) / Plane.BYTES, 0);
    for (int lane = 0; lane < size; lane++) {
      int from = lanes.starts[first + lane];
      int length = lanes.length(first + lane);
      for (int j = 0; j < length; j++) {
        Plane.flip(base, HAS + slotOf[lanes.slots[from + j]] * Plane.BYTES, lane);
      }
      for (int j = 0; j < Math.min(length, headColumns); j++) {
        Plane.flip(base, head(letterOf[lanes.letters[from + j]], j), lane);
      }
    }
    Counting.fill(base, HAS, 1, 0);
    hasLetters = true;
  }

  /** Whether the tables of {@link #loadColumns} fit the workspace. */
  boolean columnsFit() {
    return others + (long) strips * texts.letterCount() * Plane.STRIP <= Workspace.BYTES;
  }

  /** Loads the columns, and the square of a window that is no narrower than the last. */
  void loadColumns(int window) {
    if (!hasColumns) {
      loadOthers();
      placeFirsts();
      squareStrips = 0;
      hasColumns = true;
    }
    while (squareStrips < strips
        && firstColumn(squareStrips) + 7 <= window
        && firstsStride <= Workspace.BYTES - firsts(squareStrips)) {
      widenSquare(squareStrips++);
    }
  }

  /** Columns below 0 are empty. They come first, where the square makes them cheap. */
  int firstColumn(int strip) {
    return 8 * strip - padding;
  }

  /** The strips that hold so many columns. */
  int strips(int columns) {
    return (columns + padding + 7) / 8;
  }

  int squareStrips() {
    return squareStrips;
  }

  int head(int letter, int column) {
    return heads + (letter * headColumns + column) * Plane.BYTES;
  }

  int lacks() {
    return lacks;
  }

  int others(int strip) {
    return others + strip * texts.letterCount() * Plane.STRIP;
  }

  int firsts(int strip) {
    return firsts + strip * firstsStride;
  }

  /** Lists the places in {@link #firsts} of a text's bag, and returns their number. */
  int placesOfBag(int text, int[] places) {
    int from = texts.bagStarts[text];
    int count = texts.bagStarts[text + 1] - from;
    for (int i = 0; i < count; i++) {
      places[i] = firstsOfSlot[texts.bags[from + i]];
    }
    return count;
  }

  private void loadOthers() {
    firsts = others(strips);
    Counting.fill(base, lacks, (firsts - lacks) / Plane.BYTES, -1);
    for (int lane = 0; lane < size; lane++) {
      int from = lanes.starts[first + lane];
      int length = lanes.length(first + lane);
      for (int j = 0; j < length; j++) {
        int strip = others((j + padding) >> 3) + letterOf[lanes.letters[from + j]] * Plane.STRIP;
        Plane.flip(base, strip + ((j + padding) & 7) * Plane.BYTES, lane);
      }
    }
  }

  private void placeFirsts() {
    Arrays.fill(usedSlots, 0);
    int used = 0;
    for (int letter = 1; letter < texts.letterCount(); letter++) {
      for (int slot = texts.firstSlots[letter]; slot < texts.firstSlots[letter + 1]; slot++) {
        if (Counting.isAnySet(base, HAS + slot * Plane.BYTES)) {
          usedSlots[letter]++;
          used++;
        }
        firstsOfSlot[slot] = usedSlots[letter] == 0 ? 0 : used * Plane.STRIP;
      }
    }
    firstsStride = (used + 1) * Plane.STRIP;
  }

  private void widenSquare(int strip) {
    Counting.fill(base, firsts(strip), 8, 0);
    for (int letter = 1; letter < texts.letterCount(); letter++) {
      int slot = texts.firstSlots[letter];
      for (int column = 0; column < Plane.STRIP && usedSlots[letter] > 0; column += Plane.BYTES) {
        Matching.widenSquare(
            base,
            others(strip) + letter * Plane.STRIP + column,
            lacks + slot * Plane.BYTES,
            firsts(strip) + firstsOfSlot[slot] + column,
            usedSlots[letter]);
      }
    }
  }
}
