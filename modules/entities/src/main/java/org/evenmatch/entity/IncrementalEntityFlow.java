package org.evenmatch.entity;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.ResultShare;
import org.evenmatch.entity.repair.Budget;
import org.evenmatch.entity.repair.DecisionTable;
import org.evenmatch.entity.repair.GroupTouched;
import org.evenmatch.entity.repair.LabelTouched;
import org.evenmatch.entity.repair.RepairRegions;
import org.evenmatch.entity.repair.SendTouched;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.EntityTables;
import org.evenmatch.entity.stored.EntityUpdate;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobInputs;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.match.ChangedVersions;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * Finds a job's entities from those of a job that it built on, directly or not. It commits exactly
 * the entities of a full run.
 *
 * <p>A record is <i>touched</i> if it went or came, if it has a new match, or if an override on it
 * has begun or ceased to act. The entities around the touched records are repaired by look-ups. If
 * that is too much for its tasks, the usual stages redo the components of those records, or all.
 */
public record IncrementalEntityFlow(Later later, Earlier earlier, Limits limits, FoldedLayers folds)
    implements Flow {
  private static final FileShares.Limits VERSIONS_PER_TASK =
      new FileShares.Limits(200_000, 1_000_000);

  private static final double NANOS_PER_VERSION = 500;

  /** A touched record brings a few others, each with three look-ups and its normalizing. */
  private static final double NANOS_PER_TOUCHED = 120_000;

  /** Dealing them out takes two more stages and a walk, which fewer do not repay. */
  private static final long FEWEST_DEALT = 2_000;

  /** Each task calls nearly all holders in each of its steps, so only a few may have less. */
  private static final long TOUCHED_PER_TASK = 1_000;

  private static final int MOST_SMALL_TASKS = 8;
  private static final int MOST_TASKS = 4096;

  /** The stages read all ids and matches, which costs as much as one touched record in so many. */
  private static final int RECORDS_PER_TOUCHED = 40;

  /** So many always repay a repair. */
  private static final int FEW_TOUCHED = 2_000;

  /** A task may go on for about as long as all workers would take for the stages. */
  private static final double LEAST_NANOS = 3e9;

  private static final double NANOS_PER_STORED = 20;

  /**
   * Where each way stops being the cheapest. See journal/repairing-entities.md.
   *
   * @param dirty the share of the records that the stages redo alone
   * @param repaired a factor on what a repair by look-ups may take
   * @param dealt from so many touched records on, they are dealt out to several repairs
   */
  public record Limits(double dirty, double repaired, long dealt) {
    public static final Limits DEFAULT = new Limits(0.5, 1);

    public Limits(double dirty, double repaired) {
      this(dirty, repaired, FEWEST_DEALT);
    }
  }

  /**
   * The job whose entities are wanted. A small repair asks for neither of the last two.
   *
   * @param full the same run in full, which takes over wherever that is cheaper or safer
   */
  public record Later(
      EntityJob.Shared job,
      List<Decision> overrides,
      Supplier<Snapshot> snapshot,
      Supplier<EntityFlow> full) {}

  /**
   * An earlier job with its entities.
   *
   * @param entities their directory. One limit must select their matches and those of the later
   *     run.
   * @param since the results of all jobs after it, up to the later run's own
   */
  public record Earlier(
      MatchResult result,
      Supplier<Snapshot> snapshot,
      List<Decision> overrides,
      FileRef entities,
      List<MatchResult> since) {
    public Earlier(
        IncrementalFlow.Parent job,
        List<Decision> overrides,
        FileRef entities,
        List<MatchResult> since) {
      this(job.result(), job::snapshot, overrides, entities, since);
    }
  }

  public IncrementalEntityFlow(EntityFlow full, Earlier earlier, Limits limits) {
    this(
        new Later(
            new EntityJob.Shared(full.jobFile(), full.minScore(), false),
            full.overrides(),
            full::snapshot,
            () -> full),
        earlier,
        limits,
        FoldedLayers.NEVER);
  }

  public IncrementalEntityFlow(EntityFlow full, Earlier earlier) {
    this(full, earlier, Limits.DEFAULT);
  }

  /** The same flow for a chain whose large layers are merged beside it. */
  public IncrementalEntityFlow following(FoldedLayers folded) {
    return new IncrementalEntityFlow(later, earlier, limits, folded);
  }

  /** Whether a job can build on the entities that an earlier one has at the same limit. */
  public static boolean mayBuild(JobSpec job, MatchResult earlier) {
    return earlier.differsOnlyIn(job, Set.of(JobInputs.Input.THRESHOLD));
  }

  /** Every run is asked whether it has one, and making the full flow reads the whole manifest. */
  @Override
  public Optional<Flow> fallback(String why) {
    return Optional.of(flow -> later.full.get().run(flow));
  }

  @Override
  public boolean startsSmall() {
    return true;
  }

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("changes");
    JobSpec job = JobFile.parse(later.job.jobFile());
    if (!mayBuild(job, earlier.result)
        || !earlier.since.stream().allMatch(each -> mayBuild(job, each))
        || (job.entities().onePerSource()
            && !LinkedSources.agree(earlier.snapshot.get(), later.snapshot.get()))) {
      return later.full.get().run(flow);
    }
    EntitySet before = EntitySet.read(flow.files(), flow.kept(), earlier.entities);
    EntitySet stored = before.with(folds);
    boolean sameOverrides = later.overrides.equals(earlier.overrides);
    SortedTable overrides = overrides(flow, sameOverrides ? stored.overrides() : null);
    List<Task<Long>> senders = sendChanged(flow, job, overrides);
    if (!sameOverrides) {
      senders.addAll(
          ActiveOverrides.spread(
              flow,
              DecisionTable.differences(later.overrides, earlier.overrides),
              ids -> new SendTouched(ids, later.job)));
    }
    EntitySet set = stored;
    if (!senders.isEmpty()) {
      Stage<Long> touched = flow.submit("touched", Long.class, senders);
      RunJob.shareCommonValues(flow, result().commonValues());
      set =
          repair(flow, job, stored, touched, overrides)
              .orElseGet(() -> redo(flow, job, stored, touched));
    }
    set = set.with(later.overrides.isEmpty() ? null : overrides);
    return set.equals(before)
        ? EntitySet.commitAgain(flow.files(), earlier.entities)
        : set.commit(flow.sink());
  }

  private MatchResult result() {
    return earlier.since.getLast();
  }

  private SortedTable overrides(FlowContext flow, @Nullable SortedTable stored) {
    if (later.overrides.isEmpty()) {
      return SortedTable.EMPTY;
    }
    return stored != null
        ? stored
        : flow.decide(
            "override-table",
            SortedTable.class,
            () -> DecisionTable.save(flow.files(), flow.sink(), later.overrides));
  }

  private List<Task<Long>> sendChanged(FlowContext flow, JobSpec job, SortedTable overrides) {
    List<SnapshotPart.Piece> versions = new ArrayList<>();
    List<MaskedFile> pairs = new ArrayList<>();
    for (MatchResult each : earlier.since) {
      ChangedVersions changes = ChangedVersions.read(flow.files(), each);
      versions.addAll(changes.pieces());
      // A job in between may have kept its matches by another threshold.
      double threshold =
          each.differsOnlyIn(job, Set.of()) ? job.threshold() : Double.POSITIVE_INFINITY;
      pairs.addAll(changes.pairsReaching(later.job.minScore(), threshold));
    }
    List<Task<Long>> tasks = new ArrayList<>();
    if (versions.isEmpty()) {
      return tasks;
    }
    flow.expect(NANOS_PER_TOUCHED * versions.stream().mapToLong(SnapshotPart.Piece::rows).sum());
    for (FileShares.Share<SnapshotPart.Piece> share :
        FileShares.plan(
            flow,
            "changed-versions",
            versions,
            piece -> piece.segment().file(),
            SnapshotPart.Piece::rows,
            VERSIONS_PER_TASK)) {
      SnapshotPart part = new SnapshotPart(share.items());
      SendTouched work = new SendTouched(List.of(part), List.of(), List.of(), overrides, later.job);
      tasks.add(new Task<>(work, List.of(), share.worker(), 0, NANOS_PER_VERSION * part.rows()));
    }
    for (ResultShare share : ResultShare.plan(flow, "new-scans", pairs)) {
      tasks.add(
          share.task(
              new SendTouched(List.of(), share.files(), List.of(), SortedTable.EMPTY, later.job),
              List.of()));
    }
    return tasks;
  }

  /** Empty if the touched records, or the entities around them, are too many for look-ups. */
  private Optional<EntitySet> repair(
      FlowContext flow, JobSpec job, EntitySet stored, Stage<Long> touched, SortedTable overrides) {
    long count = touched.await().stream().mapToLong(Stage.Accepted::summary).sum();
    if (count > limits.repaired * Math.max(FEW_TOUCHED, stored.records() / RECORDS_PER_TOUCHED)) {
      return Optional.empty();
    }
    EntityUpdate update = EntityUpdate.of(stored, count, folds);
    flow.expect(NANOS_PER_TOUCHED * count + update.mergeNanos());
    Budget.Limits budget = flow.decide("budget", Budget.Limits.class, () -> budget(flow, stored));
    int repairs =
        count < limits.dealt
            ? 1
            : flow.decide("repairs", Integer.class, () -> repairs(flow, count));
    EntityTables.Carried tables = stored.carried();
    Stage<Long> dealt =
        repairs == 1 ? touched : group(flow, tables, touched, count, repairs, budget);
    if (outgrown(dealt)) {
      return Optional.empty();
    }
    LinkedSources sources = EntityStages.minded(job, later.snapshot);
    List<Task<Long>> tasks = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(dealt, repairs, 1)) {
      RepairRegions work =
          new RepairRegions(
              tasks.size(),
              tables,
              overrides,
              Objects.requireNonNull(result().analysis()).file(),
              later.job,
              sources,
              update.shards(),
              budget);
      double nanos = NANOS_PER_TOUCHED * count / repairs;
      tasks.add(new Task<>(work, List.of(route.input()), route.worker(), 0, nanos));
    }
    Stage<Long> repaired = flow.submit("repair", Long.class, tasks);
    return outgrown(repaired)
        ? Optional.empty()
        : Optional.of(update.save(flow, repaired, List.of(), result().findings().records()));
  }

  private Budget.Limits budget(FlowContext flow, EntitySet stored) {
    long memory =
        flow.workers().stream().mapToLong(FlowContext.Worker::memoryOfThreads).min().orElseThrow();
    return new Budget.Limits(
        (long) (limits.repaired * memory / 2),
        limits.repaired * Math.max(LEAST_NANOS, NANOS_PER_STORED * stored.records()));
  }

  private static int repairs(FlowContext flow, long touched) {
    int small = Math.min(MOST_SMALL_TASKS, Placement.threads(flow.workers()));
    return Math.clamp(Math.max(small, touched / TOUCHED_PER_TASK), 1, MOST_TASKS);
  }

  private static Stage<Long> group(
      FlowContext flow,
      EntityTables.Carried tables,
      Stage<Long> touched,
      long count,
      int repairs,
      Budget.Limits budget) {
    int walks = Math.min(Integer.highestOneBit(repairs), LabelTouched.PARTITIONS);
    int each = LabelTouched.PARTITIONS / walks;
    Placement placement = new Placement(flow.workers(), walks);
    List<String> workers =
        Stream.generate(() -> placement.assign(List.of(), 1).id()).limit(walks).toList();
    List<Task<Long>> tasks = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(touched, 1, each, workers)) {
      LabelTouched work = new LabelTouched(tables, 1 + tasks.size() * each, each, budget);
      tasks.add(
          new Task<>(
              work,
              List.of(route.input()),
              route.worker(),
              0,
              NANOS_PER_TOUCHED * count / 4 / walks));
    }
    Stage<Long> labelled = flow.submit("label", Long.class, tasks);
    if (outgrown(labelled)) {
      return labelled;
    }
    FlowContext.Route route = flow.exchange(touched, 1, 1).getFirst();
    List<Input> inputs = List.of(route.input(), flow.exchange(labelled, 1, 1).getFirst().input());
    return flow.submit(
        "group",
        Long.class,
        List.of(
            new Task<>(
                new GroupTouched(repairs, budget),
                inputs,
                route.worker(),
                0,
                NANOS_PER_VERSION * count)));
  }

  private static boolean outgrown(Stage<Long> stage) {
    return stage.await().stream().anyMatch(task -> task.summary() == Budget.OUTGROWN);
  }

  private EntitySet redo(FlowContext flow, JobSpec job, EntitySet stored, Stage<Long> touched) {
    flow.useAllWorkers();
    EntityFlow full = later.full.get();
    RunJob.shareSources(flow, job, full.snapshot());
    ActiveOverrides active = ActiveOverrides.of(flow, full.snapshot(), later.overrides);
    return new EntityStages(flow, full, job, active, limits.dirty).runSome(touched, stored);
  }
}
