package org.evenmatch.entity;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.entity.component.Components;
import org.evenmatch.entity.component.ContractionLevel;
import org.evenmatch.entity.component.ContractionLimits;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.EntityResolver;
import org.evenmatch.entity.component.Homes;
import org.evenmatch.entity.component.IdFilter;
import org.evenmatch.entity.component.LevelOutput;
import org.evenmatch.entity.component.ResultShare;
import org.evenmatch.entity.component.ScanPlan;
import org.evenmatch.entity.component.SpreadIds;
import org.evenmatch.entity.join.JoinEntities;
import org.evenmatch.entity.join.LocateDecided;
import org.evenmatch.entity.repair.Budget;
import org.evenmatch.entity.repair.FindDirty;
import org.evenmatch.entity.repair.FindMoves;
import org.evenmatch.entity.repair.SendTouched;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.entity.split.ComponentSplitter;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.EntityUpdate;
import org.evenmatch.entity.stored.SendEntityRows;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * The stages that lead from matches to stored entities, for all records or for the dirty ones.
 *
 * <p>A <i>pass</i> through them may find joins of whole entities that an override forbids. Those
 * act as moves in the next pass, which redoes only their components, until none is forbidden. A
 * chain of them would take a pass for each, so one task then {@link FindMoves foresees} the rest.
 */
final class EntityStages {

  /** If less than one record in so many is dirty, parts are joined up to {@link #JOINED_ROWS}. */
  private static final int SPARSE = 8;

  private static final int JOINED_ROWS = 250_000;

  /** Nearly all runs end before this pass. */
  private static final int FORESEEN_PASS = 3;

  /** One task that needs longer for a pass is no faster than all workers with their stages. */
  private static final double FORESEEN_PASS_NANOS = 2e9;

  private final FlowContext flow;
  private final EntityFlow of;
  private final JobSpec job;
  private final ActiveOverrides overrides;
  private final boolean ruled;
  private final List<SnapshotParts.Placed> parts;
  private final long records;
  private final ContractionLimits sizes;

  /** The share of dirty records past which a full pass is cheaper. */
  private final double mostDirty;

  private final SendEntityRows.Neighbours neighbours;

  /** The entities of a pass, and the numbers of the joins that it had to leave out. */
  private record Pass(EntitySet set, BitSet forbidden) {}

  /** The tasks that send each home's rows, and the same numbers. */
  private record Found(List<Task<Long>> tasks, BitSet forbidden) {}

  EntityStages(
      FlowContext flow, EntityFlow of, JobSpec job, ActiveOverrides overrides, double mostDirty) {
    this.mostDirty = mostDirty;
    this.flow = flow;
    this.of = of;
    this.job = job;
    this.overrides = overrides;
    // A later pass finds its components by the tables.
    neighbours =
        of.forLookUps() || !overrides.joins().isEmpty()
            ? SendEntityRows.Neighbours.LISTED
            : SendEntityRows.Neighbours.NONE;
    flow.phase("scan");
    ruled = overrides.parts() || !job.entities().equals(EntityRules.NONE);
    parts = SnapshotParts.plan(flow, of.snapshot(), Set.of());
    records = parts.stream().mapToLong(placed -> placed.part().rows()).sum();
    sizes = ContractionLimits.decide(flow, of.snapshot(), ruled);
  }

  private EntityStages(EntityStages first, FlowContext flow, ActiveOverrides overrides) {
    this.flow = flow;
    this.overrides = overrides;
    of = first.of;
    job = first.job;
    ruled = first.ruled;
    parts = first.parts;
    records = first.records;
    sizes = first.sizes;
    mostDirty = first.mostDirty;
    neighbours = SendEntityRows.Neighbours.BOUND;
  }

  EntitySet runAll() {
    return settle(all());
  }

  /** Redoes the components of an earlier set's touched records, or all if that is cheaper. */
  EntitySet runSome(Stage<Long> touched, EntitySet earlier) {
    return settle(cheaper(touched, earlier));
  }

  private EntitySet settle(Pass first) {
    Pass pass = first;
    ActiveOverrides moved = overrides;
    for (int number = 2; !pass.forbidden().isEmpty(); number++) {
      moved = moved.moving(pass.forbidden());
      FlowContext next = new PrefixedFlowContext(flow, "pass" + number);
      Stage<Long> touched = touch(next, pass.forbidden());
      if (number == FORESEEN_PASS && of.manifest().reproducible(job)) {
        moved = moved.moving(foresee(new PrefixedFlowContext(flow, "chain"), touched, pass, moved));
      }
      pass = new EntityStages(this, next, moved).cheaper(touched, pass.set());
    }
    return pass.set();
  }

  private Stage<Long> touch(FlowContext pass, BitSet forbidden) {
    EntityJob.Shared shared = of.shared(job);
    return pass.submit(
        "touched",
        Long.class,
        ActiveOverrides.spread(
            pass, overrides.recordsOf(forbidden), ids -> new SendTouched(ids, shared)));
  }

