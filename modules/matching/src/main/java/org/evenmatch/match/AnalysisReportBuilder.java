package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.RecordStatistics;
import org.evenmatch.analysis.ShardCounts;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.plan.Planner;
import org.evenmatch.task.FlowContext;

/** Sums up a job's first pass and plan. */
final class AnalysisReportBuilder {

  private final JobPlan plan;
  private final Snapshot snapshot;

  AnalysisReportBuilder(JobPlan plan, Snapshot snapshot) {
    this.plan = plan;
    this.snapshot = snapshot;
  }

  AnalysisReport build() {
    RecordStatistics all = statistics(plan, ChangeKind.CAME);
    return build(all, plan.pairs(), largest(), KeylessSources.of(snapshot, plan, all.keyless()));
  }

  /** Adds a change round to its parent's findings. */
  AnalysisReport after(
      FlowContext flow, AnalysisReport parent, RecordStatistics before, SnapshotChanges changes) {
    RecordStatistics all = statistics(plan, before);
    boolean cameKeyed = statistics(plan, ChangeKind.CAME).keyless() == 0;
    return build(
        all,
        parent.pairs() + plan.pairs(),
        List.of(),
        KeylessSources.after(flow, parent.keyless(), all, cameKeyed, snapshot, changes));
  }

  /** Those of the snapshot, from those before the plan's changes. */
  static RecordStatistics statistics(JobPlan plan, RecordStatistics before) {
    return before.plus(statistics(plan, ChangeKind.CAME)).minus(statistics(plan, ChangeKind.WENT));
  }

  static RecordStatistics statistics(JobPlan plan, ChangeKind kind) {
    return IntStream.range(0, plan.parts().size())
        .filter(part -> plan.parts().get(part).kind() == kind)
        .mapToObj(part -> plan.round().sent().get(part).summary().records())
        .reduce(RecordStatistics.none(plan.job()), RecordStatistics::plus);
  }

  private AnalysisReport build(
      RecordStatistics records,
      long pairs,
      List<AnalysisReport.Largest> largest,
      AnalysisReport.Keyless keyless) {
    DeliveryCounter planned = DeliveryCounter.planned(plan);
    BlockTotals small =
        BlockTotals.sum(plan.small().sizeClasses(2, SizeClass.COUNT).map(ShardCounts.OfClass::all));
    List<Block> big = plan.blocks().stream().map(SplitBlock::block).toList();
    List<String> names = plan.job().model().fields();
    return new AnalysisReport(
        records.records(),
        small.blocks() + big.stream().filter(block -> block.size() > 1).count(),
        pairs,
        small.pairs() + big.stream().mapToLong(Block::owned).sum(),
        (int) big.stream().filter(block -> block.owned() > 0).count(),
        plan.light().items().size()
            + plan.tiles().stream().mapToInt(tiles -> tiles.tasks().size()).sum(),
        plan.resources().workers().size(),
        plan.small().exchangedBytes() + planned.fetchedBytes(),
        0,
        plan.light().planner().balance(),
        planned.heavyCopies(),
        planned.lowerBound(),
        IntStream.range(0, names.size())
            .mapToObj(
                field ->
                    new AnalysisReport.Field(
                        names.get(field), records.missing()[field], records.notNumbers()[field]))
            .toList(),
        IntStream.range(0, records.keyed().length)
            .mapToObj(rule -> new AnalysisReport.Rule(rule + 1, records.keyed()[rule]))
            .toList(),
        keyless,
        OlderMarc.lacking(plan.job(), snapshot.marcSources()),
        largest,
        records.truncated() == 0 ? null : records.truncated(),
        plan.job().dateFormats().isEmpty() ? null : records.undated());
  }

  private List<AnalysisReport.Largest> largest() {
    List<AnalysisReport.Largest> all = new ArrayList<>();
    Map<Key, String> ids = plan.memberIds().get();
    for (TilePlan tiles : plan.tiles()) {
      Map<Integer, List<Planner.TileTask>> byBlock =
          tiles.tasks().stream()
              .flatMap(List::stream)
              .collect(Collectors.groupingBy(Planner.TileTask::block));
      for (int number = 0; number < tiles.blocks().size(); number++) {
        SplitBlock block = tiles.blocks().get(number);
        List<Planner.TileTask> own = byBlock.getOrDefault(number, List.of());
        all.add(
            new AnalysisReport.Largest(
                new ShardCounts.Large(block.block(), Objects.requireNonNull(ids.get(block.key()))),
                block.subBlocks().size(),
                own.stream().mapToInt(task -> task.tiles().size()).sum(),
                (int) own.stream().mapToInt(Planner.TileTask::worker).distinct().count()));
      }
    }
    plan.small().largest().forEach(large -> all.add(new AnalysisReport.Largest(large, 1, 1, 1)));
    return all.stream()
        .sorted(Comparator.comparing(AnalysisReport.Largest::counted, ShardCounts.LARGEST_FIRST))
        .limit(ShardCounts.LARGEST_KEPT)
        .toList();
  }
}
