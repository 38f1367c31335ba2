package org.evenmatch.entity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Segment;
import org.evenmatch.dataset.SnapshotParts;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobSpec;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** The stages that lead from matches to stored entities, for all records or for the dirty ones. */
final class EntityStages {
  private static final int PAGE_ROWS = 2048;

  private final FlowContext flow;
  private final EntityFlow of;
  private final JobSpec job;
  private final ActiveOverrides overrides;
  private final boolean ruled;
  private final List<SnapshotParts.Placed> parts;
  private final long records;
  private final ContractionLimits sizes;

  EntityStages(FlowContext flow, EntityFlow of, JobSpec job, ActiveOverrides overrides) {
    this.flow = flow;
    this.of = of;
    this.job = job;
    this.overrides = overrides;
    flow.phase("scan");
    ruled = overrides.parts() || !job.entities().equals(EntityRules.NONE);
    parts = SnapshotParts.plan(flow, of.snapshot(), Set.of());
    records = parts.stream().mapToLong(placed -> placed.part().rows()).sum();
    sizes =
        flow.decide(
            "entity-sizes",
            ContractionLimits.class,
            () -> ContractionLimits.of(of.snapshot(), flow.workers(), ruled));
  }

  Flow.Commit runAll() {
    Homes homes = sizes.homes(records);
    int pages = (int) (records / homes.count() / PAGE_ROWS) + 1;
    Stage<LevelOutput> scan = scan(homes, null, Map.of());
    List<Stage.Accepted<SaveEntities.Counts>> saved =
        run(homes, records, scan, pages, List.of(), rows -> rows);
    List<FileRef> files = saved.stream().map(task -> task.files().getFirst()).toList();
    return EntitySet.of(
            new SaveEntities.Counts(0, 0, 0, 0).plus(saved, records),
            pages,
            files,
            TileMatches.save(flow, scan, homes.level().partitions()))
        .commit(flow.sink());
  }

  /** Redoes the so many dirty records that a stage of {@link FindDirtyRecords} has found. */
  Flow.Commit runSome(IdFilter dirty, long count, Stage<Long> found, EntitySet earlier) {
    List<FlowContext.Route> kept = new ArrayList<>();
    for (Stage.Accepted<Long> task : found.await()) {
      kept.add(
          new FlowContext.Route(
              found.partitions(kept.size(), FindDirtyRecords.IDS, FindDirtyRecords.ROWS + 1),
              task.worker()));
    }
    Homes homes = sizes.homes(count, earlier.parts().size());
    TileMatches tiles = earlier.tiles();
    List<Stage.Accepted<SaveEntities.Counts>> saved =
        run(
            homes,
            count,
            scan(homes, dirty, tiles == null ? Map.of() : tiles.read(flow.files())),
            earlier.pages(),
            List.of(kept),
            rows -> new PatchEntities(rows, earlier.part(rows.resolve().home()).patch()));
    Map<Integer, FileRef> patches = new TreeMap<>();
    for (int part = 0; part < saved.size(); part++) {
      for (FileRef patch : saved.get(part).files()) {
        patches.put(part, patch);
      }
    }
    return earlier.patched(earlier.counts().plus(saved, records), patches).commit(flow.sink());
  }

  /**
   * Finds the entities of so many records, and gives each home's to a task with some more inputs.
   */
  private List<Stage.Accepted<SaveEntities.Counts>> run(
      Homes homes,
      long count,
      Stage<LevelOutput> scan,
      int pages,
      List<List<FlowContext.Route>> more,
      Function<SaveEntities, Work<SaveEntities.Counts>> save) {
    Components components = new Components(flow, sizes, homes, count, scan);
    List<List<FlowContext.Route>> inputs = new ArrayList<>();
    if (ruled) {
      EntityJob.share(flow, of.shared(job));
      inputs.addAll(
          new ComponentSplitter(flow, components, parts)
              .run(of.manifest(), job, of.minScore(), overrides.byHome(homes)));
    }
    int splits = inputs.size();
    inputs.addAll(more);
    flow.phase("save");
    List<Task<SaveEntities.Counts>> tasks =
        components.atHomes(resolve -> save.apply(new SaveEntities(resolve, splits, pages)), inputs);
    return flow.submit("save", SaveEntities.Counts.class, tasks).await();
  }

  /** One stage sends both the stars and the records to the homes, so they share one exchange. */
  private Stage<LevelOutput> scan(
      Homes homes, @Nullable IdFilter only, Map<String, FileRange> lists) {
    Map<Segment, Integer> sources = ruled ? sources() : Map.of();
    ScanPlan plan = new ScanPlan();
    for (int part = 0; part < parts.size(); part++) {
      SnapshotParts.Placed placed = parts.get(part);
      int[] ofPieces =
          placed.part().pieces().stream()
              .mapToInt(piece -> sources.getOrDefault(piece.segment(), RecordView.NO_SOURCE))
              .toArray();
      plan.add(new SpreadIds(placed.part(), part, ruled ? ofPieces : null), placed.worker());
    }
    ResultShare.plan(flow, "entity-scans", of.manifest(), of.minScore()).forEach(plan::add);
    ContractionLevel level = homes.level();
    List<Task<LevelOutput>> tasks =
        new ArrayList<>(plan.tasks(of.shared(job), level, sizes, only, lists));
    tasks.addAll(overrides.links(flow, level));
    return flow.submit("scan", LevelOutput.class, tasks);
  }

  /** Numbers the sources from 1, for the segments that have one. */
  private Map<Segment, Integer> sources() {
    Map<String, Integer> numbers = new HashMap<>();
    Map<Segment, Integer> sources = new HashMap<>();
    for (Batch batch : of.snapshot().batches()) {
      String source = batch.source();
      if (source != null) {
        int number = numbers.computeIfAbsent(source, _ -> numbers.size() + 1);
        batch.segments().forEach(segment -> sources.put(segment, number));
      }
    }
    return sources;
  }
}
