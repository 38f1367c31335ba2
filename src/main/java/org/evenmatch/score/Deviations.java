package org.evenmatch.score;

import java.util.SplittableRandom;

/**
 * Where one comparison departs from its usual level in a filled {@link LevelTable}. The usual level
 * is the commonest in a sample of pairs. That is mostly "else".
 */
final class Deviations {
  private static final int LEAST_SAMPLES = 16;
  private static final int MOST_SAMPLES = 2048;
  private static final int PLACES_A_SAMPLE = 64;

  /** A sampled row meets several columns, while its lines are in the cache. */
  private static final int SAMPLES_A_ROW = 8;

  private final LevelTable table;
  private final long unit;
  private final int usualLevel;
  private final double share;

  /** The sampled places with each level, then those with "else", and those without the field. */
  private final int[] sampled;

  private final int samples;

  /** What {@link LevelTable#listUnusual} found for the left group that was last asked for. */
  private final int[] found;

  private final int[] foundEnds;
  private int foundGroup = RowGroups.MISSING;

  /** The comparison's digit is multiplied by {@code unit} in an outcome. */
  Deviations(LevelTable table, long unit) {
    this.table = table;
    this.unit = unit;
    found = new int[table.right().count() + SetBits.PADDING];
    foundEnds = new int[table.levels() + 1];
    int places = table.left().ofRow().length * table.right().ofRow().length;
    samples = Math.clamp(places / PLACES_A_SAMPLE, LEAST_SAMPLES, MOST_SAMPLES);
    sampled = sample(table, samples);
    int commonest = table.levels();
    for (int level = 0; level < table.levels(); level++) {
      commonest = sampled[level] > sampled[commonest] ? level : commonest;
    }
    usualLevel = commonest;
    share = (double) (samples - sampled[table.levels() + 1] - sampled[commonest]) / samples;
  }

  private static int[] sample(LevelTable table, int samples) {
    int[] rows = table.left().ofRow();
    int[] columns = table.right().ofRow();
    SplittableRandom random = new SplittableRandom(0);
    int[] counts = new int[table.levels() + 2];
    for (int i = 0, left = 0; i < samples; i++) {
      left = i % SAMPLES_A_ROW == 0 ? draw(rows, random) : left;
      int right = draw(columns, random);
      boolean lacking = left == RowGroups.MISSING || right == RowGroups.MISSING;
      counts[lacking ? table.levels() + 1 : table.level(left, right)]++;
    }
    return counts;
  }

  private static int draw(int[] groups, SplittableRandom random) {
    return groups[(int) Math.unsignedMultiplyHigh(random.nextLong(), groups.length)];
  }

  RowGroups rows() {
    return table.left();
  }

  RowGroups columns() {
    return table.right();
  }

  /** About the part of all places that depart. */
  double share() {
    return share;
  }

  /** About the bits of information in a place's digit. */
  double entropy() {
    double nats = 0;
    for (int count : sampled) {
      nats += count == 0 ? 0 : count * Math.log((double) samples / count);
    }
    return nats / (samples * Math.log(2));
  }

  /** What the usual level adds to an outcome. */
  long usualPart() {
    return usualLevel * unit;
  }

  /** What a missing field adds to an outcome. */
  long missingPart() {
    return (table.levels() + 1) * unit;
  }

  /**
   * Changes the usual outcomes of a row into its true ones.
   *
   * @param positions where each right group stands in {@code outcomes}
   * @param changed gets a bit for each changed position
   */
  void apply(int row, Positions positions, long[] outcomes, long[] changed) {
    int group = table.left().ofRow()[row];
    if (group == RowGroups.MISSING) {
      return;
    }
    if (group != foundGroup) {
      foundGroup = group;
      table.listUnusual(group, usualLevel, found, foundEnds);
    }
    for (int level = 0, from = 0; level < foundEnds.length; from = foundEnds[level++]) {
      if (from < foundEnds[level]) {
        scatter(from, foundEnds[level], (level - usualLevel) * unit, positions, outcomes, changed);
      }
    }
  }

  private void scatter(
      int from, int to, long change, Positions positions, long[] outcomes, long[] changed) {
    short[] first = positions.first();
    short[] next = positions.next();
    for (int i = from; i < to; i++) {
      int position = first[found[i]];
      do {
        outcomes[position] += change;
        changed[position >> 6] |= 1L << position;
        position = next[position];
      } while (position >= 0);
    }
  }
}
