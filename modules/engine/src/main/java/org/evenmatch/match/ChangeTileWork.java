package org.evenmatch.match;

import java.util.ArrayList;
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
   */
  public record Patch(TileWork tiles, Mix mix) {}

  static ChangeTileWork of(List<Planner.TileTask> tasks, List<SplitBlock> blocks) {
    List<Patch> patches = new ArrayList<>();
    Map<Integer, List<Planner.Tile>> byBlock = new LinkedHashMap<>();
    tasks.forEach(
        task -> byBlock.computeIfAbsent(task.block(), _ -> new ArrayList<>()).addAll(task.tiles()));
    byBlock.forEach(
        (number, tiles) -> {
          SplitBlock block = blocks.get(number);
          patches.add(
              new Patch(
                  TileWork.of(tiles, block.subBlocks()),
                  block.mix().among(TileWork.usedSubBlocks(tiles))));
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
      byColumn.forEach((column, tiles) -> score(context, scorer, patch, column, tiles));
    }
    return scorer.finish(BlockTotals.ZERO);
  }

  /** Reads a sub-block once for all its tiles, with those that came and with those that went. */
  private static void score(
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
    scored += scorer.between(rows, columns);
    CoverageCheck.requireEqual(
        "pairs of a column of tiles", tiles.stream().mapToLong(Planner.Tile::pairs).sum(), scored);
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
