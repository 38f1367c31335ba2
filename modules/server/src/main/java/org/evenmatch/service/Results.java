package org.evenmatch.service;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import org.evenmatch.base.Failure;
import org.evenmatch.entity.EntityExplainer;
import org.evenmatch.files.FileWork;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.PairBatch;
import org.evenmatch.result.PairScan;
import org.evenmatch.result.PairScans;
import org.evenmatch.result.RecordIndex;

/** Reads committed pairs. */
public final class Results {
  /** A selection is cut into about this many parts of whole files, within the sizes below. */
  private static final int PARTS = 64;

  private static final long LEAST_PART_PAIRS = 1_000_000;
  private static final long MOST_PART_PAIRS = 20_000_000;

  private static final int SPARSE_AT_ONCE = 128;

  private static final long DENSE_PAIRS_PER_FILE = 30_000;

  private final CommittedJobs committed;
  private final ResultCalls calls;

  /**
   * Selects the pairs that score at least {@code minScore} and, if any are given, have one of the
   * ids.
   */
  public record Filter(double minScore, List<String> records) {}

  public Results(CommittedJobs committed, ResultCalls calls) {
    this.committed = committed;
    this.calls = calls;
  }

  /** Opens the job that a reader holds. */
  public CommittedJob open(RunInfo run) {
    return committed.open(CommittedJobs.requireJob(run));
  }

  /** The number of the selection's parts, at least one. */
  public int parts(CommittedJob job, Filter filter) {
    return cut(job, filter).size();
  }

  /** Streams one part. Every node gives the same pairs in the same order. */
  public void pairs(CommittedJob job, Filter filter, int part, Consumer<PairBatch> batches) {
    List<List<Manifest.Part>> parts = cut(job, filter);
    if (part < 0 || part >= parts.size()) {
      throw Failure.badInput("there is no part " + part + ": this selection has " + parts.size());
    }
    List<PairScan> scans =
        filter.records().isEmpty()
            ? PairScans.ofAll(parts.get(part), filter.minScore())
            : StoredPairs.scans(job, calls, filter.records(), filter.minScore());
    boolean dense =
        filter.records().isEmpty()
            && job.stored().pairs(filter.minScore())
                > DENSE_PAIRS_PER_FILE * job.manifest().parts().size();
    PairScans.read(
        scans,
        dense ? PairScans.DENSE_AT_ONCE : Math.min(SPARSE_AT_ONCE, calls.atOnce()),
        scan -> calls.scan(job.yaml(), scan),
        job.outcomes(),
        batches);
  }

  public Explanation explain(CommittedJob job, String one, String other) {
    if (one.equals(other)) {
      throw Failure.badInput("a record is never compared with itself: give two different ids");
    }
    Map<String, KeyedRecord> records = KeyedRecord.find(job, calls, List.of(one, other));
    Function<String, KeyedRecord> record =
        id ->
            Optional.ofNullable(records.get(id))
                .orElseThrow(
                    () ->
                        Failure.notFound(
                            "record "
                                + id
                                + " is not in the snapshot of job "
                                + job.id()
                                + ", so it was never compared"));
    return Explanation.of(
        job,
        record.apply(one),
        record.apply(other),
        StoredPairs.outcome(job, calls, record.apply(one), record.apply(other)));
  }

  /** The job's pairs, as an explanation of its entities reads them. */
  public EntityExplainer.Pairs lookUp(CommittedJob job) {
    return new EntityExplainer.Pairs() {
      @Override
      public void of(List<String> ids, double minScore, EntityExplainer.PairVisitor visitor) {
        pairs(
            job,
            new Filter(minScore, ids),
            0,
            batch -> {
              for (int i = 0; i < batch.size(); i++) {
                visitor.accept(
                    batch.ids().text(batch.left()[i]),
                    batch.ids().text(batch.right()[i]),
                    batch.scores()[i]);
              }
            });
      }

      @Override
      public ToDoubleBiFunction<String, String> scorer(List<String> ids) {
        Map<String, KeyedRecord> records = KeyedRecord.find(job, calls, ids);
        Function<String, KeyedRecord> record = id -> Objects.requireNonNull(records.get(id));
        return (one, other) -> job.outcomes().score(record.apply(one).outcome(record.apply(other)));
      }
    };
  }

  private static List<List<Manifest.Part>> cut(CommittedJob job, Filter filter) {
    List<List<Manifest.Part>> parts = new ArrayList<>(List.of(new ArrayList<>()));
    if (!filter.records().isEmpty()) {
      return parts;
    }
    double share =
        (double) job.stored().pairs(filter.minScore())
            / Math.max(1, job.result().findings().pairs());
    long partPairs =
        Math.clamp(
            job.stored().pairs(filter.minScore()) / PARTS, LEAST_PART_PAIRS, MOST_PART_PAIRS);
    double pairs = 0;
    for (Manifest.Part file : ResultCalls.scattered(job.manifest().parts())) {
      if (file.maxScore() >= filter.minScore()) {
        if (pairs >= partPairs) {
          parts.add(new ArrayList<>());
          pairs = 0;
        }
        parts.getLast().add(file);
        pairs += file.pairs() * share;
      }
    }
    return parts;
  }

  /** A scan of each file that the index names, for the records that it names it for. */
  static List<PairScan> scans(
      Manifest manifest, FileWork.Runner runner, Collection<KeyedRecord> records, double minScore) {
    List<RecordIndex.Entry> entries = records.stream().flatMap(KeyedRecord::entries).toList();
    List<PairScan> scans = new ArrayList<>();
    RecordIndex.find(manifest, runner, entries)
        .forEach(
            (number, ids) -> {
              Manifest.Part part = manifest.parts().get(number);
              if (part.maxScore() >= minScore) {
                scans.add(new PairScan(part.file(), minScore, List.copyOf(ids), 0, 0));
              }
            });
    return ResultCalls.scattered(scans);
  }
}
