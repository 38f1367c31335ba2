package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.score.kernel.Utf8;

/**
 * A field's distinct values by rising length, each at a <i>place</i>, with a byte for each code
 * point. Values that are too long, or that come with too many new code points, are <i>odd</i>. They
 * have no such letters and come last.
 *
 * <p>Where many values are the one before with a few more letters, that <i>stem</i> has no place of
 * its own. One edit matrix then holds the distances of two places and of their stems. Immutable.
 */
final class SpelledValues {
  static final int LONGEST = 400;

  /** All letters are below this. ASCII stands for itself. */
  static final int LETTERS = 256;

  private static final int ASCII = 128;

  /** Each letter after a stem widens the band. */
  static final int LONGEST_ENDING = 6;

  private static final int ODD = LONGEST + 1;
  private static final int STEM = ODD + 1;

  final FieldLists field;

  /** The value at each place. Those of one length keep the order of their rows. */
  final int[] values;

  /** The value that is each place's stem, or -1. It is empty if no place has one. */
  final int[] stems;

  /** The letters after each stem, and 0 without one. */
  final byte[] endings;

  final int longestEnding;

  /** The places before this one are not odd. */
  final int usual;

  /** The code points at each place, odd or not. */
  final int[] lengths;

  /** How many letters each usual place shares with the one before, and then a 0. */
  final char[] shared;

  /** The letters of the values that are not ASCII. The others have theirs in the dictionary. */
  private final byte[] respelled;

  /** Where each place's letters start: in the dictionary, or inverted in {@link #respelled}. */
  private final int[] starts;

  /** Numbers the letters that occur, from 1. */
  private final int[] numberOfLetter = new int[LETTERS];

  private int letterCount;
  private final Int2IntOpenHashMap otherLetters = new Int2IntOpenHashMap(0);
  private final IntArrayList otherCodePoints = new IntArrayList();

  SpelledValues(FieldLists field) {
    this.field = field;
    Dictionary texts = field.values;
    int size = texts.size();
    int[] startOfValue = new int[size];
    int[] lengthOfValue = new int[size];
    int[] keys = new int[size];
    ByteWriter letters = new ByteWriter(0);
    for (int value = 0; value < size; value++) {
      int from = texts.start(value);
      int to = texts.end(value);
      boolean isAscii = markBytes(texts.bytes(), from, to);
      int length = isAscii ? to - from : Utf8.count(texts.bytes(), from, to);
      startOfValue[value] = isAscii ? from : ~letters.size();
      lengthOfValue[value] = length;
      boolean isUsual =
          length > 0 && length <= LONGEST && (isAscii || spell(texts.bytes(), from, to, letters));
      keys[value] = isUsual ? length : ODD;
    }
    respelled = letters.toArray();
    longestEnding = findStems(texts, keys);
    Postings byLength = Postings.of(STEM + 1, keys, IntStream.range(0, size).toArray(), size);
    values = Arrays.copyOf(byLength.members(), byLength.starts()[STEM]);
    usual = byLength.starts()[ODD];
    starts = new int[values.length];
    lengths = new int[values.length];
    endings = new byte[values.length];
    shared = new char[usual + 1];
    stems = new int[longestEnding == 0 ? 0 : values.length];
    arrange(startOfValue, lengthOfValue);
    for (int place = 0; place < stems.length; place++) {
      int before = values[place] - 1;
      stems[place] = before >= 0 && keys[before] == STEM ? before : -1;
      endings[place] = (byte) (stems[place] < 0 ? 0 : lengths[place] - lengthOfValue[before]);
    }
    numberLetters();
  }

