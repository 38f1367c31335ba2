package org.evenmatch.match;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.plan.Planner;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Scores adjacent tiles of one heavy block. A worker's cache keeps prepared sub-blocks between
 * tasks. A small node's cache has room for few, so the task holds some too.
 *
 * @param memory what it asks for, if that is more than a task's share
 */
public record TileWork(SubBlockFiles subBlocks, List<Planner.Tile> tiles, long memory)
    implements Work<MatchSummary> {
  /** The share of a task's memory for the sub-blocks that it will need again. */
  private static final double HELD_SHARE = 0.42;

  /** Renumbers a task's tiles to the few sub-blocks that it needs. */
  static TileWork of(List<Planner.Tile> tiles, List<SubBlock> all) {
    int[] used = usedSubBlocks(tiles);
    return new TileWork(
        SubBlockFiles.of(Arrays.stream(used).mapToObj(all::get).toList()),
        tiles.stream()
            .map(
                tile ->
                    new Planner.Tile(
                        Arrays.binarySearch(used, tile.row()),
                        Arrays.binarySearch(used, tile.column()),
                        tile.pairs(),
                        tile.before(),
                        tile.after()))
            .toList(),
        0);
  }

  TileWork withMemory(long bytes) {
    return new TileWork(subBlocks, tiles, bytes);
  }

  static int[] usedSubBlocks(List<Planner.Tile> tiles) {
    return tiles.stream()
        .flatMapToInt(tile -> IntStream.of(tile.row(), tile.column()))
        .distinct()
        .sorted()
        .toArray();
  }

  @Override
  public MatchSummary run(TaskContext context) {
    long bytes = Math.max(memory, context.memory());
    context.needs(bytes);
    TileScorer tileScorer = TileScorer.into(context.sink(), context, bytes);
    Scorer scorer = tileScorer.scorer();
    // Tiles come column by column, and a result lists the ids of a page's rows only once.
    HeldValues<TileScorer.Side> sides =
        new HeldValues<>(
            tiles.stream()
                .flatMapToInt(tile -> IntStream.of(tile.column(), tile.row()).distinct())
                .toArray(),
            (long) (HELD_SHARE * bytes),
            subBlock -> side(context, scorer, subBlock),
            TileScorer.Side::heapBytes);
    for (Planner.Tile tile : tiles) {
      TileScorer.Side rows = sides.next();
      long scored = tileScorer.between(rows, tile.row() == tile.column() ? rows : sides.next());
      CoverageCheck.requireEqual("pairs of a tile", tile.pairs(), scored);
    }
    return new MatchSummary(tileScorer.result().finish(), BlockTotals.ZERO, 0, new byte[0]);
  }

  private TileScorer.Side side(TaskContext context, Scorer scorer, int subBlock) {
    return context.cached(
        subBlocks.name(subBlock),
        TileScorer.Side.class,
        () -> TileScorer.Side.of(subBlocks.members(subBlock, context).ranked(scorer), scorer),
        TileScorer.Side::heapBytes);
  }
}
