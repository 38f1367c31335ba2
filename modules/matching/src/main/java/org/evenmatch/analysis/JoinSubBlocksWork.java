package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * For each of some big blocks, copies small sub-blocks into one, without the members that are gone.
 * It saves one file, or none if no member is left.
 */
public record JoinSubBlocksWork(List<SubBlockFiles> blocks)
    implements Work<JoinSubBlocksWork.Summary> {
  /** For each block, its new slice, which the ranks of its members follow. */
  public record Summary(List<GatherWork.Slice> slices) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    SubBlockReads reads = new SubBlockReads(context);
    blocks.forEach(block -> block.planAll(reads, true));
    ByteWriter file = new ByteWriter();
    List<GatherWork.Slice> slices = new ArrayList<>();
    for (SubBlockFiles block : blocks) {
      context.progress(0);
      List<Members> lists = new ArrayList<>();
      for (int subBlock = 0; subBlock < block.slices().size(); subBlock++) {
        lists.add(
            block
                .stored(subBlock, reads, true)
                .without(BitSet.valueOf(block.gone().get(subBlock))));
        context.needs(file.size() + 3 * lists.stream().mapToLong(Members::heapBytes).sum());
      }
      Members all = Members.concatenate(lists);
      slices.add(RunWriter.writeSlice(all, 0, file, true));
      RunWriter.writeRanks(all, file);
    }
    if (file.size() > 0) {
      context.spreadingSink().save(file);
    }
    return new Summary(slices);
  }
}
