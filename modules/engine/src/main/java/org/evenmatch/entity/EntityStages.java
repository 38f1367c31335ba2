package org.evenmatch.entity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.entity.component.Components;
import org.evenmatch.entity.component.ContractionLevel;
import org.evenmatch.entity.component.ContractionLimits;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.Homes;
import org.evenmatch.entity.component.IdFilter;
import org.evenmatch.entity.component.LevelOutput;
import org.evenmatch.entity.component.ResultShare;
import org.evenmatch.entity.component.ScanPlan;
import org.evenmatch.entity.component.SpreadIds;
import org.evenmatch.entity.component.TileMatches;
import org.evenmatch.entity.patch.FindDirtyRecords;
import org.evenmatch.entity.patch.PatchEntities;
import org.evenmatch.entity.patch.SendDirtyRows;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.entity.split.ComponentSplitter;
import org.evenmatch.entity.stored.EntityRanking;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.LargestEntities;
import org.evenmatch.entity.stored.SaveEntities;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** The stages that lead from matches to stored entities, for all records or for the dirty ones. */
final class EntityStages {
  private static final int PAGE_ROWS = 2048;

  /** If less than one record in so many is dirty, parts are joined up to {@link #JOINED_ROWS}. */
  private static final int SPARSE = 8;

  private static final int JOINED_ROWS = 250_000;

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
    sizes = ContractionLimits.decide(flow, of.snapshot(), ruled);
  }

  Flow.Commit runAll() {
    Homes homes = sizes.homes(records);
    int pages = (int) (records / homes.count() / PAGE_ROWS) + 1;
    Stage<LevelOutput> scan = scan(homes, parts, null, Map.of());
    List<Stage.Accepted<SaveEntities.Counts>> saved =
        flow.submit(
                "save",
                SaveEntities.Counts.class,
                find(homes, parts, records, scan, pages, rows -> rows))
            .await();
    EntitySet set =
        EntitySet.of(
            new SaveEntities.Counts(0, 0, 0, 0)
                .plus(saved.stream().map(Stage.Accepted::summary).toList(), records),
            pages,
            saved.stream().map(task -> task.files().getFirst()).toList(),
            TileMatches.save(flow, scan, homes.level().partitions()));
    return set.with(EntityRanking.rank(flow, set, sizes)).commit(flow.sink());
  }

  /** Redoes the so many dirty records that a stage of {@link FindDirtyRecords} has found. */
  Flow.Commit runSome(IdFilter dirty, long count, Stage<Long> found, EntitySet earlier) {
    // The overrides of clean records go to the homes too.
    Homes homes = sizes.homes(count + of.overrides().stream().flatMap(Decision::ids).count());
    List<SnapshotParts.Placed> read = count < records / SPARSE ? joinedParts() : parts;
    TileMatches tiles = earlier.tiles();
    Stage<LevelOutput> scan =
        scan(homes, read, dirty, tiles == null ? Map.of() : tiles.read(flow.files()));
    List<Task<Long>> senders =
        find(
            homes,
            read,
            count,
            scan,
            earlier.pages(),
            rows -> new SendDirtyRows(rows, earlier.parts().size()));
    return patch(earlier, found, flow.submit("dirty-rows", Long.class, senders))
        .commit(flow.sink());
  }

  private EntitySet patch(EntitySet earlier, Stage<Long> found, Stage<Long> rows) {
    LargestEntities before = Objects.requireNonNull(earlier.largest());
    Map<Integer, List<LargestEntities.Sized>> ranked =
        before.entities().stream()
            .collect(
                Collectors.groupingBy(
                    each -> IdView.partition(IdView.of(each.entityId()).hash(), found.size())));
    List<String> workers = found.await().stream().map(Stage.Accepted::worker).toList();
    List<Task<PatchEntities.Patched>> tasks = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(rows, 0, SendDirtyRows.PARTITIONS_EACH, workers)) {
      int part = tasks.size();
      PatchEntities work =
          new PatchEntities(
              part,
              earlier.pages(),
              earlier.part(part).patch(),
              ranked.getOrDefault(part, List.of()),
              before.last());
      Input kept = found.partitions(part, FindDirtyRecords.IDS, FindDirtyRecords.ROWS + 1);
      tasks.add(Components.task(work, List.of(kept, route.input()), route.worker()));
    }
    List<Stage.Accepted<PatchEntities.Patched>> saved =
        flow.submit("save", PatchEntities.Patched.class, tasks).await();

    Map<Integer, FileRef> patches = new TreeMap<>();
    for (int part = 0; part < saved.size(); part++) {
      for (FileRef patch : saved.get(part).files()) {
        patches.put(part, patch);
      }
    }
    List<SaveEntities.Counts> counts = saved.stream().map(task -> task.summary().counts()).toList();
    EntitySet set = earlier.patched(earlier.counts().plus(counts, records), patches);
    LargestEntities next =
        before.next(saved.stream().flatMap(task -> task.summary().largest().stream()));
    return set.with(next != null ? next : EntityRanking.rank(flow, set, sizes));
  }

  /** Joins each worker's small parts, whose few dirty records would not repay a task. */
  private List<SnapshotParts.Placed> joinedParts() {
    List<SnapshotParts.Placed> joined = new ArrayList<>();
    for (SnapshotParts.Placed next : parts) {
      List<SnapshotPart.Piece> pieces = new ArrayList<>(next.part().pieces());
      if (!joined.isEmpty()
          && joined.getLast().worker().equals(next.worker())
          && joined.getLast().part().rows() + next.part().rows() <= JOINED_ROWS) {
        pieces.addAll(0, joined.removeLast().part().pieces());
      }
      joined.add(new SnapshotParts.Placed(new SnapshotPart(pieces), next.worker()));
    }
    return joined;
  }

  /** Finds the entities of so many records, and plans a task that takes each home's. */
  private <S> List<Task<S>> find(
      Homes homes,
      List<SnapshotParts.Placed> read,
      long count,
      Stage<LevelOutput> scan,
      int pages,
      Function<SaveEntities, Work<S>> take) {
    Components components = new Components(flow, sizes, homes, count, scan);
    List<List<FlowContext.Route>> splits = new ArrayList<>();
    if (ruled) {
      EntityJob.share(flow, of.shared(job));
      splits.addAll(
          new ComponentSplitter(flow, components, read)
              .run(of.manifest(), job, of.minScore(), overrides.byHome(homes)));
    }
    flow.phase("save");
    return components.atHomes(
        resolve -> take.apply(new SaveEntities(resolve, splits.size(), pages)), splits);
  }

  /** One stage sends both the stars and the records to the homes, so they share one exchange. */
  private Stage<LevelOutput> scan(
      Homes homes,
      List<SnapshotParts.Placed> read,
      @Nullable IdFilter only,
      Map<String, FileRange> lists) {
    LinkedSources prefixes =
        ruled ? LinkedSources.reachedWithoutSource(of.snapshot()) : LinkedSources.NONE;
    Map<Segment, Integer> sources = ruled ? sources(prefixes) : Map.of();
    ScanPlan plan = new ScanPlan();
    for (int part = 0; part < read.size(); part++) {
      SnapshotParts.Placed placed = read.get(part);
      int[] ofPieces =
          placed.part().pieces().stream()
              .mapToInt(piece -> sources.getOrDefault(piece.segment(), RecordView.NO_SOURCE))
              .toArray();
      plan.add(
          new SpreadIds(placed.part(), part, ruled ? ofPieces : null, prefixes), placed.worker());
    }
    ResultShare.plan(flow, "entity-scans", of.manifest(), of.minScore()).forEach(plan::add);
    ContractionLevel level = homes.level();
    List<Task<LevelOutput>> tasks =
        new ArrayList<>(plan.tasks(of.shared(job), level, sizes, only, lists));
    tasks.addAll(overrides.links(flow, level));
    return flow.submit("scan", LevelOutput.class, tasks);
  }

  /** Numbers the sources from 1, for the segments that have one. */
  private Map<Segment, Integer> sources(LinkedSources first) {
    Map<String, Integer> numbers = new HashMap<>();
    first.names().forEach(name -> numbers.put(name, numbers.size() + 1));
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