  /** Marks the stems among some lengths if they are many, and returns the longest ending. */
  private static int findStems(Dictionary texts, int[] keys) {
    IntArrayList found = new IntArrayList();
    int longest = 0;
    for (int value = 1; value < keys.length; ) {
      int ending = keys[value] - keys[value - 1];
      if (keys[value] != ODD && ending > 0 && ending <= LONGEST_ENDING && continues(texts, value)) {
        found.add(value++ - 1);
        longest = Math.max(longest, ending);
      }
      value++;
    }
    if (8 * found.size() < keys.length) {
      return 0;
    }
    found.forEach(stem -> keys[stem] = STEM);
    return longest;
  }

  /** Whether a value starts with the one before. */
  private static boolean continues(Dictionary texts, int value) {
    int before = texts.start(value - 1);
    int start = texts.start(value);
    int end = Math.min(texts.end(value), start + start - before);
    return Arrays.equals(texts.bytes(), before, start, texts.bytes(), start, end);
  }

  /** Notes that these bytes occur, and tells whether all are ASCII. */
  private boolean markBytes(byte[] bytes, int from, int to) {
    int[] marks = numberOfLetter;
    int all = 0;
    for (int at = from; at < to; at++) {
      marks[bytes[at] & (marks.length - 1)] = 1;
      all |= bytes[at];
    }
    return all >= 0;
  }

  /** Half of the letters are kept for ASCII, so that a few values cannot make all others odd. */
  private boolean spell(byte[] bytes, int from, int to, ByteWriter letters) {
    byte[] out = letters.room(to - from);
    int end = letters.size();
    for (int at = from; at < to; at += Utf8.width(bytes[at])) {
      int codePoint = Utf8.codePointAt(bytes, at);
      int letter = codePoint < ASCII ? codePoint : otherLetters.getOrDefault(codePoint, -1);
      if (letter < 0) {
        letter = ASCII + otherCodePoints.size();
        if (letter == LETTERS) {
          return false;
        }
        otherLetters.put(codePoint, letter);
        otherCodePoints.add(codePoint);
      }
      out[end++] = (byte) letter;
    }
    letters.truncate(end);
    return true;
  }

  private void arrange(int[] startOfValue, int[] lengthOfValue) {
    for (int place = 0; place < values.length; place++) {
      starts[place] = startOfValue[values[place]];
      lengths[place] = lengthOfValue[values[place]];
      if (place > 0 && place < usual) {
        shared[place] = (char) mismatch(place - 1, place);
      }
    }
  }

  private int mismatch(int one, int other) {
    int from = start(one);
    int otherFrom = start(other);
    return Arrays.mismatch(
        text(one), from, from + lengths[one], text(other), otherFrom, otherFrom + lengths[other]);
  }

  private void numberLetters() {
    for (int letter = 0; letter < LETTERS; letter++) {
      boolean occurs =
          letter < ASCII ? numberOfLetter[letter] > 0 : letter < ASCII + otherCodePoints.size();
      numberOfLetter[letter] = occurs ? ++letterCount : 0;
    }
  }

  /** The array with a usual place's letters. */
  byte[] text(int place) {
    return starts[place] >= 0 ? field.values.bytes() : respelled;
  }

  int start(int place) {
    return starts[place] >= 0 ? starts[place] : ~starts[place];
  }

  /**
   * For each of another's letters, the number that its code point has here or 0, times a factor.
   */
  int[] numbersOf(SpelledValues other, int factor) {
    int[] numbers = new int[LETTERS];
    for (int letter = 0; letter < ASCII; letter++) {
      numbers[letter] = factor * numberOfLetter[letter];
    }
    for (int i = 0; i < other.otherCodePoints.size(); i++) {
      int letter = otherLetters.getOrDefault(other.otherCodePoints.getInt(i), -1);
      numbers[ASCII + i] = letter < 0 ? 0 : factor * numberOfLetter[letter];
    }
    return numbers;
  }

  int letterCount() {
    return letterCount;
  }

  /** The length of the last usual place. */
  int longest() {
    return usual == 0 ? 0 : lengths[usual - 1];
  }

  long heapBytes() {
    return respelled.length + 15L * values.length + 4L * stems.length + 2048;
  }
}
