package org.evenmatch.service;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.IncrementalEntityFlow;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.explain.EntityExplainer;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.LargestEntities;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.match.MatchResult;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.record.Column;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** Computes a job's entities once for each lowest score, and reads them. */
public final class Entities {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "entities";

  private static final int FEW = 16;

  /** Formats before 8 stored entities up to this revision. */
  private static final int OLDER_REVISION = 3;

  /**
   * A run's input.
   *
   * @param asked every limit from this up to {@code minScore} selects the same pairs; null before
   *     format 6
   * @param replacesLost true if earlier entities for this limit were lost
   * @param folds not null for a round of a standing order
   */
  @JsonIgnoreProperties("toRank") // Formats 6 and 7 had runs that only ranked a set.
  record Request(
      double minScore,
      @Nullable Double asked,
      @Nullable Boolean replacesLost,
      @Nullable Folds folds) {
    boolean serves(Request later) {
      return asked != null
          && later.asked != null
          && Math.max(asked, later.asked) <= Math.min(minScore, later.minScore);
    }
  }

  /** The fold that a round adopts, if any. It is the last of the run's inputs. */
  record Folds(@Nullable String run) {}

  private record Key(String job, @Nullable Double minScore) {}

  /** {@code files} reads the set, and has it replaced if it turns out to be lost. */
  private record Opened(
      String key, RunInfo run, EntitySet set, FileSource files, boolean replacesLost) {}

  private final RunClient runs;
  private final FileSource files;
  private final ValueCache cache;
  private final CommittedJobs committed;
  private final Path scratch;
  private final Cache<Key, Opened> kept =
      Caffeine.newBuilder().maximumSize(1).executor(Runnable::run).build();

  public Entities(
      RunClient runs, FileSource files, ValueCache cache, CommittedJobs committed, Path scratch) {
    this.cache = cache;
    this.scratch = scratch;
    this.runs = runs;
    this.files = files;
    this.committed = committed;
  }

  /** The flow of a run of this {@link #KIND}, which has the snapshot of its job. */
  public static Flow flow(CommittedJobs committed, RunInfo run, FlowFactory.Pinned pinned) {
    Request request = Wire.decode(run.input(), Request.class);
    RunInfo job = pinned.read(run.pin(), Run::info);
    List<Decision> overrides = pinned.overridesOf(run);
    Supplier<EntityFlow> full =
        () -> {
          CommittedJob opened = committed.open(job);
          return new EntityFlow(
              pinned.get(),
              opened.manifest(),
              opened.yaml(),
              request.minScore(),
              opened.result().commonValues(),
              overrides);
        };
    if (run.inputRuns().isEmpty()) {
      return full.get();
    }
    RunInfo entities = pinned.read(run.inputRuns().getFirst(), Run::info);
    RunInfo earlier = pinned.read(entities.pin(), Run::info);
    String fold = request.folds == null ? null : request.folds.run;
    FoldedLayers folded =
        fold != null
            ? FoldOutcome.of(pinned.read(fold, Run::info)).layers(committed.files())
            : request.folds != null ? FoldedLayers.NOT_YET : FoldedLayers.NEVER;
    List<MatchResult> since =
        Stream.concat(
                run.inputRuns().stream()
                    .skip(1)
                    .filter(id -> !id.equals(fold))
                    .map(id -> pinned.read(id, Run::info)),
                Stream.of(job))
            .map(Entities::resultOf)
            .toList();
    return new IncrementalEntityFlow(
        new IncrementalEntityFlow.Later(
            new EntityJob.Shared(yamlOf(job), request.minScore(), false),
            overrides,
            pinned::get,
            full),
        new IncrementalEntityFlow.Earlier(
            resultOf(earlier),
            () -> pinned.snapshotOf(earlier),
            pinned.overridesOf(earlier),
            directoryOf(entities),
            since),
        IncrementalEntityFlow.Limits.DEFAULT,
        folded);
  }

