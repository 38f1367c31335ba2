package org.evenmatch.service;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.execution.coordinator.RunStatus;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.FoldFlow;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.NewBaseFlow;
import org.evenmatch.match.Origin;
import org.evenmatch.match.PreviewFlow;
import org.evenmatch.match.Report;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Kinship;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Refusals;
import org.evenmatch.metadata.RequestedRun;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.DatasetFields;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.order.NoteMismatch;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.run.FindRun;
import org.evenmatch.metadata.run.RefuseStart;
import org.evenmatch.service.legacy.OlderFingerprints;
import org.evenmatch.task.Flow;
import org.evenmatch.train.TrainingFlow;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits and previews jobs, and reports on them. */
public final class Jobs {
  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);

  public static final String MATCH = "job";
  public static final String PREVIEW = "preview";
  public static final String TRAINING = "training";

  private static final int PREVIEW_TRIES = 5;

  private final Cluster cluster;
  private final RunClient runs;
  private final FileSource files;
  private final CommittedJobs committed;

  public Jobs(Cluster cluster, RunClient runs, FileSource files, CommittedJobs committed) {
    this.cluster = cluster;
    this.runs = runs;
    this.files = files;
    this.committed = committed;
    cluster.whileLeading("preview-expiry", term -> new PreviewExpiry(term).run());
  }

  public static Flow matchFlow(Metadata metadata, RunInfo run, FlowFactory.Pinned pinned) {
    Snapshot snapshot = pinned.get();
    MatchFlow full = new MatchFlow(yaml(run), spec(yaml(run), snapshot), snapshot);
    boolean asked = pinned.read(run.id(), Run::kinship).filter(kin -> !kin.builds()).isPresent();
    if (run.inputRuns().isEmpty()) {
      return asked ? full.because(Origin.ASKED) : full;
    }
    RunInfo parent = pinned.read(run.inputRuns().getFirst(), Run::info);
    if (asked) {
      return new NewBaseFlow(
          full.because(Origin.ASKED),
          Wire.decode(CommittedJobs.result(parent), MatchResult.class),
          how -> noteMismatch(metadata, parent, run, how));
    }
    IncrementalFlow later =
        new IncrementalFlow(full, asParent(parent, pinned).changedBy(pinned.changesSince(parent)));
    if (!pinned.read(run.id(), OwnJobs::isOwn)) {
      return later;
    }
    return later.following(
        run.inputRuns().stream()
            .skip(1)
            .map(fold -> CommittedJobs.result(pinned.read(fold, Run::info)))
            .map(result -> Wire.decode(result, FoldFlow.Folded.class))
            .findAny()
            .orElse(null));
  }

  /** It comes before the base's commit, so a new leader that finds it missing compares again. */
  private static void noteMismatch(Metadata metadata, RunInfo chain, RunInfo base, String how) {
    String text =
        "%s was wrong, and %s replaces it: it has %s".formatted(chain.id(), base.id(), how);
    LOG.error(text);
    var _ =
        metadata.submit(
            new NoteMismatch(base.dataset(), base.id(), text, System.currentTimeMillis()));
  }

  /** The flow of a run of the kind {@link OwnJobs#FOLD}, whose input run is a job. */
  public static Flow foldFlow(RunInfo run, FlowFactory.Pinned pinned) {
    RunInfo job = pinned.read(run.inputRuns().getFirst(), Run::info);
    return new FoldFlow(yaml(job), Wire.decode(CommittedJobs.result(job), MatchResult.class));
  }

  static IncrementalFlow.Parent asParent(RunInfo job, FlowFactory.Pinned pinned) {
    MatchResult result = Wire.decode(CommittedJobs.result(job), MatchResult.class);
    return new IncrementalFlow.Parent(job.id(), yaml(job), result, pinned.snapshotOf(job));
  }

  public static Flow previewFlow(RunInfo run, Snapshot snapshot) {
    return new PreviewFlow(yaml(run), spec(yaml(run), snapshot), snapshot);
  }

  public static Flow trainingFlow(RunInfo run, Snapshot snapshot) {
    TrainingFlow.Request request = Wire.decode(run.input(), TrainingFlow.Request.class);
    return new TrainingFlow(request, spec(request.jobFile(), snapshot), snapshot);
  }

  static String yaml(RunInfo run) {
    return new String(run.input(), StandardCharsets.UTF_8);
  }

  /** The data set may have been replaced between the check at submission and the snapshot. */
  private static JobSpec spec(String yaml, Snapshot snapshot) {
    return JobCheck.parse(yaml, DatasetFields.Answer.of(snapshot));
  }

  /**
   * Checks a job file and fixes the snapshot. The same key gives the same job.
   *
   * @param full whether it must build on no earlier job
   */
  public String submit(String key, RequestFingerprint request, String yaml, boolean full) {
    byte[] input = yaml.getBytes(StandardCharsets.UTF_8);
    long fingerprint = request.with(input);
    RequestedRun run = start(key, input, () -> startOrRefuse(key, fingerprint, yaml, input, full));
    Long first = run.fingerprint();
    if (first != null
        && first != fingerprint
        && !OlderFingerprints.isOfFullJob(first, request, input)) {
      throw Failure.badInput(
          "this Idempotency-Key started "
              + run.id()
              + " from another job file, or with other options");
    }
    return Objects.requireNonNull(run.id());
  }

  /**
   * Runs the analysis and the plan. If that outlasts the wait it is empty: call again with the key.
   *
   * @param beforeReading runs once the wait is over, and before records are read for their keys
   */
  public Optional<Preview> preview(
      String key, String yaml, boolean withMatrix, Duration wait, Runnable beforeReading) {
    return collect(
        PREVIEW,
        key,
        yaml,
        yaml.getBytes(StandardCharsets.UTF_8),
        wait,
        run -> {
          PreviewFlow.Result result =
              Wire.decode(CommittedJobs.result(run), PreviewFlow.Result.class);
          beforeReading.run();
          return Preview.of(
              result.findings(),
              withMatrix ? PreviewFlow.Matrix.read(files, result.matrix()) : null,
              JobFile.parse(yaml),
              FileWork.Runner.here(files),
              cluster.metadata().query(new PinnedSnapshot(run.pin())));
        });
  }

  /** Has the cluster draw a sample, and keeps the sample while {@code reader} runs here. */
  public <T> Optional<T> sample(
      String key,
      TrainingFlow.Request sample,
      Duration wait,
      BiFunction<FileSource, TrainingFlow.Drawn, T> reader) {
    return collect(
        TRAINING,
        key,
        sample.jobFile(),
        Wire.encode(sample),
        wait,
        run ->
            reader.apply(files, Wire.decode(CommittedJobs.result(run), TrainingFlow.Drawn.class)));
  }

  /** Starts a run, reads its result and drops it. Empty if the run outlasts the wait. */
  private <T> Optional<T> collect(
      String kind,
      String key,
      String yaml,
      byte[] input,
      Duration wait,
      Function<RunInfo, T> reader) {
    for (int tried = 1; ; tried++) {
      // Its own space of keys, or it would take a job of the same key for itself, and drop it.
      String own = kind + " " + key;
      // The run is dropped with its answer, so a repeat must run it again.
      RequestedRun run =
          start(
              own,
              input,
              () -> RequestedRun.of(runs.start(own, kind, check(yaml).dataset(), input)));
      try {
        return readAndDrop(runs.await(Objects.requireNonNull(run.id()), wait), reader);
      } catch (Failure failure) {
        // Another attempt under this key may have collected the run first, and dropped it.
        if (failure.kind() != Failure.Kind.NOT_FOUND) {
          throw failure;
        }
        if (tried == PREVIEW_TRIES) {
          throw Failure.notNow(failure.getMessage());
        }
      }
    }
  }

  private <T> Optional<T> readAndDrop(RunInfo run, Function<RunInfo, T> reader) {
    if (!run.state().ended()) {
      return Optional.empty();
    }
    try {
      return Optional.of(reader.apply(run));
    } finally {
      runs.drop(run.id());
    }
  }

  public Report report(String job) {
    RunStatus status = runs.status(job);
    RunInfo run = CommittedJobs.requireJob(status.run());
    try {
      return Report.of(
          forReport(status),
          run.state() == RunInfo.State.COMMITTED ? committed.open(run).stored() : null,
          cluster.tolerate() + 1);
    } catch (Failure failure) {
      // If a drop has taken the manifest, this says that the job is gone, not that data is lost.
      runs.status(job);
      throw failure;
    }
  }

  /** What a job's report says of the run. */
  private static Report.Run forReport(RunStatus status) {
    RunInfo run = status.run();
    return new Report.Run(
        run.id(),
        run.dataset(),
        run.state().label(),
        run.error(),
        status.phase(),
        status.waitingFor(),
        run.submittedAt(),
        Report.Seconds.of(status.seconds(), status.phaseSeconds()),
        status.workers(),
        status.stages(),
        status.timeline());
  }

  /** What the analysis of a committed job found, with its largest blocks' keys. */
  public Preview plan(String job) {
    CommittedJob opened = committed.open(job);
    return Preview.of(
        opened.result().findings(),
        null,
        opened.spec(),
        FileWork.Runner.here(files),
        opened.snapshot().get());
  }

  private RequestedRun start(String key, byte[] input, Supplier<RequestedRun> starter) {
    // A repeat gets its run even if the data set has changed since, and no longer fits the file.
    RequestedRun run = cluster.metadata().query(new FindRun(key));
    if (run.id() == null) {
      run = starter.get();
    }
    if (!run.isOf(input)) {
      throw Failure.badInput(
          "this Idempotency-Key started "
              + run.id()
              + (run.checksum() == null ? ", which is dropped" : " from another job file"));
    }
    return run;
  }

  /** The log decides between attempts under one key, of which some may find the job file fit. */
  private RequestedRun startOrRefuse(
      String key, long fingerprint, String yaml, byte[] input, boolean full) {
    try {
      JobSpec job = check(yaml);
      job.model().requireWeights();
      return runs.startOnce(key, MATCH, job.dataset(), input, kinship(job, full), fingerprint);
    } catch (Failure failure) {
      if (!Refusals.isRefusal(failure)) {
        throw failure;
      }

      RequestedRun run = cluster.metadata().submit(RefuseStart.of(key, failure));
      if (run.id() == null) {
        throw failure;
      }
      return run;
    }
  }

  /** Which earlier jobs a job can build on. */
  public static Kinship kinship(JobSpec job, boolean full) {
    return new Kinship(IncrementalFlow.family(job), IncrementalFlow.variant(job), !full);
  }

  /** Checks a job file against its data set. */
  public JobSpec check(String yaml) {
    return JobCheck.parse(yaml, name -> cluster.metadata().query(new DatasetFields(name)));
  }
}
