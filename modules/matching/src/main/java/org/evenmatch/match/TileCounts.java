package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.analysis.TileCountWork;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** A round's stage that counts the tiles of blocks whose earlier keys are too varied. */
final class TileCounts {
  private static final double COUNT_NANOS_PER_PAIR = 0.02;

  /** A task that counts tiles takes a patch with sides of about this many members. */
  private static final int PATCH_MEMBERS = 1 << 16;

  private TileCounts() {}

  /** Fills in the tiles of those blocks that are not counted yet. */
  static void complete(
      FlowContext flow, AnalysisRound round, PlanResources resources, List<SplitBlock> all) {
    List<SplitBlock> blocks = all.stream().filter(block -> !block.hasSets()).toList();
    if (blocks.isEmpty()) {
      return;
    }
    List<Task<TileCountWork.Summary>> tasks = new ArrayList<>();
    List<SplitBlock> blockOfTask = new ArrayList<>();
    for (SplitBlock block : blocks) {
      int count = block.subBlocks().size();
      int side = (int) Math.ceilDiv((long) PATCH_MEMBERS * count, block.size());
      for (int column = 0; column < count; column += side) {
        for (int row = 0; row <= column && row < block.mix().changed(); row += side) {
          double members = Math.min(PATCH_MEMBERS, block.size());
          String worker = resources.workers().get(tasks.size() % resources.workers().size()).id();
          tasks.add(
              new Task<>(
                  new TileCountWork(
                      patch(block, row, Math.min(side, block.mix().changed() - row)),
                      row,
                      patch(block, column, side),
                      column,
                      block.mix()),
                  List.of(),
                  worker,
                  0,
                  members * members * COUNT_NANOS_PER_PAIR));
          blockOfTask.add(block);
        }
      }
    }
    List<Stage.Accepted<TileCountWork.Summary>> counted =
        flow.submit(round.name("count-tiles"), TileCountWork.Summary.class, tasks).await();
    for (int task = 0; task < counted.size(); task++) {
      long[] tiles = counted.get(task).summary().tiles();
      for (int at = 0; at < tiles.length; at += 2) {
        blockOfTask.get(task).tiles()[(int) tiles[at]] = tiles[at + 1];
      }
    }
  }

  private static SubBlockFiles patch(SplitBlock block, int first, int side) {
    List<SubBlock> all = block.subBlocks();
    return SubBlockFiles.of(all.subList(first, Math.min(all.size(), first + side)));
  }
}
