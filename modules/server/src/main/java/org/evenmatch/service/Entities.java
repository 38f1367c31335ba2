package org.evenmatch.service;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.IncrementalEntityFlow;
import org.evenmatch.entity.explain.EntityExplainer;
import org.evenmatch.entity.stored.EntityRanking;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.LargestEntities;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobFile;
import org.evenmatch.match.MatchResult;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.record.Column;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** Computes a job's entities once for each lowest score, and reads them. */
public final class Entities {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "entities";

  private static final int FEW = 16;

  /**
   * A run's input.
   *
   * @param asked every limit from this up to {@code minScore} selects the same pairs; null before
   *     format 6
   * @param toRank if not null, the run only finds the largest entities of this stored set
   * @param replacesLost true if earlier entities for this limit were lost
   */
  record Request(
      double minScore,
      @Nullable Double asked,
      @Nullable FileRef toRank,
      @Nullable Boolean replacesLost) {
    Request(double minScore, @Nullable Double asked, @Nullable FileRef toRank) {
      this(minScore, asked, toRank, null);
    }

    static Request of(CommittedJob job, @Nullable Double minScore) {
      return new Request(
          lowest(job, minScore), minScore == null ? job.spec().threshold() : minScore, null);
    }

    boolean serves(Request later) {
      return asked != null
          && later.asked != null
          && Math.max(asked, later.asked) <= Math.min(minScore, later.minScore);
    }
  }

  private record Key(String job, @Nullable Double minScore) {}

  /** {@code files} reads the set, and has it replaced if it turns out to be lost. */
  private record Opened(
      String key, RunInfo run, EntitySet set, FileSource files, boolean replacesLost) {}

  private final RunClient runs;
  private final FileSource files;
  private final CommittedJobs committed;
  private final Path scratch;
  private final Cache<Key, Opened> kept =
      Caffeine.newBuilder().maximumSize(1).executor(Runnable::run).build();

  public Entities(RunClient runs, FileSource files, CommittedJobs committed, Path scratch) {
    this.scratch = scratch;
    this.runs = runs;
    this.files = files;
    this.committed = committed;
  }

  /** The flow of a run of this {@link #KIND}, which has the snapshot of its job. */
  public static Flow flow(CommittedJobs committed, RunInfo run, FlowFactory.Pinned pinned) {
    Request request = Wire.decode(run.input(), Request.class);
    if (request.toRank != null) {
      return new EntityRanking(pinned.get(), request.toRank);
    }
    CommittedJob job = committed.open(run.pin());
    EntityFlow full =
        new EntityFlow(
            pinned.get(),
            job.manifest(),
            job.yaml(),
            request.minScore(),
            job.result().commonValues(),
            pinned.overridesOf(run));
    if (run.inputRuns().isEmpty()) {
      return full;
    }
    RunInfo entities = pinned.read(run.inputRuns().getFirst(), Run::info);
    RunInfo earlier = pinned.read(entities.pin(), Run::info);
    List<MatchResult> since =
        Stream.concat(run.inputRuns().stream().skip(1), Stream.of(job.id()))
            .map(id -> resultOf(pinned.read(id, Run::info)))
            .toList();
    return new IncrementalEntityFlow(
        full,
        new IncrementalEntityFlow.Earlier(
            Jobs.asParent(earlier, pinned),
            pinned.overridesOf(earlier),
            Wire.decode(CommittedJobs.result(entities), FileRef.class),
            since));
  }

  /** The largest entities. For a set of an older release, the cluster counts them once. */
  public LargestEntities largest(String job, @Nullable Double minScore) {
    Opened opened = find(job, minScore);
    LargestEntities stored = opened.set().largest();
    if (stored != null) {
      return stored;
    }
    FileRef directory = Wire.decode(CommittedJobs.result(opened.run()), FileRef.class);
    byte[] request = Wire.encode(new Request(0, null, directory));
    RunInfo run = runs.runChild("largest " + directory.name(), KIND, job, request);
    return Wire.decode(CommittedJobs.result(run), LargestEntities.class);
  }

  /**
   * Starts or finds the entities, waits for them, and returns their number of parts.
   *
   * @param minScore null for the job's threshold
   */
  public int prepare(String job, @Nullable Double minScore) {
    return open(job, minScore).parts().size();
  }