  public LargestEntities largest(String job, @Nullable Double minScore) {
    return open(job, minScore).largest();
  }

  /**
   * Starts or finds the entities, waits for them, and returns their number of parts.
   *
   * @param minScore null for the job's threshold
   */
  public int prepare(String job, @Nullable Double minScore) {
    return open(job, minScore).parts();
  }

  /**
   * The same at the threshold, for a round whose large layers are merged beside it.
   *
   * @param fold a committed run of a {@code LayerFold} to adopt, if there is one
   */
  public EntitySet prepareRound(String job, @Nullable String fold) {
    Opened opened = compute(job, null, new Folds(fold));
    kept.put(new Key(job, null), opened);
    return opened.set;
  }

  /**
   * The same for a reader of one part. Entities that replace lost ones may be cut otherwise.
   *
   * @param parts how many the reader has been told of, if it says
   */
  public int preparePart(String job, @Nullable Double minScore, @Nullable Integer parts) {
    Opened opened = find(job, minScore);
    int count = opened.set.parts();
    if (parts == null ? opened.replacesLost : parts != count) {
      throw Failure.badInput(
          ("these entities have %d parts, and any that were listed before a loss do not fit them;"
                  + " read all again, each with parts=%d")
              .formatted(count, count));
    }
    return count;
  }

  /**
   * Gives the record ids and entity ids of one of so many parts, in the same order on every node.
   */
  public void read(
      String job, @Nullable Double minScore, int part, int parts, BiConsumer<Column, Column> rows) {
    Opened opened = find(job, minScore);
    if (parts != opened.set.parts()) {
      throw lost(job);
    }
    opened.set.readPart(opened.files, part, rows);
  }

  /** The entity of a record with up to {@code limit} members, if the job's snapshot has it. */
  public Optional<EntitySet.Entity> entityOf(
      String job, @Nullable Double minScore, String recordId, int limit) {
    Opened opened = find(job, minScore);
    return opened.set.entityOf(opened.files, recordId, limit);
  }

  /** Explains a job's entities, which it has computed if they are not stored yet. */
  public EntityExplainer explainer(
      CommittedJob job, @Nullable Double minScore, EntityExplainer.Pairs pairs) {
    Opened opened = find(job.id(), minScore);
    LinkedSources sources =
        job.spec().entities().onePerSource()
            ? LinkedSources.all(job.snapshot().get())
            : LinkedSources.NONE;
    return new EntityExplainer(
        opened.files,
        opened.set,
        job.spec().entities(),
        lowest(job, minScore),
        pairs,
        ids -> overrides(job, ids),
        id -> sources.numberOf(id) >= 0,
        scratch);
  }

  /** The job's decisions that name one of some records, without the joins that rest. */
  private List<Decision> overrides(CommittedJob job, Set<String> ids) {
    List<Decision> found = job.snapshot().overrides(job.spec().dataset(), ids);
    List<String> joined = found.stream().filter(Decision::joins).flatMap(Decision::ids).toList();
    Set<String> live =
        joined.isEmpty()
            ? Set.of()
            : RecordLookup.liveIds(FileWork.Runner.here(files), job.snapshot().get(), joined);
    return found.stream()
        .filter(each -> !each.joins() || each.ids().allMatch(live::contains))
        .toList();
  }

  /**
   * The file from which {@link EntitySet#read} opens the entities at a job's threshold.
   *
   * @param anyLost tells whether one of some files has no good copy
   */
  public FileRef directory(String job, Predicate<List<FileRef>> anyLost) {
    Opened opened = find(job, null);
    if (anyLost.test(opened.set.files())) {
      throw replace(opened.run);
    }
    return directoryOf(opened.run);
  }

  /** The same, without a look at their files. */
  public FileRef directory(String job) {
    return directoryOf(find(job, null).run);
  }

