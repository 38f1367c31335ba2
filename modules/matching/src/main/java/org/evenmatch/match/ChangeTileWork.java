package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.plan.Planner;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Scores tiles of a change round. They are thin, so a task takes those of several blocks. */
public record ChangeTileWork(List<Patch> patches) implements Work<MatchSummary> {
  /**
   * Some tiles of one block.
   *
   * @param mix of the sub-blocks that they use
   * @param sizes the members of each of those
   */
  public record Patch(TileWork tiles, Mix mix, int[] sizes) {}

  static ChangeTileWork of(List<Planner.TileTask> tasks, List<SplitBlock> blocks) {
    List<Patch> patches = new ArrayList<>();
    Map<Integer, List<Planner.Tile>> byBlock = new LinkedHashMap<>();
    tasks.forEach(
        task -> byBlock.computeIfAbsent(task.block(), _ -> new ArrayList<>()).addAll(task.tiles()));
    byBlock.forEach(
        (number, tiles) -> {
          SplitBlock block = blocks.get(number);
          int[] used = TileWork.usedSubBlocks(tiles);
          patches.add(
              new Patch(
                  TileWork.of(tiles, block.subBlocks()),
                  block.mix().among(used),
                  Arrays.stream(used).map(at -> block.subBlocks().get(at).size()).toArray()));
        });
    return new ChangeTileWork(patches);
  }

  @Override
  public MatchSummary run(TaskContext context) {
    ChangeScorer scorer = new ChangeScorer(context, TileScorer.into(context.sink(), context));
    for (Patch patch : patches) {
      Map<Integer, List<Planner.Tile>> byColumn =
          patch.tiles.tiles().stream()
              .collect(
                  Collectors.groupingBy(Planner.Tile::column, TreeMap::new, Collectors.toList()));
      byColumn.forEach(
          (column, tiles) ->
              CoverageCheck.requireEqual(
                  "pairs of a column of tiles",
                  tiles.stream().mapToLong(Planner.Tile::pairs).sum(),
                  isThin(patch, column, tiles)
                      ? scoreKept(context, scorer, patch, column, tiles)
                      : score(context, scorer, patch, column, tiles)));
    }
    return scorer.finish(BlockTotals.ZERO);
  }

  /** Whether an unchanged sub-block would take longer to prepare than its tiles to score. */
  private static boolean isThin(Patch patch, int column, List<Planner.Tile> tiles) {
    return patch.mix.kindOf(column) == ChangeKind.UNCHANGED
        && tiles.stream().noneMatch(Planner.Tile::isStrip)
        && ThinTiles.areThin(
            patch.sizes[column], tiles.stream().mapToLong(Planner.Tile::pairs).sum());
  }

  private static long scoreKept(
      TaskContext context, ChangeScorer scorer, Patch patch, int column, List<Planner.Tile> tiles) {
    SubBlockFiles files = patch.tiles.subBlocks();
    TileScorer.Side columns = scorer.stored(files, column);
    long scored = 0;
    for (Planner.Tile tile : tiles) {
      TileScorer.Side rows =
          context.cached(
              "side " + files.name(tile.row()),
              TileScorer.Side.class,
              () -> scorer.side(files.members(tile.row(), context)),
              TileScorer.Side::heapBytes);
      scored += scorer.tile(patch.mix.kindOf(tile.row()), rows, columns);
    }
    return scored;
  }

  /** Reads a sub-block once for all its tiles, with those that came and with those that went. */
  private static long score(
      TaskContext context, ChangeScorer scorer, Patch patch, int column, List<Planner.Tile> tiles) {
    ChangeScorer.Group columns = group(context, patch, column);
    List<ChangeScorer.Group> rows = new ArrayList<>();
    long bytes = 0;
    long scored = 0;
    for (Planner.Tile tile : tiles) {
      if (tile.row() == column) {
        scored += scorer.within(columns);
        continue;
      }
      if (tile.isStrip()) {
        scored += new TileStrip(group(context, patch, tile.row()), columns).score(scorer, tile);
        continue;
      }
      rows.add(group(context, patch, tile.row()));
      bytes += rows.getLast().members().heapBytes();
      if (bytes > context.memory() / 16) {
        scored += scorer.between(rows, columns);
        rows.clear();
        bytes = 0;
      }
    }
    return scored + scorer.between(rows, columns);
  }

  private static ChangeScorer.Group group(TaskContext context, Patch patch, int subBlock) {
    SubBlockFiles files = patch.tiles.subBlocks();
    Supplier<Members> read = () -> files.members(subBlock, context);
    ChangeKind kind = patch.mix.kindOf(subBlock);
    return new ChangeScorer.Group(
        kind,
        kind == ChangeKind.UNCHANGED
            ? read.get()
            : context.cached(files.name(subBlock), Members.class, read, Members::heapBytes));
  }
}
