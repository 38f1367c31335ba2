package org.evenmatch.match;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.FirstMemberWork;
import org.evenmatch.analysis.Key;
import org.evenmatch.plan.BlockCuts;
import org.evenmatch.plan.Granularity;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** Splits the big blocks of a full job or a preview. */
final class BigBlocks implements BlockSplitter {
  private final FlowContext flow;
  private final AnalysisRound round;
  private final PlanResources resources;
  private final Granularity granularity;
  private final Gathering gathering;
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
        resources.granularity(
            rows.stream().mapToLong(BlockDistributionMatrix.Row::ownedAtMost).sum(), owning);
    List<List<BlockCuts.Stretch>> stretches =
        BlockCuts.tasks(
            rows.stream().filter(this::isGathered).toList(), granularity, resources.threads());
    flow.reserveTiles(
        owning.stream()
            .filter(row -> !isGathered(row))
            .mapToLong(
                row -> BlockCuts.tilesOf(Math.ceilDiv(row.size(), granularity.subBlockSize())))
            .sum());
    gathering = new Gathering(flow, round, resources, granularity, stretches);
    rows.forEach(
        row -> byFirstPart.computeIfAbsent(row.parts()[0], _ -> new ArrayList<>()).add(row));
    firstMembers =
        flow.submit(
            round.name("first-members"),
            FirstMemberWork.Summary.class,
            byFirstPart.values().stream().map(this::firstMemberTask).toList());
  }

  @Override
  public Granularity granularity() {
    return granularity;
  }

  @Override
  public List<SplitBlock> await() {
    Map<Integer, List<StoredBlock.Piece>> pieces = gathering.await();
    List<SplitBlock> blocks = new ArrayList<>();
    for (BlockDistributionMatrix.Row row : round.matrix().rows()) {
      SplitBlock block =
          isGathered(row)
              ? SplitBlock.whole(
                  StoredBlock.assemble(
                      row, Objects.requireNonNull(pieces.get(row.number())), granularity))
              : SplitBlock.whole(StoredBlock.imagine(row, granularity.subBlockSize()));
      CoverageCheck.checkSplit(row, block);
      blocks.add(block);
    }
    TileCounts.complete(flow, round, resources, blocks);
    return blocks;
  }

  @Override
  public Map<Key, String> memberIds() {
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
}
