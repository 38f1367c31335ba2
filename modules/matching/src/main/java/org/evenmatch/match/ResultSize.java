package org.evenmatch.match;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.GroupLimits;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** Estimates one copy of a job's result, from the samples of its preview. */
final class ResultSize {
  /** In an unsplit block, a pair takes about this share of a member's bytes. */
  private static final double PAIR_TO_MEMBER = 0.05;

  /** For when no sample has a pair. */
  private static final double BYTES_PER_MEMBER = 6;

  private static final double BYTES_PER_PAIR = 0.15;

  /**
   * Larger blocks compress better, as like records lie closer, up to the size of a group of runs.
   */
  private static final double MOST_SORTED = 1 << 18;

  /** A tile lists the ids of one side, and shares the other's with its neighbours. */
  private static final double SIDES_PER_TILE = 1.2;

  private static final double STEEPEST = -0.5;

  private static final int LEAST_PARTS = 16;

  private final List<BlockDistributionMatrix.Row> sampled;
  private final Stage<SizeSampleWork.Summary> stage;

  /** Starts scoring the samples that the round has drawn. */
  ResultSize(FlowContext flow, AnalysisRound round, PlanResources resources) {
    KeyLayout layout = round.layout();
    sampled =
        round.matrix().rows().stream()
            .filter(row -> layout.isSampled(row.number()) && row.ownedAtMost() > 0)
            .toList();
    List<Task<SizeSampleWork.Summary>> tasks = new ArrayList<>();
    for (BlockDistributionMatrix.Row row : sampled) {
      tasks.add(task(round, resources, row.number(), spreadOver(round, row)));
    }
    int small = layout.samplePartition(-1);
    Input all = new Input(round.stage().name(), 0, layout.parts(), small, small + 1);
    tasks.add(task(round, resources, -1, List.of(all)));
    stage = flow.submit(round.name("size-sample"), SizeSampleWork.Summary.class, tasks);
  }

  /** The bytes of the unsplit blocks, which have these sums. */
  double ofSmall(BlockTotals owning) {
    SizeSampleWork.Size sample = stage.await().getLast().summary().all();
    double perMember =
        sample.pairs() == 0
            ? BYTES_PER_MEMBER
            : sample.bytes() / (sample.members() + sample.pairs() * PAIR_TO_MEMBER);
    return perMember * (owning.members() + owning.owned() * PAIR_TO_MEMBER);
  }

  /** The bytes of the round's split blocks. Those without a sample count like the sampled ones. */
  double ofBig(List<SplitBlock> blocks) {
    Map<Key, SizeSampleWork.Summary> samples = new HashMap<>();
    List<Stage.Accepted<SizeSampleWork.Summary>> accepted = stage.await();
    for (int task = 0; task < sampled.size(); task++) {
      samples.put(sampled.get(task).key(), accepted.get(task).summary());
    }
    double bytes = 0;
    double measured = 0;
    double pairs = 0;
    for (SplitBlock block : blocks) {
      long owned = block.block().owned();
      pairs += owned;
      SizeSampleWork.Summary sample = samples.get(block.key());
      if (sample != null && sample.all().pairs() > 0) {
        measured += owned;
        bytes +=
            sample.idBytes() * SIDES_PER_TILE * owned / block.size() * block.subBlocks().size();
        bytes += owned * pageBytesAPair(sample, block.size());
      }
    }
    return pairs * (measured == 0 ? BYTES_PER_PAIR : bytes / measured);
  }

  /** Follows the power law through the sample and its quarter. */
  private static double pageBytesAPair(SizeSampleWork.Summary sample, int size) {
    double all = pageBytesAPair(sample.all(), sample.idBytes());
    double quarter = pageBytesAPair(sample.quarter(), sample.idBytes());
    double exponent = Math.clamp(Math.log(all / quarter) / Math.log(4), STEEPEST, 0);
    return all * Math.pow(Math.min(size, MOST_SORTED) / sample.all().members(), exponent);
  }

  private static double pageBytesAPair(SizeSampleWork.Size size, double idBytes) {
    return Math.max(1, size.bytes() - size.members() * idBytes) / Math.max(1, size.pairs());
  }

  /** The samples of some parts, at even steps through a block, as the input may be sorted. */
  private static List<Input> spreadOver(AnalysisRound round, BlockDistributionMatrix.Row row) {
    int partition = round.layout().samplePartition(row.number());
    double wanted = (double) KeyLayout.SAMPLED_MEMBERS * row.parts().length / row.size();
    double step = row.size() / Math.max(LEAST_PARTS, wanted);
    List<Input> inputs = new ArrayList<>();
    long passed = 0;
    for (int cell = 0; cell < row.parts().length; cell++) {
      long before = Math.round(passed / step);
      passed += row.members()[cell];
      if (Math.round(passed / step) > before) {
        inputs.add(round.stage().partitions(row.parts()[cell], partition, partition + 1));
      }
    }
    return inputs;
  }

  private static Task<SizeSampleWork.Summary> task(
      AnalysisRound round, PlanResources resources, int bigKey, List<Input> inputs) {
    return new Task<>(
        new SizeSampleWork(
            round.name("layout"), bigKey, inputs.size(), GroupLimits.of(resources.taskMemory())),
        inputs,
        resources.workers().get((bigKey + 1) % resources.workers().size()).id(),
        0,
        2e8);
  }
}
