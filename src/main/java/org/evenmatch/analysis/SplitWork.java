package org.evenmatch.analysis;

import java.util.List;
import org.evenmatch.base.Packed;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Ranks the members of a shard's heavy blocks, and stores them as equal sub-blocks. Stored, they
 * fix the ranks for every retry, and several nodes can serve them.
 *
 * @param firstClass blocks of this size class and above are heavy
 */
public record SplitWork(int firstClass, int maxSubBlockSize) implements Work<SplitWork.Summary> {
  /** The blocks that were split, and their sums as counted again from the sub-blocks. */
  public record Summary(List<Heavy> blocks, Tally tally) implements Packed {}

  /** Some bytes of the task's {@code file}-th file. */
  public record Place(int file, int offset, int length) {
    public Manifest.Range in(List<FileRef> files) {
      return new Manifest.Range(files.get(file), offset, length);
    }
  }

  /**
   * A heavy block. If it owns no pair, it has no sub-blocks.
   *
   * @param cost estimated nanoseconds a pair
   * @param tiles the owned pairs of each tile, at {@link OwnedPairs#tileIndex}
   * @param ranksOffset where its members' id hashes start in the task's last file
   */
  public record Heavy(
      Block block,
      double cost,
      int subBlockSize,
      List<Place> subBlocks,
      long[] tiles,
      int ranksOffset) {}

  @Override
  public Summary run(TaskContext context) {
    ScoreModel model = RunJob.of(context).model();
    BlockSplitter splitter =
        new BlockSplitter(context, model, maxSubBlockSize, Giants.measure(context, model));
    BlockReader.read(context, firstClass, SizeClass.COUNT, splitter);
    return splitter.finish();
  }
}
