package org.evenmatch.entity;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.entity.component.Components;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.IdFilter;
import org.evenmatch.entity.component.ResultShare;
import org.evenmatch.entity.patch.FindDirtyComponents;
import org.evenmatch.entity.patch.FindDirtyRecords;
import org.evenmatch.entity.patch.SendTouched;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.match.ChangedVersions;
import org.evenmatch.match.CheckFilesWork;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Finds a job's entities from those of a job that it built on, directly or not. It commits exactly
 * the rows of a full run.
 *
 * <p>A record is <i>touched</i> if it went or came, if it has a match in a layer that the earlier
 * job lacks, or if an override on it has begun or ceased to act. Touched records and all members of
 * their earlier components are <i>dirty</i>. Any match or override between a dirty record and a
 * clean one would have touched both, or was there before. So the dirty records are whole components
 * now too. The usual stages run on them alone, rules included, and the rows that differ go into
 * patches.
 *
 * @param full the same run in full, which takes over wherever that is cheaper or safer
 */
public record IncrementalEntityFlow(EntityFlow full, Earlier earlier, Limits limits)
    implements Flow {
  private static final FileShares.Limits VERSIONS_PER_TASK =
      new FileShares.Limits(200_000, 1_000_000);

  /** About what a full run exchanges for each record. */
  private static final int EXCHANGED_BYTES = 40;

  /**
   * Past these shares of the records, a full run is cheaper, at once or over the next nights. See
   * journal/entities-from-changes.md.
   *
   * @param patched the dead and the added rows in patches
   */
  public record Limits(double dirty, double patched) {
    public static final Limits DEFAULT = new Limits(0.5, 0.25);
  }

  /**
   * An earlier job with its entities.
   *
   * @param entities their directory. One limit must select their matches and those of the later
   *     run.
   * @param since the results of all jobs after it, up to the later run's own
   */
  public record Earlier(
      IncrementalFlow.Parent job,
      List<Decision> overrides,
      FileRef entities,
      List<MatchResult> since) {
    Snapshot snapshot() {
      return job.snapshot();
    }
  }

  public IncrementalEntityFlow(EntityFlow full, Earlier earlier) {
    this(full, earlier, Limits.DEFAULT);
  }

  /** Whether two jobs of one family give the same records the same entities at one limit. */
  public static boolean agree(JobSpec one, JobSpec other) {
    return one.model().equals(other.model()) && one.entities().equals(other.entities());
  }

  @Override
  public Optional<Flow> fallback(String why) {
    return Optional.of(full);
  }

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("changes");
    JobSpec job = JobFile.parse(full.jobFile());
    RunJob.shareSources(flow, job, full.snapshot());
    RunJob.shareCommonValues(flow, full.commonValues());
    EntitySet set = EntitySet.read(flow.files(), earlier.entities());
    if (!agree(job, JobFile.parse(earlier.job().yaml()))
        || (job.entities().onePerSource() && sourcesMayDiffer())
        || set.counts().patched() > limits.patched() * set.records()) {
      return full.run(flow);
    }
    List<SnapshotPart.Piece> changed =
        earlier.since().stream()
            .flatMap(later -> ChangedVersions.read(flow.files(), later).pieces().stream())
            .toList();
    ActiveOverrides active = new ActiveOverrides(flow, full.snapshot(), full.overrides());
    List<String> decided =
        active.differFrom(
            new ActiveOverrides(
                new PrefixedFlowContext(flow, "earlier"), earlier.snapshot(), earlier.overrides()));
    if (changed.isEmpty() && decided.isEmpty()) {
      CheckFilesWork.submit(flow, set.files()).await();
      return set.commit(flow.sink());
    }
    Stage<Long> dirty =
        findDirty(flow, set, sendTouched(flow, job, changed, decided, set.parts().size()));
    long count = sum(dirty);
    EntityStages stages = new EntityStages(flow, full, job, active);
    if (!flow.decide(
        "from-changes", Boolean.class, () -> repays(flow.workers(), count, set.records()))) {
      return stages.runAll();
    }
    return stages.runSome(IdFilter.build(flow, dirty, 0, count), count, dirty, set);
  }

  /** An unchanged record of a batch without a source joins a new source that its id names. */
  private boolean sourcesMayDiffer() {
    return LinkedSources.all(earlier.snapshot(), full.snapshot()).count() > 0
        && Stream.of(earlier.snapshot(), full.snapshot())
            .flatMap(each -> each.batches().stream())
            .anyMatch(batch -> batch.source() == null && batch.rows() > 0);
  }

  /** Every worker fetches and holds the filter of the dirty records. */
  private boolean repays(List<FlowContext.Worker> workers, long dirty, long records) {
    long bytes = IdFilter.ID_BYTES * dirty;
    return dirty <= limits.dirty() * records
        && bytes * workers.size() <= EXCHANGED_BYTES * records
        && workers.stream().allMatch(worker -> bytes <= worker.memoryOfThreads() / 4);
  }

  private Stage<Long> sendTouched(
      FlowContext flow,
      JobSpec job,
      List<SnapshotPart.Piece> changed,
      List<String> decided,
      int homes) {
    EntityJob.Shared shared = full.shared(job);
    List<Task<Long>> tasks = new ArrayList<>();
    for (FileShares.Share<SnapshotPart.Piece> placed :
        FileShares.plan(
            flow,
            "changed-versions",
            changed,
            piece -> piece.segment().file(),
            SnapshotPart.Piece::rows,
            VERSIONS_PER_TASK)) {
      tasks.add(
          Components.task(
              new SendTouched(
                  List.of(new SnapshotPart(placed.items())), List.of(), List.of(), shared, homes),
              List.of(),
              placed.worker()));
    }
    for (ResultShare share : ResultShare.plan(flow, "new-scans", newFiles(flow, job))) {
      tasks.add(
          share.task(
              new SendTouched(List.of(), share.files(), List.of(), shared, homes), List.of()));
    }
    tasks.addAll(
        ActiveOverrides.spread(
            flow, decided, ids -> new SendTouched(List.of(), List.of(), ids, shared, homes)));
    return flow.submit("touched", Long.class, tasks);
  }

  /** The files to read for the matches in parts that the earlier result lacks. */
  private List<MaskedFile> newFiles(FlowContext flow, JobSpec job) {
    Manifest below = Manifest.read(flow.files(), earlier.job().result().manifest(), job);
    Set<String> known =
        below.parts().stream().map(part -> part.file().name()).collect(Collectors.toSet());
    Manifest manifest = full.manifest();
    return IntStream.range(0, manifest.parts().size())
        .filter(
            part ->
                manifest.reaches(part, full.minScore())
                    && !known.contains(manifest.parts().get(part).file().name()))
        .mapToObj(part -> manifest.source(part, full.minScore()))
        .toList();
  }

  /** Both stages read each part whole, so a damaged part fails them, and is not inherited. */
  private static Stage<Long> findDirty(FlowContext flow, EntitySet set, Stage<Long> touched) {
    Placement placement = new Placement(flow.workers(), set.parts().size());
    List<String> readers =
        set.parts().stream().map(part -> placement.assign(part.holders(), 1).id()).toList();
    List<Task<Long>> lookUps = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(touched, 0, 1, readers)) {
      int home = lookUps.size();
      lookUps.add(
          Components.task(
              new FindDirtyComponents(home, set.part(home), set.pages()),
              List.of(route.input()),
              route.worker()));
    }
    Stage<Long> found = flow.submit("dirty-components", Long.class, lookUps);
    IdFilter components = IdFilter.build(flow, found, 0, sum(found));
    List<Task<Long>> tasks = new ArrayList<>();
    for (Stage.Accepted<Long> lookUp : found.await()) {
      int home = tasks.size();
      Input kept =
          found.partitions(home, FindDirtyComponents.TOUCHED, FindDirtyComponents.TOUCHED + 1);
      tasks.add(
          Components.task(
              new FindDirtyRecords(set.part(home), set.pages(), components),
              List.of(kept),
              lookUp.worker()));
    }
    return flow.submit("dirty-records", Long.class, tasks);
  }

  private static long sum(Stage<Long> stage) {
    return stage.await().stream().mapToLong(Stage.Accepted::summary).sum();
  }
}
