package org.evenmatch.match;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.RecordStatistics;
import org.evenmatch.analysis.ShardCounts;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.plan.Planner;

/** Sums up a job's first pass and plan. */
final class AnalysisReportBuilder {
  private static final int SOURCES_NAMED = 20;

  private final JobPlan plan;
  private final Snapshot snapshot;

  AnalysisReportBuilder(JobPlan plan, Snapshot snapshot) {
    this.plan = plan;
    this.snapshot = snapshot;
  }

  AnalysisReport build() {
    return build(statistics(ChangeKind.CAME), plan.pairs(), largest());
  }

  /** Adds a change round to its parent's findings. */
  AnalysisReport after(AnalysisReport parent) {
    return build(
        parent.statistics().plus(statistics(ChangeKind.CAME)).minus(statistics(ChangeKind.WENT)),
        parent.pairs() + plan.pairs(),
        List.of());
  }

  private RecordStatistics statistics(ChangeKind kind) {
    return IntStream.range(0, plan.parts().size())
        .filter(part -> plan.parts().get(part).kind() == kind)
        .mapToObj(part -> plan.round().sent().get(part).summary().records())
        .reduce(RecordStatistics.none(plan.job()), RecordStatistics::plus);
  }

  private AnalysisReport build(
      RecordStatistics records, long pairs, List<AnalysisReport.Largest> largest) {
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
        sourcesWithoutKeys(),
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

  private AnalysisReport.Keyless sourcesWithoutKeys() {
    Map<String, String> names = new HashMap<>();
    for (int number = 0; number < snapshot.batches().size(); number++) {
      Batch batch = snapshot.batches().get(number);
      String name =
          batch.source() != null
              ? "source '" + batch.source() + "'"
              : "batch " + (number + 1) + " of " + snapshot.batches().size();
      batch.segments().forEach(segment -> names.put(RowReader.nameOf(segment), name));
    }
    Set<String> keyless = new HashSet<>();
    Set<String> keyed = new HashSet<>();
    for (int part = 0; part < plan.parts().size(); part++) {
      // A change round reads its changed records from copies too.
      if (plan.round().layout().filter() != null
          && plan.parts().get(part).kind() != ChangeKind.UNCHANGED) {
        continue;
      }
      BitSet pieces = BitSet.valueOf(plan.round().sent().get(part).summary().keyedPieces());
      List<SnapshotPart.Piece> all = plan.parts().get(part).part().pieces();
      for (int piece = 0; piece < all.size(); piece++) {
        (pieces.get(piece) ? keyed : keyless)
            .add(Objects.requireNonNull(names.get(RowReader.nameOf(all.get(piece).segment()))));
      }
    }
    keyless.removeAll(keyed);
    return new AnalysisReport.Keyless(
        keyless.size(), keyless.stream().sorted().limit(SOURCES_NAMED).toList());
  }
}
