package org.evenmatch.match;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.plan.Planner;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Scores adjacent tiles of one heavy block. A worker fetches and prepares a sub-block once. */
public record TileWork(SubBlockFiles subBlocks, List<Planner.Tile> tiles)
    implements Work<MatchSummary> {
  /** Renumbers a task's tiles to the few sub-blocks that it needs. */
  static TileWork of(List<Planner.Tile> tiles, List<SubBlock> all) {
    int[] used =
        tiles.stream()
            .flatMapToInt(tile -> IntStream.of(tile.row(), tile.column()))
            .distinct()
            .sorted()
            .toArray();
    return new TileWork(
        SubBlockFiles.of(Arrays.stream(used).mapToObj(all::get).toList()),
        tiles.stream()
            .map(
                tile ->
                    new Planner.Tile(
                        Arrays.binarySearch(used, tile.row()),
                        Arrays.binarySearch(used, tile.column()),
                        tile.pairs()))
            .toList());
  }

  @Override
  public MatchSummary run(TaskContext context) {
    ScoreModel model = RunJob.of(context).model();
    Scorer scorer = Scorers.create(model, context.memory());
    ResultWriter result =
        new ResultWriter(
            context.sink(), new Outcomes(model), RunJob.of(context).threshold(), context.memory());
    TileScorer tileScorer = new TileScorer(context, scorer, result);
    for (Planner.Tile tile : tiles) {
      // Tiles come column by column, and a result lists the ids of a page's rows only once.
      TileScorer.Side rows = side(context, scorer, tile.column());
      long scored =
          tile.row() == tile.column()
              ? tileScorer.within(rows)
              : tileScorer.between(rows, side(context, scorer, tile.row()));
      CoverageCheck.requireEqual("pairs of a tile", tile.pairs(), scored);
    }
    return new MatchSummary(result.finish(), BlockTotals.ZERO);
  }

  private TileScorer.Side side(TaskContext context, Scorer scorer, int subBlock) {
    return context.cached(
        subBlocks.name(subBlock),
        TileScorer.Side.class,
        () -> TileScorer.Side.of(subBlocks.members(subBlock, context.files(), scorer), scorer),
        TileScorer.Side::heapBytes);
  }
}