  /** Where this node keeps the large layers of tables decoded. */
  public ValueCache cache() {
    return cache;
  }

  /** The stored entities, with their counts. */
  public EntitySet open(String job, @Nullable Double minScore) {
    return find(job, minScore).set();
  }

  private Opened find(String job, @Nullable Double minScore) {
    Key key = new Key(job, minScore);
    Opened opened = kept.getIfPresent(key);
    if (opened == null || !isCurrent(opened)) {
      opened = compute(job, minScore, null);
      kept.put(key, opened);
    }
    return opened;
  }

  /**
   * Starts the entities unless the job has {@link #FEW} others already. Those for its threshold are
   * always allowed.
   */
  public void startIfFew(String jobId, @Nullable Double minScore) {
    if (minScore != null && kept.getIfPresent(new Key(jobId, minScore)) == null) {
      RunInfo job = CommittedJobs.requireJob(runs.info(jobId));
      Request request = request(job, minScore);
      if (request.minScore() != JobFile.parse(yamlOf(job)).threshold()) {
        dropOutdated(job, request.minScore());
        runs.startChildIfFew(
            key(jobId, request.minScore()), KIND, jobId, Wire.encode(request), FEW);
      }
    }
  }

  /**
   * Limits that select the same pairs share one run. The threshold's needs no look at the pairs.
   */
  private Request request(RunInfo job, @Nullable Double minScore) {
    double threshold = JobFile.parse(yamlOf(job)).threshold();
    if (minScore != null) {
      CommittedJob opened = committed.open(job);
      if (lowest(opened, minScore) != lowest(opened, null)) {
        return new Request(lowest(opened, minScore), minScore, null, null);
      }
    }
    return new Request(threshold, threshold, null, null);
  }

  private Opened compute(String jobId, @Nullable Double minScore, @Nullable Folds folds) {
    RunInfo job = CommittedJobs.requireJob(runs.info(jobId));
    String parent = resultOf(job).origin().parent();
    Request request = request(job, minScore);
    String key = key(jobId, request.minScore());
    dropOutdated(job, request.minScore());
    if (parent != null && runs.idOf(key) == null) {
      startFromEarlier(job, parent, new Request(request.minScore, request.asked, null, folds));
    }
    RunInfo run = runs.runChild(key, KIND, jobId, Wire.encode(request));
    boolean replacesLost =
        Boolean.TRUE.equals(Wire.decode(run.input(), Request.class).replacesLost);
    FileSource own = filesOf(run);
    return new Opened(key, run, EntitySet.read(own, cache, directoryOf(run)), own, replacesLost);
  }

  private FileSource filesOf(RunInfo run) {
    return (file, offset, length) -> {
      try {
        return files.read(file, offset, length);
      } catch (Failure failure) {
        throw failure.kind() == Failure.Kind.DAMAGED ? replace(run) : failure;
      }
    };
  }

  /** Has all stored entities with a lost file computed again. */
  public void replaceLost(Predicate<List<FileRef>> anyLost) {
    for (RunInfo listed : stored()) {
      try {
        RunInfo run = runs.info(listed.id());
        if (!run.id()
            .equals(runs.idOf(key(run.pin(), Wire.decode(run.input(), Request.class).minScore)))) {
          // Nothing reads what an earlier revision stored.
          var _ = runs.drop(run.id());
        } else if (isLost(run, anyLost)) {
          var _ = replace(run);
        }
      } catch (Failure failure) {
        // Another caller may have replaced or dropped them.
        if (failure.kind() != Failure.Kind.NOT_FOUND) {
          throw failure;
        }
      }
    }
  }

  private boolean isLost(RunInfo run, Predicate<List<FileRef>> anyLost) {
    FileRef directory = directoryOf(run);
    return anyLost.test(List.of(directory))
        || anyLost.test(EntitySet.read(files, directory).files());
  }

