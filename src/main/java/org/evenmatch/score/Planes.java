package org.evenmatch.score;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.evenmatch.job.ScoreModel;

/**
 * The outcomes of one page while it is scored. Neighbouring comparisons share a plane of one byte a
 * place, as long as their digits fit.
 */
final class Planes {
  static final VectorSpecies<Byte> BYTES =
      ByteVector.SPECIES_PREFERRED.length() > 64
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;

  /** In the first plane, with 0 in the others, a place without a pair. */
  private static final int SKIP = 255;

  private static final int PADDING = 128;
  private static final int BATCH = 4096;

  private final int[] planeOf;
  private final int[] unitOf;

  /** What each byte of each plane adds to an outcome. */
  private final long[][] parts;

  private final byte[][] planes;
  private final long[] changes = new long[BATCH / 64];
  private final int[] runEnds = new int[BATCH];
  private final long[] runOutcomes = new long[BATCH];
  private final PageWriter writer = new PageWriter();
  private int places;

  Planes(ScoreModel model, Outcomes outcomes) {
    planeOf = new int[model.comparisons().size()];
    unitOf = new int[planeOf.length];
    LongArrayList planeUnits = LongArrayList.of(1);
    int unit = 1;
    for (int c = 0; c < planeOf.length; c++) {
      int radix = model.comparisons().get(c).levels().size() + 2;
      if (unit * radix > SKIP) {
        planeUnits.add(outcomes.unit(c));
        unit = 1;
      }
      planeOf[c] = planeUnits.size() - 1;
      unitOf[c] = unit;
      unit *= radix;
    }
    planes = new byte[planeUnits.size()][0];
    parts = new long[planes.length][256];
    for (int p = 0; p < planes.length; p++) {
      long planeUnit = planeUnits.getLong(p);
      Arrays.setAll(parts[p], digits -> digits * planeUnit);
    }
    parts[0][SKIP] = Scorer.SKIPPED;
  }

  void reset(int places) {
    this.places = places;
    for (int p = 0; p < planes.length; p++) {
      if (planes[p].length < places + PADDING) {
        planes[p] = new byte[places + PADDING];
      }
      Arrays.fill(planes[p], 0, places, (byte) 0);
    }
  }

  byte[] plane(int comparison) {
    return planes[planeOf[comparison]];
  }

  /** What a comparison's digit is multiplied by in its plane. */
  int unit(int comparison) {
    return unitOf[comparison];
  }

  void skip(int from, int to) {
    for (int p = 0; p < planes.length; p++) {
      Arrays.fill(planes[p], from, to, (byte) (p == 0 ? SKIP : 0));
    }
  }

  /** Finds the runs of equal outcomes. Only they are counted and packed. */
  CodePage pack() {
    for (int first = 0; first < places; first += BATCH) {
      int size = Math.min(BATCH, places - first);
      int words = (size + 63) >> 6;
      Arrays.fill(changes, 0);
      for (byte[] plane : planes) {
        markChanges(plane, first, words);
      }
      if (first + size == places) {
        changes[words - 1] = (changes[words - 1] & -1L >>> -size) | 1L << (size - 1);
      }
      int runs = listChanges(first, words);
      Arrays.fill(runOutcomes, 0, runs, 0);
      for (int p = 0; p < planes.length; p++) {
        addParts(planes[p], parts[p], runs);
      }
      writer.add(runOutcomes, runEnds, runs);
    }
    return writer.finish();
  }

  /** Marks each place that differs from the next. */
  private void markChanges(byte[] plane, int first, int words) {
    for (int i = 0; i < words * 64; i += BYTES.length()) {
      ByteVector here = ByteVector.fromArray(BYTES, plane, first + i);
      ByteVector next = ByteVector.fromArray(BYTES, plane, first + i + 1);
      changes[i >> 6] |= here.compare(VectorOperators.NE, next).toLong() << i;
    }
  }

  private int listChanges(int first, int words) {
    int runs = 0;
    for (int word = 0; word < words; word++) {
      for (long bits = changes[word]; bits != 0; bits &= bits - 1) {
        runEnds[runs++] = first + 64 * word + Long.numberOfTrailingZeros(bits) + 1;
      }
    }
    return runs;
  }

  private void addParts(byte[] plane, long[] part, int runs) {
    for (int run = 0; run < runs; run++) {
      runOutcomes[run] += part[plane[runEnds[run] - 1] & 0xFF];
    }
  }
}
