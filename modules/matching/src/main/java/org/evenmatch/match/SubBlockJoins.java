package org.evenmatch.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.analysis.GatherWork;
import org.evenmatch.analysis.JoinSubBlocksWork;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.plan.Bundles;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Keeps the sub-blocks that rounds add to stored blocks from piling up. A block's newest ones stand
 * first, and one is due once the newer ones together are as large. Short files are joined for all
 * blocks at once, since each stays for as long as any of its sub-blocks does.
 */
final class SubBlockJoins {
  /** A stage runs once a block has so many due sub-blocks, and takes all that have a few. */
  private static final int DUE_TO_START = 8;

  private static final int DUE_TO_JOIN = 3;
  private static final int SHORT_BYTES = 64 << 10;
  private static final int MOST_SHORT_FILES = 24;
  private static final int MOST_MEMBERS = 4096;
  private static final int MOST_BYTES = 1 << 20;
  private static final double NANOS_PER_BYTE = 40;
  private static final double NANOS_PER_SUB_BLOCK = 100_000;

  /** A block's first so many sub-blocks. */
  private record Join(StoredBlock block, int count) {
    List<SubBlock> subBlocks() {
      return block.subBlocks().subList(0, count);
    }

    long bytes() {
      return subBlocks().stream().mapToLong(SubBlock::bytes).sum();
    }
  }

  private SubBlockJoins() {}

  /** Starts to join, and gives the blocks that change. Mostly there are none, and no stage runs. */
  static Supplier<List<StoredBlock>> start(FlowContext flow, List<StoredBlock> blocks) {
    long shortFiles =
        blocks.stream()
            .flatMap(block -> due(block, true).subBlocks().stream())
            .filter(SubBlockJoins::isInShortFile)
            .map(subBlock -> subBlock.slices().getFirst().file().name())
            .distinct()
            .count();
    boolean ofFiles = shortFiles > MOST_SHORT_FILES;
    List<Join> joins =
        blocks.stream()
            .map(block -> due(block, ofFiles))
            .filter(
                join ->
                    join.count >= DUE_TO_JOIN
                        || (ofFiles
                            && join.subBlocks().stream().anyMatch(SubBlockJoins::isInShortFile)))
            .toList();
    return ofFiles || joins.stream().anyMatch(join -> join.count >= DUE_TO_START)
        ? join(flow, joins)
        : List::of;
  }

  /** A run's sub-blocks stay together, so that the ranks of the others still hold. */
  private static Join due(StoredBlock block, boolean withShortFiles) {
    BitSet inRun = new BitSet();
    block
        .runs()
        .forEach(
            run -> inRun.set(run.firstSubBlock() + 1, run.firstSubBlock() + run.slices().length));
    int count = 0;
    long members = 0;
    long bytes = 0;
    for (int first = 0, end; first < block.subBlocks().size(); first = end) {
      end = inRun.nextClearBit(first + 1);
      List<SubBlock> group = block.subBlocks().subList(first, end);
      long size = group.stream().mapToLong(SubBlock::size).sum();
      bytes += group.stream().mapToLong(SubBlock::bytes).sum();
      if (members + size > MOST_MEMBERS || bytes > MOST_BYTES) {
        break;
      }
      if (size <= members
          || (first == 0 && end > 1)
          || (withShortFiles && isInShortFile(group.getFirst()))) {
        count = end;
      }
      members += size;
    }
    return new Join(block, count);
  }

  private static boolean isInShortFile(SubBlock subBlock) {
    return !subBlock.slices().isEmpty() && subBlock.slices().getFirst().file().size() < SHORT_BYTES;
  }

  private static Supplier<List<StoredBlock>> join(FlowContext flow, List<Join> joins) {
    List<List<Join>> bundles = Bundles.of(joins, Join::bytes, MOST_BYTES);
    List<FlowContext.Worker> workers = flow.workers();
    List<Task<JoinSubBlocksWork.Summary>> tasks = new ArrayList<>();
    for (List<Join> bundle : bundles) {
      List<SubBlockFiles> files = new ArrayList<>();
      double cost = 0;
      for (Join join : bundle) {
        files.add(SubBlockFiles.of(join.subBlocks().stream().filter(s -> s.size() > 0).toList()));
        cost += NANOS_PER_BYTE * join.bytes() + NANOS_PER_SUB_BLOCK * join.count;
      }
      String worker = workers.get(tasks.size() % workers.size()).id();
      tasks.add(new Task<>(new JoinSubBlocksWork(files), List.of(), worker, 0, cost));
    }
    Stage<JoinSubBlocksWork.Summary> stage =
        flow.submit("join-sub-blocks", JoinSubBlocksWork.Summary.class, tasks);
    return () -> joined(bundles, stage);
  }

  private static List<StoredBlock> joined(
      List<List<Join>> bundles, Stage<JoinSubBlocksWork.Summary> stage) {
    Iterator<Stage.Accepted<JoinSubBlocksWork.Summary>> done = stage.await().iterator();
    List<StoredBlock> joined = new ArrayList<>();
    for (List<Join> bundle : bundles) {
      Stage.Accepted<JoinSubBlocksWork.Summary> task = done.next();
      Iterator<GatherWork.Slice> slices = task.summary().slices().iterator();
      bundle.forEach(join -> joined.add(replace(join, slices.next(), task)));
    }
    return joined;
  }

  private static StoredBlock replace(Join join, GatherWork.Slice slice, Stage.Accepted<?> task) {
    StoredBlock old = join.block;
    List<SubBlock> subBlocks = new ArrayList<>();
    List<Manifest.Run> runs = new ArrayList<>();
    if (slice.members() > 0) {
      FileRef file = task.files().getFirst();
      List<SubBlock.Slice> only = List.of(new SubBlock.Slice(slice, file, task.worker()));
      subBlocks.add(SubBlock.of(slice.members(), slice.sets(), only));
      int ranks = slice.offset() + slice.headBytes() + slice.fieldBytes();
      runs.add(
          new Manifest.Run(
              new FileRange(file, ranks, slice.members() * Integer.BYTES),
              0,
              new int[] {slice.members()}));
    }
    int shift = subBlocks.size() - join.count;
    subBlocks.addAll(old.subBlocks().subList(join.count, old.subBlocks().size()));
    old.runs().stream()
        .filter(run -> run.firstSubBlock() >= join.count)
        .forEach(run -> runs.add(run.movedBy(shift)));
    StoredBlock block = new StoredBlock(old.key(), old.size(), subBlocks, old.cost(), runs);
    CoverageCheck.requireEqual("all members in joined sub-blocks", true, block.holdsAll());
    return block;
  }
}