  /** The joins that all further passes would forbid, or none if one task cannot tell. */
  private BitSet foresee(FlowContext chain, Stage<Long> touched, Pass last, ActiveOverrides moved) {
    long bytes = sizes.memoryAlone();
    Budget.Limits listing = new Budget.Limits(bytes, (double) bytes / FindMoves.RECORD_BYTES);
    DirtyRecords dirty = DirtyRecords.find(chain, last.set(), touched, listing).orElse(null);
    if (dirty == null) {
      return new BitSet();
    }
    BitSet parting = new BitSet();
    moved.parting().forEach(parting::set);
    FindMoves work =
        new FindMoves(
            of.snapshot(),
            of.shared(job),
            minded(job, of::snapshot),
            moved.allSides(),
            parting.toLongArray(),
            moved.joins().toLongArray(),
            new Budget.Limits(bytes, FORESEEN_PASS_NANOS));
    return BitSet.valueOf(
        chain
            .submit("moves", long[].class, List.of(dirty.task(work)))
            .await()
            .getFirst()
            .summary());
  }

  /** All of a snapshot's sources, if the job minds any. */
  static LinkedSources minded(JobSpec job, Supplier<Snapshot> snapshot) {
    return job.acrossSources() || job.entities().onePerSource()
        ? LinkedSources.all(snapshot.get())
        : LinkedSources.NONE;
  }

  private Pass cheaper(Stage<Long> touched, EntitySet earlier) {
    return DirtyRecords.find(flow, earlier, touched, mostDirty)
        .map(dirty -> some(dirty, earlier))
        .orElseGet(this::all);
  }

  private Pass all() {
    Homes homes = sizes.homes(records);
    EntityUpdate update =
        EntityUpdate.first(homes.count(), neighbours != SendEntityRows.Neighbours.NONE);
    Found found = find(homes, parts, records, scan(homes, parts, null), update);
    Stage<Long> sent = flow.submit("rows", Long.class, found.tasks());
    // A home's records go to the shard of its own number, and so stay on its worker.
    List<String> workers = sent.await().stream().map(Stage.Accepted::worker).toList();
    return new Pass(update.save(flow, sent, workers, records), found.forbidden());
  }

  private Pass some(DirtyRecords dirty, EntitySet earlier) {
    long count = dirty.count();
    IdFilter filter = IdFilter.build(flow, dirty.found(), 0, count);
    // The overrides of clean records go to the homes too.
    Homes homes = sizes.homes(count + of.overrides().stream().flatMap(Decision::ids).count());
    List<SnapshotParts.Placed> read = count < records / SPARSE ? joinedParts() : parts;
    EntityUpdate update = EntityUpdate.of(earlier, count, FoldedLayers.NEVER);
    Found found = find(homes, read, count, scan(homes, read, filter), update);
    List<Task<Long>> tasks = new ArrayList<>(found.tasks());
    tasks.add(dirty.task(new FindDirty.Announce(update.shards())));
    Stage<Long> sent = flow.submit("dirty-rows", Long.class, tasks);
    return new Pass(
        update.save(flow, sent, List.of(), records),
        dirty.among(flow, overrides, found.forbidden()));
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

  /** Finds the entities of so many records, and plans the tasks that send their rows. */
  private Found find(
      Homes homes,
      List<SnapshotParts.Placed> read,
      long count,
      Stage<LevelOutput> scan,
      EntityUpdate update) {
    Components components = new Components(flow, sizes, homes, count, scan);
    List<List<FlowContext.Route>> splits = new ArrayList<>();
    if (ruled) {
      EntityJob.share(flow, of.shared(job));
      splits.addAll(
          new ComponentSplitter(flow, components, sizes, read)
              .run(of.manifest(), job, of.minScore(), overrides.splitMarks(homes)));
    }
    flow.phase("save");
    Optional<Stage.Accepted<long[]>> joined = join(components, splits);
    List<FileRef> names = joined.map(Stage.Accepted::files).orElse(List.of());
    return new Found(
        components.atHomes(
            resolve ->
                new SendEntityRows(
                    new EntityResolver(resolve, splits.size()), names, neighbours, update.shards()),
            splits),
        joined.map(task -> BitSet.valueOf(task.summary())).orElseGet(BitSet::new));
  }

  /** Runs {@link JoinEntities}, if any decision joins whole entities. */
  private Optional<Stage.Accepted<long[]>> join(
      Components components, List<List<FlowContext.Route>> splits) {
    if (overrides.joins().isEmpty()) {
      return Optional.empty();
    }
    List<Map<String, int[]>> marks = overrides.joinMarks(components.homes());
    List<Task<Long>> atHomes =
        components.atHomes(
            resolve ->
                new LocateDecided(
                    new EntityResolver(resolve, splits.size()), marks.get(resolve.home())),
            splits);
    FlowContext.Route route =
        flow.exchange(flow.submit("locate-decided", Long.class, atHomes), 1, 1).getFirst();
    Task<long[]> task =
        Components.task(
            new JoinEntities(overrides.joins().toLongArray()),
            List.of(route.input()),
            route.worker());
    return Optional.of(flow.submit("join", long[].class, List.of(task)).await().getFirst());
  }

  /** One stage sends both the stars and the records to the homes, so they share one exchange. */
  private Stage<LevelOutput> scan(
      Homes homes, List<SnapshotParts.Placed> read, @Nullable IdFilter only) {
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
    List<Task<LevelOutput>> tasks = new ArrayList<>(plan.tasks(of.shared(job), level, sizes, only));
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
