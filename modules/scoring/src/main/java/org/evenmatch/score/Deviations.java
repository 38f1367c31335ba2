package org.evenmatch.score;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Where one comparison departs from its usual level in a filled {@link LevelTable}. The usual level
 * is the commonest in a sample of pairs. That is mostly "else".
 */
final class Deviations {
  /** Positions, level by level. {@code ends} has the end of each level's, with "else" last. */
  record Listed(short[] positions, int[] ends) {
    /** Removes the positions whose bits are set. */
    void remove(long[] bits) {
      for (int level = 0, from = 0, kept = 0; level < ends.length; ends[level++] = kept) {
        for (; from < ends[level]; from++) {
          int position = positions[from];
          positions[kept] = (short) position;
          kept += (int) (~bits[position >> 6] >>> position) & 1;
        }
      }
    }
  }

  /** A sampled row meets several columns, while its lines are in the cache. */
  private static final int SAMPLES_PER_ROW = 8;

  private final LevelTable table;
  private final long unit;
  private final int usualLevel;
  private final double share;

  /** The sampled places with each level, then those with "else", and those without the field. */
  private final int[] sampled;

  private final int samples;

  /** What {@link LevelTable#listUnusual} found for the left group that was last asked for. */
  private final int[] found;

  private int foundCount;
  private int foundGroup = RowGroups.MISSING;

  private final Listed listed;
  private final long[] changes;

  /** The comparison's digit is multiplied by {@code unit} in an outcome. */
  Deviations(LevelTable table, long unit) {
    this.table = table;
    this.unit = unit;
    found = new int[table.right().count() + SetBits.PADDING];
    listed = new Listed(new short[table.right().ofRow().length], new int[table.levels() + 1]);
    samples = 4 + (table.left().ofRow().length + table.right().ofRow().length) / 4;
    sampled = sample(table, samples);
    int commonest = table.levels();
    for (int level = 0; level < table.levels(); level++) {
      commonest = sampled[level] > sampled[commonest] ? level : commonest;
    }
    usualLevel = commonest;
    changes = new long[table.levels() + 1];
    Arrays.setAll(changes, level -> (level - usualLevel) * unit);
    share = (double) (samples - sampled[table.levels() + 1] - sampled[commonest]) / samples;
  }

  private static int[] sample(LevelTable table, int samples) {
    int[] rows = table.left().ofRow();
    int[] columns = table.right().ofRow();
    SplittableRandom random = new SplittableRandom(0);
    int[] counts = new int[table.levels() + 2];
    for (int i = 0, left = 0; i < samples; i++) {
      left = i % SAMPLES_PER_ROW == 0 ? draw(rows, random) : left;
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
    short[] first = positions.first();
    short[] next = positions.next();
    for (int i = find(row) - 1; i >= 0; i--) {
      long change = changes[found[i] >> Character.SIZE];
      int position = first[(char) found[i]];
      do {
        outcomes[position] += change;
        changed[position >> 6] |= 1L << position;
        position = next[position];
      } while (position >= 0);
    }
  }

  /** What each level adds to an outcome that has the usual one. */
  long[] changes() {
    return changes;
  }

  /** The positions of the right groups with which a row deviates, until the next call. */
  Listed list(int row, Positions positions) {
    short[] first = positions.first();
    short[] next = positions.next();
    short[] out = listed.positions;
    int groups = find(row);
    for (int level = 0, i = 0, count = 0; level < changes.length; listed.ends[level++] = count) {
      for (; i < groups && found[i] >> Character.SIZE == level; i++) {
        short position = first[(char) found[i]];
        do {
          out[count++] = position;
          position = next[position];
        } while (position >= 0);
      }
    }
    return listed;
  }

  private int find(int row) {
    int group = table.left().ofRow()[row];
    if (group != foundGroup) {
      foundGroup = group;
      foundCount = table.listUnusual(group, usualLevel, found);
    }
    return foundCount;
  }
}
