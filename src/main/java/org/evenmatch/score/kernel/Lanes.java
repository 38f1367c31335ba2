package org.evenmatch.score.kernel;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A group of texts, one in each vector lane, as bit masks: for every code point and every word of
 * 32 positions, where each text has that code point. A kernel reads one other text and needs only
 * plain vector loads, whatever the script.
 */
public final class Lanes {
  static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() > 16
          ? IntVector.SPECIES_512
          : IntVector.SPECIES_PREFERRED;

  /** The lanes of one vector. */
  static final int WIDTH = INTS.length();

  /** The texts in a group. Four vectors hide the latency of each step. */
  public static final int COUNT = 4 * WIDTH;

  /** The longest text that a kernel may read against a group. */
  public static final int MAX_LENGTH = 8192;

  private static final int MAX_MASKS = 1 << 21;

  /** The masks of a code point begin at its offset. Offset 0 is all zeros, for absent ones. */
  int[] offsets = new int[128];

  int[] masks = new int[0];

  /** The length of each text after the stem. */
  final int[] lengths = new int[COUNT];

  int stem;
  private final IntArrayList present = new IntArrayList();
  private int used;

  /**
   * Loads texts without their first {@code stem} code points.
   *
   * @param alphabet above every code point here and in the texts that kernels will read
   * @return false if the masks would take too much memory
   */
  public boolean load(Texts texts, int first, int count, int stem, int alphabet) {
    clear(alphabet);
    this.stem = stem;
    int stride = Math.max(1, words(texts.length(first + count - 1) - stem)) * COUNT;
    if (texts.length(first + count - 1) > MAX_LENGTH || !reserve(stride)) {
      return false;
    }
    for (int lane = 0; lane < count; lane++) {
      lengths[lane] = texts.length(first + lane) - stem;
      if (!loadLane(lane, texts.codePoints(), texts.starts()[first + lane] + stem, stride)) {
        return false;
      }
    }
    return true;
  }

  static int words(int length) {
    return (length + 31) >> 5;
  }

  private boolean loadLane(int lane, int[] codePoints, int from, int stride) {
    for (int at = 0; at < lengths[lane]; at++) {
      int codePoint = codePoints[from + at];
      if (offsets[codePoint] == 0) {
        if (!reserve(stride)) {
          return false;
        }
        offsets[codePoint] = used - stride;
        present.add(codePoint);
      }
      masks[offsets[codePoint] + (at >> 5) * COUNT + lane] |= 1 << at;
    }
    return true;
  }

  private boolean reserve(int more) {
    if (used + more > MAX_MASKS) {
      return false;
    }
    used += more;
    if (used > masks.length) {
      masks = Arrays.copyOf(masks, Math.min(MAX_MASKS, 2 * used));
    }
    return true;
  }

  private void clear(int alphabet) {
    for (int i = 0; i < present.size(); i++) {
      offsets[present.getInt(i)] = 0;
    }
    present.clear();
    if (offsets.length < alphabet) {
      offsets = new int[alphabet];
    }
    Arrays.fill(masks, 0, used, 0);
    Arrays.fill(lengths, 0);
    used = 0;
  }
}
