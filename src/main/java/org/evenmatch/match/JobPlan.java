package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.Counts;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.SplitWork;
import org.evenmatch.analysis.Tally;
import org.evenmatch.plan.Granularity;
import org.evenmatch.plan.Planner;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Plans the match pass. It is a pure function of logged counts and decisions, so a new leader makes
 * the same tasks. Unsplit blocks are planned first, to be scored while the others are split.
 */
final class JobPlan {
  private static final double SPLIT_NANOS_A_MEMBER = 3000;
  private static final double STORED_BYTES_A_PAIR = 0.15;
  private static final int STORED_BYTES_A_MEMBER = 6;

  private final Analysis analysis;
  private final Granularity granularity;
  private final WorkerNumbers workers;
  private final Planner planner;
  private final LightPlan light;
  private final int[] splitShards;
  private final Stage<SplitWork.Summary> splitStage;
  private final List<SplitBlock> blocks = new ArrayList<>();
  private List<Planner.TileTask> tiles = List.of();

  /** Starts splitting the heavy blocks, and plans the others. */
  JobPlan(FlowContext flow, Analysis analysis) {
    flow.phase("plan");
    this.analysis = analysis;
    long pairs = analysis.pairs();
    granularity = Granularity.of(pairs, Analysis.threads(analysis.workers()));
    workers = new WorkerNumbers(analysis.workers());
    planner = new Planner(analysis.workers().size(), pairs);
    splitShards =
        IntStream.range(0, analysis.shards().size())
            .filter(
                shard ->
                    counts(shard).between(firstHeavyClass(), SizeClass.COUNT).findAny().isPresent())
            .toArray();
    splitStage =
        flow.submit(
            "split",
            SplitWork.Summary.class,
            Arrays.stream(splitShards).mapToObj(this::splitTask).toList());
    light = LightPlan.of(analysis, firstHeavyClass(), planner, workers);
  }

  /** Waits for the sub-blocks, and assigns their tiles. */
  void planTiles() {
    List<Stage.Accepted<SplitWork.Summary>> split = splitStage.await();
    for (int task = 0; task < split.size(); task++) {
      Stage.Accepted<SplitWork.Summary> accepted = split.get(task);
      int shard = splitShards[task];
      Coverage.requireEqual(
          "heavy blocks of shard " + shard, heavyTally(shard), accepted.summary().tally());
      for (SplitWork.Heavy heavy : accepted.summary().blocks()) {
        blocks.add(
            new SplitBlock(
                heavy, accepted.files(), analysis.shards().get(shard).worker(), accepted.worker()));
      }
    }
    List<Planner.HeavyBlock> toPlan =
        blocks.stream()
            .map(
                block ->
                    new Planner.HeavyBlock(
                        block.subBlocks(),
                        block.heavy().tiles(),
                        block.heavy().cost(),
                        workers.numberOf(block.counter())))
            .toList();
    tiles = planner.assignHeavy(toPlan, granularity);
    Coverage.checkPlan(toPlan, tiles);
  }

  int firstHeavyClass() {
    return granularity.firstHeavyClass();
  }

  Analysis analysis() {
    return analysis;
  }

  LightPlan light() {
    return light;
  }

  List<SplitBlock> blocks() {
    return blocks;
  }

  List<Planner.TileTask> tiles() {
    return tiles;
  }

  List<Task<Scored>> tileTasks() {
    return tiles.stream()
        .map(
            task -> {
              SplitBlock block = blocks.get(task.block());
              return new Task<>(
                  TileWork.of(task.tiles(), block::subBlock),
                  List.of(),
                  workers.idOf(task.worker()),
                  task.pairs(),
                  task.pairs() * block.heavy().cost());
            })
        .toList();
  }

  Findings findings() {
    Deliveries planned = new Deliveries(this, task -> workers.idOf(tiles.get(task).worker()));
    long pairs = analysis.pairs();
    long lightPairs = analysis.blocksBelow(firstHeavyClass()).pairs();
    long heavyPairs = blocks.stream().mapToLong(block -> block.block().owned()).sum();
    long members =
        analysis.classes(0, SizeClass.COUNT).mapToLong(counts -> counts.owning().members()).sum();
    long[] loads = planner.loads();
    double balance =
        pairs == 0 ? 1 : (double) Arrays.stream(loads).max().orElseThrow() * loads.length / pairs;
    return new Findings(
        analysis.records(),
        analysis.blocksBelow(SizeClass.COUNT).blocks(),
        pairs,
        lightPairs + heavyPairs,
        (int) blocks.stream().filter(block -> block.subBlocks() > 0).count(),
        light.tasks().size() + tiles.size(),
        loads.length,
        analysis.exchangedBytes() + planned.bytes(),
        (long) (pairs * STORED_BYTES_A_PAIR) + members * STORED_BYTES_A_MEMBER,
        balance,
        planned.heavyCopies(),
        planned.lowerBound(),
        analysis.fields(),
        analysis.largestBlocks().stream().map(this::describe).toList());
  }

  private Findings.Largest describe(Counts.Large large) {
    for (int number = 0; number < blocks.size(); number++) {
      if (blocks.get(number).block().equals(large.block())) {
        int block = number;
        List<Planner.TileTask> own = tiles.stream().filter(task -> task.block() == block).toList();
        return new Findings.Largest(
            large,
            blocks.get(block).subBlocks(),
            own.stream().mapToInt(task -> task.tiles().size()).sum(),
            (int) own.stream().mapToInt(Planner.TileTask::worker).distinct().count());
      }
    }
    return new Findings.Largest(large, 1, 1, 1);
  }

  private Counts counts(int shard) {
    return analysis.shards().get(shard).summary();
  }

  private Tally heavyTally(int shard) {
    return counts(shard).owning(firstHeavyClass(), SizeClass.COUNT);
  }

  private Task<SplitWork.Summary> splitTask(int shard) {
    return new Task<>(
        new SplitWork(firstHeavyClass(), granularity.maxSubBlockSize()),
        List.of(analysis.stage().partitions(shard, firstHeavyClass(), SizeClass.COUNT)),
        analysis.shards().get(shard).worker(),
        0,
        heavyTally(shard).members() * SPLIT_NANOS_A_MEMBER);
  }
}
