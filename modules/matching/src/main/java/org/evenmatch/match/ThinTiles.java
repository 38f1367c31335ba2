package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.plan.Planner;

/**
 * Gives a change round's thin tiles to the workers that keep their stored sub-blocks prepared. That
 * is the same holder in every round, and for {@code match}, as far as the shares stay even.
 */
final class ThinTiles {
  /** With fewer pairs for each member, a sub-block takes longer to prepare than to score. */
  private static final long MOST_PAIRS_EACH = 256;

  /** A smaller sub-block is cheaper to score pair by pair than to keep prepared. */
  private static final int LEAST_MEMBERS = 64;

  /** A worker takes its own sub-blocks up to this multiple of the mean. */
  private static final double MOST_LOAD = 1.08;

  private static final int OTHER_KEEPERS = 3;

  private ThinTiles() {}

  static boolean areThin(int members, long pairs) {
    return members >= LEAST_MEMBERS && pairs < MOST_PAIRS_EACH * members;
  }

  /**
   * Assigns the thin tiles.
   *
   * @param left each block's tiles, of which it clears those that it has assigned
   */
  static List<Planner.TileTask> assign(
      List<SplitBlock> blocks, List<long[]> left, Planner planner, WorkerNumbers workers) {
    int count = planner.loads().length;
    long all = planner.pairs() + left.stream().flatMapToLong(Arrays::stream).sum();
    List<Planner.TileTask> tasks = new ArrayList<>();
    for (int number = 0; number < blocks.size(); number++) {
      SplitBlock block = blocks.get(number);
      long[] pairs = left.get(number);
      for (int column = block.mix().changed(); column < block.subBlocks().size(); column++) {
        List<Planner.Tile> tiles = new ArrayList<>();
        for (int row = 0; row < block.mix().changed(); row++) {
          tiles.add(new Planner.Tile(row, column, pairs[OwnedPairs.tileIndex(row, column)]));
        }
        tiles.removeIf(tile -> tile.pairs() == 0);
        long own = tiles.stream().mapToLong(Planner.Tile::pairs).sum();
        SubBlock stored = block.subBlocks().get(column);
        if (own > 0 && areThin(stored.size(), own)) {
          int[] keepers = keepers(stored, workers, count);
          int worker = planner.assignToFirst(own, keepers, MOST_LOAD * all / count);
          tasks.add(new Planner.TileTask(number, tiles, worker));
          tiles.forEach(tile -> pairs[OwnedPairs.tileIndex(tile.row(), tile.column())] = 0);
        }
      }
    }
    return tasks;
  }

  /** Its holders among the round's workers, and then a few more that are always the same. */
  private static int[] keepers(SubBlock stored, WorkerNumbers workers, int count) {
    IntStream others =
        IntStream.range(0, count)
            .mapToLong(
                worker -> (long) stored.rankAt(workers.idOf(worker)) << Integer.SIZE | worker)
            .sorted()
            .limit(OTHER_KEEPERS)
            .mapToInt(ranked -> (int) ranked);
    return IntStream.concat(
            stored.holders().stream().mapToInt(workers::numberOf).filter(worker -> worker >= 0),
            others)
        .toArray();
  }
}
