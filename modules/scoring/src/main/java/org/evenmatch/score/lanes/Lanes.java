package org.evenmatch.score.lanes;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;
import org.evenmatch.score.kernel.Jaro;
import org.evenmatch.score.kernel.Texts;

/**
 * A group of texts, one in each vector lane, as bit masks: for every code point and every word of
 * 31 positions, where each text has that code point. A kernel reads one other text and needs only
 * plain vector loads, whatever the script.
 */
public final class Lanes {
  static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() > 16
          ? IntVector.SPECIES_512
          : IntVector.SPECIES_PREFERRED;

  static final VectorSpecies<Float> FLOATS = INTS.withLanes(float.class);

  /** The lanes of one vector. */
  static final int WIDTH = INTS.length();

  /** The texts in a group. Four vectors hide the latency of each step. */
  public static final int COUNT = 4 * WIDTH;

  /** The longest text that a kernel may read against a group. */
  public static final int MAX_LENGTH = 8192;

  /** The positions in a word. The sign bit stays clear, so a negated word shows if it was empty. */
  static final int WORD = 31;

  /** More masks than this would miss the cache too often. */
  private static final int MAX_MASKS = 1 << 20;

  private final int mostMasks;

  /** For each word, the masks of the code points. Offset 0 is all zeros, for absent ones. */
  int[][] masks = new int[0][];

  /** The offset of each code point of the text that was last {@link #read}. */
  int[] text = new int[0];

  /** The length of each lane's text after the stem. */
  final int[] lengths = new int[COUNT];

  /** One over the whole length of each lane's text. */
  final float[] inverseLengths = new float[COUNT];

  /** The first few code points of the lanes, position by position; -1 past a text's end. */
  private final int[] heads = new int[Jaro.MAX_PREFIX * COUNT];

  final LetterBound bound = new LetterBound();
  int stem;
  private int[] offsets = new int[128];
  private final IntArrayList present = new IntArrayList();
  private int capacity;

  public Lanes(long mostBytes) {
    mostMasks = (int) Math.min(MAX_MASKS, mostBytes / (2 * Integer.BYTES));
  }

  /**
   * Loads some of {@code texts}, without the stem that they share with all that will be read.
   *
   * @return false if the masks would take too much memory
   */
  public boolean load(Texts texts, int first, int count, Texts toRead) {
    stem = texts.sharedPrefix(0, toRead, 0, Math.min(texts.stem(), toRead.stem()));
    int alphabet = Math.max(texts.alphabet(), toRead.alphabet());
    int size =
        number(texts.codePoints(), texts.starts()[first], texts.starts()[first + count], alphabet);
    int words = words(texts.length(first + count - 1) - stem);
    if ((long) words * size > mostMasks) {
      return false;
    }
    clear(words, size);
    bound.load(texts, first, count, toRead);
    Arrays.fill(lengths, 0);
    for (int lane = 0; lane < count; lane++) {
      lengths[lane] = texts.length(first + lane) - stem;
      inverseLengths[lane] = 1f / texts.length(first + lane);
      for (int at = 0; at < Jaro.MAX_PREFIX; at++) {
        heads[at * COUNT + lane] = texts.codePointAt(first + lane, at);
      }
      for (int word = 0; word < words(lengths[lane]); word++) {
        int from = texts.starts()[first + lane] + stem + WORD * word;
        int to = Math.min(from + WORD, texts.starts()[first + lane + 1]);
        set(masks[word], lane, texts.codePoints(), from, to);
      }
    }
    return true;
  }

  /** The lanes that have this code point at a position below {@link Jaro#MAX_PREFIX}. */
  public long having(int position, int codePoint) {
    if (position < stem) {
      return -1;
    }
    long found = 0;
    for (int lane = 0; lane < COUNT; lane += WIDTH) {
      found |=
          IntVector.fromArray(INTS, heads, position * COUNT + lane).eq(codePoint).toLong() << lane;
    }
    return codePoint < 0 ? 0 : found;
  }

  /** Looks up a text's code points after the stem, and returns their number. */
  int read(Texts texts, int index) {
    int from = texts.starts()[index] + stem;
    int length = texts.starts()[index + 1] - from;
    if (text.length < length) {
      text = new int[length + length / 2];
    }
    int[] codePoints = texts.codePoints();
    for (int i = 0; i < length; i++) {
      text[i] = offsets[codePoints[from + i]];
    }
    return length;
  }

  static int words(int length) {
    return (length + WORD - 1) / WORD;
  }

  /** Gives each code point an offset, and returns the size of a word's masks. */
  private int number(int[] codePoints, int from, int to, int alphabet) {
    for (int i = 0; i < present.size(); i++) {
      offsets[present.getInt(i)] = 0;
    }
    present.clear();
    if (offsets.length < alphabet) {
      offsets = new int[alphabet];
    }
    for (int at = from; at < to; at++) {
      if (offsets[codePoints[at]] == 0) {
        present.add(codePoints[at]);
        offsets[codePoints[at]] = present.size() * COUNT;
      }
    }
    return (present.size() + 1) * COUNT;
  }

  private void clear(int words, int size) {
    if (words > masks.length || size > capacity) {
      int keptWords = Math.max(words, masks.length);
      int roomy = Math.max(capacity, size + size / 4);
      boolean fits = (long) keptWords * roomy <= 2L * mostMasks;
      capacity = fits ? roomy : size;
      masks = new int[fits ? keptWords : words][capacity];
    }
    for (int word = 0; word < words; word++) {
      Arrays.fill(masks[word], 0, size, 0);
    }
  }

  private void set(int[] word, int lane, int[] codePoints, int from, int to) {
    for (int at = from; at < to; at++) {
      word[offsets[codePoints[at]] + lane] |= 1 << (at - from);
    }
  }
}