  /**
   * The same for a reader of one part. Entities that replace lost ones may be cut otherwise.
   *
   * @param parts how many the reader has been told of, if it says
   */
  public int preparePart(String job, @Nullable Double minScore, @Nullable Integer parts) {
    Opened opened = find(job, minScore);
    int count = opened.set.parts().size();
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
    if (parts != opened.set.parts().size()) {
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
    return new EntityExplainer(
        opened.files,
        opened.set,
        job.spec().entities(),
        lowest(job, minScore),
        pairs,
        ids -> overrides(job, ids),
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
    Opened opened = compute(job, null);
    if (anyLost.test(opened.set.files())) {
      throw replace(opened.run);
    }
    return Wire.decode(CommittedJobs.result(opened.run), FileRef.class);
  }

  /** The stored entities, with their counts. */
  public EntitySet open(String job, @Nullable Double minScore) {
    return find(job, minScore).set();
  }

  private Opened find(String job, @Nullable Double minScore) {
    Key key = new Key(job, minScore);
    Opened opened = kept.getIfPresent(key);
    if (opened == null || !isCurrent(opened)) {
      opened = compute(job, minScore);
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
      CommittedJob job = committed.open(jobId);
      double lowest = lowest(job, minScore);
      if (lowest != lowest(job, null)) {
        dropOutdated(job, lowest);
        runs.startChildIfFew(
            key(job, lowest), KIND, jobId, Wire.encode(Request.of(job, minScore)), FEW);
      }
    }
  }

  private Opened compute(String jobId, @Nullable Double minScore) {
    CommittedJob job = committed.open(jobId);
    double lowest = lowest(job, minScore);
    dropOutdated(job, lowest);
    Request request = Request.of(job, minScore);
    if (job.result().origin().parent() != null && runs.idOf(key(job, lowest)) == null) {
      startFromEarlier(job, request);
    }
    RunInfo run = runs.runChild(key(job, lowest), KIND, jobId, Wire.encode(request));
    boolean replacesLost =
        Boolean.TRUE.equals(Wire.decode(run.input(), Request.class).replacesLost);
    FileSource own = filesOf(run);
    FileRef directory = Wire.decode(CommittedJobs.result(run), FileRef.class);
    return new Opened(key(job, lowest), run, EntitySet.read(own, directory), own, replacesLost);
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
        if (Wire.decode(run.input(), Request.class).toRank == null && isLost(run, anyLost)) {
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
    FileRef directory = Wire.decode(CommittedJobs.result(run), FileRef.class);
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
    runs.replaceChild(run.id(), Wire.encode(new Request(lost.minScore, lost.asked, null, true)));
    return lost(run.pin());
  }

  private static Failure lost(String job) {
    return Failure.notNow("the stored entities of " + job + " were lost, and are computed again");
  }

  /**
   * Starts the run on the entities of the job's nearest ancestor that has fitting ones, if any. The
   * run's inputs are those entities, and then the jobs in between.
   */
  private void startFromEarlier(CommittedJob job, Request request) {
    List<RunInfo> stored = stored();
    List<String> inputs = new ArrayList<>();
    try {
      for (String id = job.result().origin().parent(); id != null; ) {
        RunInfo ancestor = runs.info(id);
        for (RunInfo earlier : stored) {
          if (earlier.pin().equals(id) && fits(job, request, ancestor, runs.info(earlier.id()))) {
            inputs.addFirst(earlier.id());
            runs.startChild(
                key(job, request.minScore()), KIND, job.id(), inputs, Wire.encode(request));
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

  private boolean fits(CommittedJob job, Request request, RunInfo ancestor, RunInfo entities) {
    Request earlier = Wire.decode(entities.input(), Request.class);
    return earlier.serves(request)
        && IncrementalEntityFlow.agree(job.spec(), JobFile.parse(Jobs.yaml(ancestor)))
        && entities
            .id()
            .equals(
                runs.idOf(key(ancestor.id(), earlier.minScore(), EntityFlow.revision(job.spec()))));
  }

  /** Frees what earlier revisions stored for this limit, which nothing reads any more. */
  private void dropOutdated(CommittedJob job, double lowest) {
    for (int revision = 1; revision < EntityFlow.revision(job.spec()); revision++) {
      runs.discard(key(job.id(), lowest, revision));
    }
  }

  private static String key(CommittedJob job, double lowest) {
    return key(job.id(), lowest, EntityFlow.revision(job.spec()));
  }

  /** Releases up to 0.5.0 named no revision. */
  private static String key(String job, double lowest, int revision) {
    return KIND + " " + job + " " + lowest + (revision == 1 ? "" : " r" + revision);
  }

  /** Limits that select the same pairs share one run. */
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
