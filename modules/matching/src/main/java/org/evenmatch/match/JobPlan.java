package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.analysis.BigKeys;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.job.JobSpec;
import org.evenmatch.plan.Buckets;
import org.evenmatch.plan.Planner;
import org.evenmatch.plan.Speeds;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Task;

/**
 * The first pass of a job, and the plan of the second. It is a pure function of logged counts and
 * decisions, so a new leader makes the same tasks. Big blocks are planned as soon as the matrix is
 * counted, so that their tiles can be scored while the small blocks travel.
 *
 * @param tiles a plan for each round
 * @param round the last round, whose small blocks count
 * @param memberIds a member of each big block
 */
record JobPlan(
    JobSpec job,
    List<PassInput.Source> parts,
    PlanResources resources,
    List<TilePlan> tiles,
    AnalysisRound round,
    SmallBlocks small,
    LightPlan light,
    Supplier<Map<Key, String>> memberIds) {

  /** An unsplit block may hold one thread for half its share of the job, or for this many pairs. */
  private static final long MOST_UNSPLIT_PAIRS = 30_000_000;

  /** Above this planned balance, blocks with this fraction of a worker's pairs must be split. */
  private static final double WORST_BALANCE = 1.15;

  private static final int UNEVEN_SHARE = 16;

  /** Hears of each round's tiles and early light tasks as soon as they are planned. */
  interface Listener {
    void planned(
        AnalysisRound round,
        PlanResources resources,
        TilePlan tiles,
        List<Task<MatchSummary>> light);

    /** Hears of the last round's early light tasks, if its keys went first. */
    default void early(AnalysisRound round, List<Task<MatchSummary>> light) {}

    /** Hears of the pairs of the round's early light tasks, if it has any. */
    default void counted(AnalysisRound round, long[] pairs) {}
  }

  /** Runs the first pass. */
  static JobPlan run(FlowContext flow, JobSpec job, PassInput input, Listener listener) {
    List<PassInput.Source> parts = input.parts();
    PlanResources resources = input.resources();
    LightCosts costs = LightCosts.of(job.model());
    int buckets = Buckets.count(input.bytes(), resources.threads(), resources.taskMemory());
    List<Key> more = input.bigKeys();
    WorkerNumbers workers = new WorkerNumbers(resources.workers());
    Planner planner = new Planner(resources.workers().size());
    List<TilePlan> tiles = new ArrayList<>();
    List<BlockSplitter> bigs = new ArrayList<>();
    ChangeScope changes = input.changes();
    boolean storedFirst = changes != null && changes.blocks() == ChangeScope.Blocks.OTHERS;
    for (BigKeys big = BigKeys.NONE; ; ) {
      KeyLayout layout =
          new KeyLayout(
              parts.size(),
              buckets,
              big.plus(more),
              big.size(),
              input.sampleRate(),
              input.code(),
              input.tables() == null ? 0 : input.tables().shards(),
              input.changes());
      Supplier<AnalysisRound> keys = AnalysisRound.start(flow, bigs.size() + 1, parts, layout);
      if (storedFirst && tiles.isEmpty()) {
        tiles.add(StoredTiles.start(flow, job, input, planner, workers, listener, keys));
      }
      AnalysisRound round = keys.get();
      big = round.layout().big();
      if (tiles.isEmpty()) {
        flow.phase("plan");
      }
      bigs.add(
          input.isOfChanges()
              ? new ChangedBlocks(flow, round, resources, job, input)
              : new BigBlocks(flow, round, resources));
      double[] speeds = resources.speeds(flow, round.name("speeds"), input.holders());
      // Behind the exchange, gathering would take as long as all of it.
      List<SplitBlock> blocks = bigs.getLast().await();
      if (tiles.isEmpty() && input.breakEven() != null) {
        input.breakEven().check(flow, round, blocks);
      }
      long tilePairs = planner.pairs() + blocks.stream().mapToLong(it -> it.block().owned()).sum();
      SmallBlocks small = new SmallBlocks(flow, round, resources, speeds, costs, tilePairs);
      if (input.tables() != null) {
        input.tables().start(round);
      }
      double[] weights = Speeds.forCostlyPairs(speeds);
      tiles.add(
          TilePlan.of(
              blocks,
              bigs.getLast().granularity(),
              weights,
              planner,
              workers,
              costs,
              input.isOfChanges()));
      EarlyLightPlan early;
      if (layout.keysFirst()) {
        listener.planned(round, resources, tiles.getLast(), List.of());
        small.awaitCount();
        early = EarlyLightPlan.ofCounted(small, planner.pairs(), resources.workers().size());
        small.sendLateEntries(early.endClass());
      } else {
        early =
            EarlyLightPlan.of(
                planner.pairs(),
                round.smallEntries(),
                resources.threads(),
                small.balance(resources.workers().size()));
        listener.planned(round, resources, tiles.getLast(), early.tasks(small));
        small.awaitCount();
        listener.counted(round, early.pairs(small));
        small.sendLateEntries(0);
      }
      small.awaitLateEntries();
      long pairs = planner.pairs() + small.owning(0, SizeClass.COUNT).owned();
      LightPlan light = LightPlan.of(small, early, pairs / resources.threads(), planner, workers);
      more = missed(small, light.planner(), resources);
      if (more.isEmpty()) {
        if (layout.keysFirst()) {
          listener.early(round, early.countedTasks(small));
        }
        return new JobPlan(
            job, parts, resources, tiles, round, small, light, () -> memberIds(bigs));
      }
      small.release();
    }
  }

  /** All pairs, as they were counted. */
  long pairs() {
    return small.owning(0, SizeClass.COUNT).owned()
        + blocks().stream().mapToLong(block -> block.block().owned()).sum();
  }

  List<SplitBlock> blocks() {
    return tiles.stream().flatMap(plan -> plan.blocks().stream()).toList();
  }

  WorkerNumbers workers() {
    return tiles.getFirst().workers();
  }

  /** The keys of the blocks that the sample missed, and that cannot stay whole. */
  private static List<Key> missed(SmallBlocks small, Planner planner, PlanResources resources) {
    long limit = Math.max(MOST_UNSPLIT_PAIRS, planner.pairs() / resources.threads() / 2);
    long most =
        planner.balance() > WORST_BALANCE && !planner.isBestPossible() && small.tooLarge().isEmpty()
            ? Math.clamp(planner.pairs() / resources.workers().size() / UNEVEN_SHARE, 1, limit)
            : limit;
    return Stream.concat(
            small.tooLarge().stream(),
            small.notable().stream()
                .filter(block -> LightWork.standsAlone(block, most))
                .sorted(Comparator.comparingInt(block -> -block.size()))
                .map(Block::key))
        .toList();
  }

  private static Map<Key, String> memberIds(List<BlockSplitter> bigs) {
    Map<Key, String> ids = new HashMap<>();
    bigs.forEach(big -> ids.putAll(big.memberIds()));
    return ids;
  }
}
