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
   * @param sets its members by their earlier keys, or null if those are too varied or sources count
   *     too
   * @param ownedAtMost the pairs that it owns, or without sets an upper bound
   */
  public record Row(
      int number,
      Key key,
      int size,
      long weight,
      int[] parts,
      int[] members,
      long[] weights,
      @Nullable EarlierKeySets sets,
      long ownedAtMost) {

    /** The most pairs that its members own with so many others of their block. */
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
          .forEach(
              (key, members, weight, vote) -> builders.get(key).add(number, members, weight, vote));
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
    @Nullable MajoritySource majority;

    EarlierKeySets.Builder add(int part, int count, long weight, @Nullable MajoritySource vote) {
      if (majority == null) {
        majority = vote;
      } else if (vote != null) {
        majority.add(vote.source(), vote.lead());
      }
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
      EarlierKeySets byKeys = sets.build();
      long pairs = BlockTotals.pairsOf(size);
      long inOneSource = majority == null ? 0 : BlockTotals.pairsOf(majority.lead());
      return new Row(
          number,
          key,
          (int) size,
          weights.longStream().sum(),
          parts.toIntArray(),
          members.toIntArray(),
          weights.toLongArray(),
          majority == null ? byKeys : null,
          Math.min(pairs - inOneSource, byKeys == null ? pairs : byKeys.pairsWithin()));
    }
  }
}
