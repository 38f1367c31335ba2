package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Members;
import org.evenmatch.analysis.PreparedMembers;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.analysis.SubBlockReads;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.plan.Planner;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Scores tiles of a change round. They are thin, so a task takes those of several blocks. */
public record ChangeTileWork(List<Patch> patches) implements Work<MatchSummary> {
  private static final int FEW_MEMBERS = 256;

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
    List<Column> columns = patches.stream().flatMap(Column::allOf).toList();
    Scoring scoring =
        new Scoring(
            context,
            new ChangeScorer(context, TileScorer.into(context.sink(), context)),
            new SubBlockReads(context));
    columns.forEach(scoring::plan);
    for (Column column : columns) {
      CoverageCheck.requireEqual(
          "pairs of a column of tiles",
          column.pairs(),
          column.isThin() ? scoring.scoreKept(column) : scoring.score(column));
    }
    return scoring.scorer.finish(BlockTotals.ZERO);
  }

  /** The tiles of a patch that have one sub-block as their column. */
  private record Column(Patch patch, int number, List<Planner.Tile> tiles) {
    static Stream<Column> allOf(Patch patch) {
      return patch.tiles.tiles().stream()
          .collect(Collectors.groupingBy(Planner.Tile::column, TreeMap::new, Collectors.toList()))
          .entrySet()
          .stream()
          .map(own -> new Column(patch, own.getKey(), own.getValue()));
    }

    long pairs() {
      return tiles.stream().mapToLong(Planner.Tile::pairs).sum();
    }

    boolean isUnchanged() {
      return patch.mix.kindOf(number) == ChangeKind.UNCHANGED;
    }

    /** Whether an unchanged sub-block would take longer to prepare than its tiles to score. */
    boolean isThin() {
      return isUnchanged()
          && tiles.stream().noneMatch(Planner.Tile::isStrip)
          && ThinTiles.areThin(patch.sizes[number], pairs());
    }
  }

  private record Scoring(TaskContext context, ChangeScorer scorer, SubBlockReads reads) {
    /** Another task may have cached a changed sub-block, so only small ones are fetched ahead. */
    void plan(Column column) {
      Patch patch = column.patch;
      SubBlockFiles files = patch.tiles.subBlocks();
      if (column.isUnchanged()
          && !(column.isThin() && PreparedMembers.isKept(context, files, column.number))) {
        reads.plan(files, column.number, true);
      }
      IntStream.concat(
              IntStream.of(column.number), column.tiles.stream().mapToInt(Planner.Tile::row))
          .filter(at -> at < patch.mix.changed() && patch.sizes[at] <= FEW_MEMBERS)
          .forEach(at -> reads.plan(files, at, true));
    }

    long scoreKept(Column column) {
      SubBlockFiles files = column.patch.tiles.subBlocks();
      TileScorer.Side columns = scorer.stored(files, column.number, reads);
      long scored = 0;
      for (Planner.Tile tile : column.tiles) {
        TileScorer.Side rows =
            context.cached(
                "side " + files.name(tile.row()),
                TileScorer.Side.class,
                () -> scorer.side(group(column.patch, tile.row()).members()),
                TileScorer.Side::heapBytes);
        scored += scorer.tile(column.patch.mix.kindOf(tile.row()), rows, columns);
      }
      return scored;
    }

    /** Reads a sub-block once for all its tiles, with those that came and with those that went. */
    long score(Column column) {
      ChangeScorer.Group columns = group(column.patch, column.number);
      List<ChangeScorer.Group> rows = new ArrayList<>();
      long bytes = 0;
      long scored = 0;
      for (Planner.Tile tile : column.tiles) {
        if (tile.row() == column.number) {
          scored += scorer.within(columns);
          continue;
        }
        if (tile.isStrip()) {
          scored += new TileStrip(group(column.patch, tile.row()), columns).score(scorer, tile);
          continue;
        }
        rows.add(group(column.patch, tile.row()));
        bytes += rows.getLast().members().heapBytes();
        if (bytes > context.memory() / 16) {
          scored += scorer.between(rows, columns);
          rows.clear();
          bytes = 0;
        }
      }
      return scored + scorer.between(rows, columns);
    }

    private ChangeScorer.Group group(Patch patch, int subBlock) {
      SubBlockFiles files = patch.tiles.subBlocks();
      Supplier<Members> read = () -> files.members(subBlock, context, reads);
      ChangeKind kind = patch.mix.kindOf(subBlock);
      return new ChangeScorer.Group(
          kind,
          kind == ChangeKind.UNCHANGED
              ? read.get()
              : context.cached(files.name(subBlock), Members.class, read, Members::heapBytes));
    }
  }
}