  private List<RunInfo> stored() {
    return runs.list().stream()
        .filter(run -> run.kind().equals(KIND) && run.state() == RunInfo.State.COMMITTED)
        .toList();
  }

  /** Has lost entities computed again from the job's result, and tells the caller to come back. */
  private Failure replace(RunInfo run) {
    Request lost = Wire.decode(run.input(), Request.class);
    runs.replaceChild(run.id(), Wire.encode(new Request(lost.minScore, lost.asked, true, null)));
    return lost(run.pin());
  }

  private static Failure lost(String job) {
    return Failure.notNow("the stored entities of " + job + " were lost, and are computed again");
  }

  /**
   * Starts the run on the entities of the job's nearest ancestor that has fitting ones, if any. The
   * run's inputs are those entities, and then the jobs in between.
   */
  private void startFromEarlier(RunInfo job, String parent, Request request) {
    JobSpec spec = JobFile.parse(yamlOf(job));
    List<RunInfo> stored = stored();
    List<String> inputs = new ArrayList<>();
    try {
      for (String id = parent; id != null; ) {
        RunInfo ancestor = runs.info(id);
        for (RunInfo earlier : stored) {
          if (earlier.pin().equals(id) && fits(spec, request, ancestor, runs.info(earlier.id()))) {
            inputs.addFirst(earlier.id());
            Stream.ofNullable(request.folds)
                .map(Folds::run)
                .filter(Objects::nonNull)
                .forEach(inputs::add);
            runs.startChild(
                key(job.id(), request.minScore()), KIND, job.id(), inputs, Wire.encode(request));
            return;
          }
        }
        inputs.add(id);
        id = resultOf(ancestor).origin().parent();
      }
    } catch (Failure failure) {
      // An ancestor has been dropped, so the caller starts a full run.
      if (failure.kind() != Failure.Kind.NOT_FOUND) {
        throw failure;
      }
    }
  }

  private static MatchResult resultOf(RunInfo job) {
    return Wire.decode(CommittedJobs.result(job), MatchResult.class);
  }

  private static String yamlOf(RunInfo job) {
    return new String(job.input(), StandardCharsets.UTF_8);
  }

  private static FileRef directoryOf(RunInfo entities) {
    return Wire.decode(CommittedJobs.result(entities), FileRef.class);
  }

  private boolean fits(JobSpec job, Request request, RunInfo ancestor, RunInfo entities) {
    Request earlier = Wire.decode(entities.input(), Request.class);
    return earlier.serves(request)
        && IncrementalEntityFlow.mayBuild(job, resultOf(ancestor))
        && entities.id().equals(runs.idOf(key(ancestor.id(), earlier.minScore())));
  }

  /** Frees what earlier revisions stored for this limit, which nothing reads any more. */
  private void dropOutdated(RunInfo job, double minScore) {
    if (resultOf(job).inputs() == null) {
      double lowest = lowest(committed.open(job), minScore);
      for (int revision = 1; revision <= OLDER_REVISION; revision++) {
        runs.discard(key(job.id(), lowest, revision));
      }
    }
  }

  private static String key(String job, double minScore) {
    return key(job, minScore, EntityFlow.REVISION);
  }

  /** Releases up to 0.5.0 named no revision. */
  private static String key(String job, double lowest, int revision) {
    return KIND + " " + job + " " + lowest + (revision == 1 ? "" : " r" + revision);
  }

  private static double lowest(CommittedJob job, @Nullable Double minScore) {
    return job.stored().lowestScore(minScore == null ? job.spec().threshold() : minScore);
  }

  /** A recovery that lost part of the log may give a run's id to another. */
  private boolean isCurrent(Opened opened) {
    RunInfo run = opened.run;
    try {
      return Arrays.equals(runs.info(run.id()).result(), run.result())
          && run.id().equals(runs.idOf(opened.key));
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.NOT_FOUND) {
        throw failure;
      }
      return false;
    }
  }
}
