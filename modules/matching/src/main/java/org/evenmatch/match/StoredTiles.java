package org.evenmatch.match;

import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.evenmatch.analysis.BigKeys;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.job.JobSpec;
import org.evenmatch.plan.Planner;
import org.evenmatch.plan.Speeds;
import org.evenmatch.task.FlowContext;

/**
 * A small change round's pass over only its changed records, for the blocks that the parent has
 * stored. Their tiles are then scored while the partners of all other blocks are fetched.
 */
final class StoredTiles {
  private StoredTiles() {}

  /**
   * Gives the tiles to the listener.
   *
   * @param main the pass that is under way beside this one
   */
  static TilePlan start(
      FlowContext flow,
      JobSpec job,
      PassInput input,
      Planner planner,
      WorkerNumbers workers,
      JobPlan.Listener listener,
      Supplier<AnalysisRound> main) {
    List<PassInput.Source> changed =
        input.parts().stream().filter(part -> part.kind() != ChangeKind.UNCHANGED).toList();
    ChangeScope scope = Objects.requireNonNull(input.changes()).of(ChangeScope.Blocks.STORED);
    KeyLayout layout =
        new KeyLayout(
            changed.size(), 1, BigKeys.NONE.plus(input.bigKeys()), 0, 0, input.code(), 0, scope);
    AnalysisRound round = AnalysisRound.start(flow, AnalysisRound.OF_STORED, changed, layout).get();
    flow.phase("plan");
    PlanResources resources = input.resources();
    ChangedBlocks splitter = new ChangedBlocks(flow, round, resources, job, input);
    List<SplitBlock> blocks = splitter.await();
    try {
      Objects.requireNonNull(input.breakEven()).check(flow, round, blocks);
    } catch (FullJobNeeded needed) {
      flow.release(main.get().stage());
      throw needed;
    }
    flow.release(round.stage());
    double[] speeds = resources.speeds(flow, round.name("speeds"), input.holders());
    TilePlan tiles =
        TilePlan.of(
            blocks,
            splitter.granularity(),
            Speeds.forCostlyPairs(speeds),
            planner,
            workers,
            LightCosts.of(job.model()),
            true);
    listener.planned(round, resources, tiles, List.of());
    return tiles;
  }
}
