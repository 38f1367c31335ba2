package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.GatherWork;
import org.evenmatch.plan.BlockCuts;
import org.evenmatch.plan.Granularity;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** A round's stage that sorts and stores the members of big blocks. */
final class Gathering {
  private static final double GATHER_NANOS_PER_MEMBER = 3000;

  private final AnalysisRound round;
  private final PlanResources resources;
  private final Granularity granularity;
  private final List<List<BlockCuts.Stretch>> stretches;
  private final Stage<GatherWork.Summary> gather;

  /** Starts a task for each list of stretches. */
  Gathering(
      FlowContext flow,
      AnalysisRound round,
      PlanResources resources,
      Granularity granularity,
      List<List<BlockCuts.Stretch>> stretches) {
    this.round = round;
    this.resources = resources;
    this.granularity = granularity;
    this.stretches = stretches;
    flow.reserveTiles(BlockCuts.tiles(stretches));
    gather = flow.submit(round.name("gather"), GatherWork.Summary.class, gatherTasks());
  }

  /** Waits for the runs and checks them. Returns the pieces of each row of the matrix. */
  Map<Integer, List<StoredBlock.Piece>> await() {
    Map<Integer, List<StoredBlock.Piece>> pieces = new HashMap<>();
    List<Stage.Accepted<GatherWork.Summary>> accepted = gather.await();
    for (int task = 0; task < accepted.size(); task++) {
      List<GatherWork.Gathered> gathered = accepted.get(task).summary().pieces();
      for (int piece = 0; piece < gathered.size(); piece++) {
        BlockCuts.Stretch stretch = stretches.get(task).get(piece);
        pieces
            .computeIfAbsent(stretch.row().number(), _ -> new ArrayList<>())
            .add(new StoredBlock.Piece(stretch, gathered.get(piece), accepted.get(task)));
      }
    }
    CoverageCheck.checkGathered(round, pieces.values().stream().flatMap(List::stream).toList());
    return pieces;
  }

  /**
   * A task goes to the worker that wrote the middle of its input, unless that one has more to do.
   */
  private List<Task<GatherWork.Summary>> gatherTasks() {
    Map<String, Double> loads = new LinkedHashMap<>();
    Map<String, Integer> threads = new HashMap<>();
    for (FlowContext.Worker worker : resources.workers()) {
      loads.put(worker.id(), 0.0);
      threads.put(worker.id(), worker.threads());
    }
    List<Task<GatherWork.Summary>> tasks = new ArrayList<>();
    for (List<BlockCuts.Stretch> taken : stretches) {
      int first = taken.stream().mapToInt(BlockCuts.Stretch::firstPart).min().orElseThrow();
      int end = taken.stream().mapToInt(BlockCuts.Stretch::endPart).max().orElseThrow();
      // Tasks over the same parts start from different ones, to spread over their workers.
      int middle = first + (int) ((end - first) * ((0.5 + tasks.size() * 0.618) % 1));
      String worker = round.sent().get(middle).worker();
      String idlest = Collections.min(loads.entrySet(), Map.Entry.comparingByValue()).getKey();
      if (!Objects.equals(loads.get(worker), loads.get(idlest))) {
        worker = idlest;
      }
      double cost =
          taken.stream().mapToLong(BlockCuts.Stretch::members).sum() * GATHER_NANOS_PER_MEMBER;
      loads.merge(worker, cost / Objects.requireNonNull(threads.get(worker)), Double::sum);
      List<GatherWork.Piece> pieces = taken.stream().map(this::piece).toList();
      int partition = pieces.getFirst().partition();
      List<Input> inputs = new ArrayList<>();
      inputs.add(
          new Input(round.stage().name(), first, end, partition, pieces.getLast().partition() + 1));
      // A sample of large records would cost about as much as the task's own members.
      taken
          .getFirst()
          .samplePart(granularity)
          .filter(_ -> !round.layout().code().hasLargeRecords())
          .ifPresent(part -> inputs.add(round.stage().partitions(part, partition, partition + 1)));
      GatherWork work = new GatherWork(pieces, granularity.memberBytes(), inputs.size() > 1);
      tasks.add(new Task<>(work, inputs, worker, 0, cost));
    }
    return tasks;
  }

  private GatherWork.Piece piece(BlockCuts.Stretch stretch) {
    BlockDistributionMatrix.Row row = stretch.row();
    return new GatherWork.Piece(
        round.layout().bigPartition(row.number()),
        row.key().low(),
        row.size(),
        stretch.weight(),
        stretch.runs().stream().mapToInt(BlockCuts.Run::slices).toArray(),
        row.sets() != null);
  }
}
