package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The first pass's result: how many live records of each big block lie in each part of the input.
 * It is made from keys and counts alone, and big blocks are cut by it.
 *
 * @param rows one for each big key that has members, in the order of owning. A change round has one
 *     for each kind of its members.
 */
public record BlockDistributionMatrix(List<Row> rows) {
  /**
   * A big block. Its arrays have one element for each part with members, in rising order.
   *
   * @param number see {@link KeyLayout#rowOf}
   * @param weight the sum of {@code weights}
   * @param weights the members' bytes, each at least {@link MatrixColumn#LEAST_WEIGHT}
   * @param sets its members by their earlier keys, or null if those are too varied
   */
  public record Row(
      int number,
      Key key,
      int size,
      long weight,
      int[] parts,
      int[] members,
      long[] weights,
      @Nullable EarlierKeySets sets) {
    /** The pairs that it owns, or all its pairs if only its members can tell. */
    public long ownedAtMost() {
      return sets == null ? BlockTotals.pairsOf(size) : sets.pairsWithin();
    }

    /** The same for its members with so many others of their block. */
    public long ownedAtMostWith(int others, @Nullable EarlierKeySets theirSets) {
      return sets == null || theirSets == null ? (long) size * others : sets.pairsWith(theirSets);
    }
  }

  /** From the parts' columns, in their order. */
  public static BlockDistributionMatrix of(KeyLayout layout, List<MatrixColumn> columns) {
    List<RowBuilder> builders = Stream.generate(RowBuilder::new).limit(layout.rows()).toList();
    for (int part = 0; part < columns.size(); part++) {
      int number = part;
      columns
          .get(part)
          .forEach((key, members, weight) -> builders.get(key).add(number, members, weight));
    }
    return new BlockDistributionMatrix(
        IntStream.range(0, layout.rows())
            .filter(row -> !builders.get(row).parts.isEmpty())
            .mapToObj(
                row -> builders.get(row).build(row, layout.big().get(row / layout.rowsPerKey())))
            .toList());
  }

  private static final class RowBuilder {
    final IntArrayList parts = new IntArrayList();
    final IntArrayList members = new IntArrayList();
    final LongArrayList weights = new LongArrayList();
    final EarlierKeySets.Builder sets = new EarlierKeySets.Builder();

    EarlierKeySets.Builder add(int part, int count, long weight) {
      parts.add(part);
      members.add(count);
      weights.add(weight);
      return sets;
    }

    Row build(int number, Key key) {
      long size = members.intStream().asLongStream().sum();
      if (size > Integer.MAX_VALUE) {
        throw Failure.badInput(
            "%d records share one key, and a block can hold %d: use a narrower blocking rule"
                .formatted(size, Integer.MAX_VALUE));
      }
      return new Row(
          number,
          key,
          (int) size,
          weights.longStream().sum(),
          parts.toIntArray(),
          members.toIntArray(),
          weights.toLongArray(),
          sets.build());
    }
  }
}
