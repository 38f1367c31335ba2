package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.FirstMemberWork;
import org.evenmatch.analysis.GatherWork;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.SubBlockFiles;
import org.evenmatch.analysis.TileCountWork;
import org.evenmatch.plan.BlockCuts;
import org.evenmatch.plan.Granularity;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** A round's stages for its big blocks, from the matrix to counted tiles. */
final class BigBlocks {
  private static final double GATHER_NANOS_PER_MEMBER = 3000;
  private static final double COUNT_NANOS_PER_PAIR = 0.02;

  /** A task that counts tiles takes a patch with sides of about this many members. */
  private static final int PATCH_MEMBERS = 1 << 16;

  private final FlowContext flow;
  private final AnalysisRound round;
  private final PlanResources resources;
  private final Granularity granularity;
  private final List<List<BlockCuts.Stretch>> stretches;
  private final Stage<GatherWork.Summary> gather;
  private final SortedMap<Integer, List<BlockDistributionMatrix.Row>> byFirstPart = new TreeMap<>();
  private final Stage<FirstMemberWork.Summary> firstMembers;

  /**
   * Starts gathering. A preview gathers only keys, and only where the matrix cannot count pairs.
   */
  BigBlocks(FlowContext flow, AnalysisRound round, PlanResources resources) {
    this.flow = flow;
    this.round = round;
    this.resources = resources;
    List<BlockDistributionMatrix.Row> rows = round.matrix().rows();
    List<BlockDistributionMatrix.Row> owning =
        rows.stream().filter(row -> row.ownedAtMost() > 0).toList();
    granularity =
        Granularity.of(
                rows.stream().mapToLong(BlockDistributionMatrix.Row::ownedAtMost).sum(),
                owning.stream().mapToInt(BlockDistributionMatrix.Row::size).toArray(),
                resources.workers().size(),
                resources.threads(),
                resources.taskMemory())
            .forWeights(
                owning.stream().mapToLong(BlockDistributionMatrix.Row::weight).toArray(),
                resources.taskMemory());
    stretches =
        BlockCuts.tasks(
            rows.stream().filter(this::isGathered).toList(), granularity, resources.threads());
    BlockCuts.requirePlannable(stretches, Runtime.getRuntime().maxMemory());
    gather = flow.submit(round.name("gather"), GatherWork.Summary.class, gatherTasks());
    rows.forEach(
        row -> byFirstPart.computeIfAbsent(row.parts()[0], _ -> new ArrayList<>()).add(row));
    firstMembers =
        flow.submit(
            round.name("first-members"),
            FirstMemberWork.Summary.class,
            byFirstPart.values().stream().map(this::firstMemberTask).toList());
  }

  Granularity granularity() {
    return granularity;
  }

  /** Waits for the runs, checks them against the matrix, and counts the pairs of every tile. */
  List<SplitBlock> await() {
    Map<Integer, List<SplitBlock.Piece>> pieces = new HashMap<>();
    List<Stage.Accepted<GatherWork.Summary>> accepted = gather.await();
    for (int task = 0; task < accepted.size(); task++) {
      List<GatherWork.Gathered> gathered = accepted.get(task).summary().pieces();
      for (int piece = 0; piece < gathered.size(); piece++) {
        BlockCuts.Stretch stretch = stretches.get(task).get(piece);
        pieces
            .computeIfAbsent(stretch.row().number(), _ -> new ArrayList<>())
            .add(new SplitBlock.Piece(stretch, gathered.get(piece), accepted.get(task)));
      }
    }
    CoverageCheck.checkGathered(round, pieces.values().stream().flatMap(List::stream).toList());
    List<SplitBlock> blocks = new ArrayList<>();
    for (BlockDistributionMatrix.Row row : round.matrix().rows()) {
      blocks.add(
          isGathered(row)
              ? SplitBlock.assemble(row, Objects.requireNonNull(pieces.get(row.number())))
              : SplitBlock.imagine(row, granularity.subBlockSize()));
    }
    countTiles(blocks.stream().filter(block -> block.row().sets() == null).toList());
    blocks.forEach(CoverageCheck::checkSplit);
    return blocks;
  }

  /** The id of a member of each block. */
  Map<Key, String> memberIds() {
    Map<Key, String> ids = new HashMap<>();
    Iterator<Stage.Accepted<FirstMemberWork.Summary>> tasks = firstMembers.await().iterator();
    for (List<BlockDistributionMatrix.Row> rows : byFirstPart.values()) {
      Iterator<String> found = tasks.next().summary().ids().iterator();
      rows.forEach(row -> ids.put(row.key(), found.next()));
    }
    return ids;
  }

  private boolean isGathered(BlockDistributionMatrix.Row row) {
    return round.layout().withFields() || row.sets() == null;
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
      taken
          .getFirst()
          .samplePart(granularity)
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

  private Task<FirstMemberWork.Summary> firstMemberTask(List<BlockDistributionMatrix.Row> rows) {
    int part = rows.getFirst().parts()[0];
    int[] partitions =
        rows.stream().mapToInt(row -> round.layout().bigPartition(row.number())).toArray();
    return new Task<>(
        new FirstMemberWork(partitions),
        List.of(
            round.stage().partitions(part, partitions[0], partitions[partitions.length - 1] + 1)),
        round.sent().get(part).worker(),
        0,
        0);
  }

  private void countTiles(List<SplitBlock> blocks) {
    if (blocks.isEmpty()) {
      return;
    }
    List<Task<TileCountWork.Summary>> tasks = new ArrayList<>();
    List<SplitBlock> blockOfTask = new ArrayList<>();
    for (SplitBlock block : blocks) {
      int count = block.subBlocks().size();
      int side = (int) Math.ceilDiv((long) PATCH_MEMBERS * count, block.row().size());
      for (int column = 0; column < count; column += side) {
        for (int row = 0; row <= column; row += side) {
          double members = Math.min(PATCH_MEMBERS, block.row().size());
          String worker = resources.workers().get(tasks.size() % resources.workers().size()).id();
          tasks.add(
              new Task<>(
                  new TileCountWork(
                      patch(block, row, side), row, patch(block, column, side), column),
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
