package org.evenmatch.service;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.entity.explain.EntityExplainer;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.evenmatch.files.FileWork;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.PairBatch;
import org.evenmatch.result.PairScan;
import org.evenmatch.result.PairScans;
import org.jspecify.annotations.Nullable;

/** Reads committed pairs. */
public final class Results {
  /** A selection is cut into about this many parts of whole files, within the sizes below. */
  private static final int PARTS = 64;

  private static final long LEAST_PART_PAIRS = 1_000_000;
  private static final long MOST_PART_PAIRS = 20_000_000;

  private static final int SPARSE_AT_ONCE = 128;

  private static final long DENSE_PAIRS_PER_FILE = 30_000;

  /** The answers for more records than a few may be full, so fewer are fetched ahead. */
  private static final int FEW_RECORDS = 8;

  private static final int MANY_AT_ONCE = 12;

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

  /** Runs work that reads whole files on their holders. */
  public FileWork.Runner holders() {
    return calls.forWholeFiles();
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
    List<List<MaskedFile>> parts = cut(job, filter);
    if (part < 0 || part >= parts.size()) {
      throw Failure.badInput("there is no part " + part + ": this selection has " + parts.size());
    }
    List<String> ids = filter.records();
    boolean dense =
        ids.isEmpty()
            && job.stored().pairs(filter.minScore())
                > DENSE_PAIRS_PER_FILE * job.manifest().parts().size();
    int sparse = Math.min(ids.size() > FEW_RECORDS ? MANY_AT_ONCE : SPARSE_AT_ONCE, calls.atOnce());
    BiConsumer<Iterable<PairScan>, Consumer<PairBatch>> reader =
        (scans, found) ->
            PairScans.read(
                scans,
                dense ? PairScans.DENSE_AT_ONCE : sparse,
                calls.scanner(job.yaml()),
                job.outcomes(),
                found);
    if (ids.isEmpty()) {
      reader.accept(PairScans.ofAll(parts.get(part), filter.minScore()), batches);
    } else {
      StoredPairs.read(job, calls, ids, filter.minScore(), reader, batches);
    }
  }

  public Explanation explain(CommittedJob job, String one, String other) {
    if (one.equals(other)) {
      throw Failure.badInput("a record is never compared with itself: give two different ids");
    }
    RecordWindow records = new RecordWindow(job, calls, List.of(one, other));
    KeyedRecord left = required(job, one, records.get(0));
    KeyedRecord right = required(job, other, records.get(1));
    return Explanation.of(job, left, right, StoredPairs.outcome(job, calls, left, right));
  }

  static KeyedRecord required(CommittedJob job, String id, @Nullable KeyedRecord record) {
    if (record == null) {
      throw Failure.notFound(
          "record %s is not in the snapshot of job %s, so it was never compared"
              .formatted(id, job.id()));
    }
    return record;
  }

  /** The job's pairs, as an explanation of its entities reads them. */
  public EntityExplainer.Pairs lookUp(CommittedJob job) {
    return new EntityExplainer.Pairs() {
      @Override
      public void of(List<String> ids, double minScore, EntityExplainer.PairVisitor visitor) {
        pairs(job, new Filter(minScore, ids), 0, batch -> visit(batch, visitor));
      }

      @Override
      public Optional<Match> firstBelow(List<String> left, List<String> right, double limit) {
        return new LowScoreSearch(
                job,
                calls,
                left,
                right,
                (ids, visitor) -> of(ids, Double.NEGATIVE_INFINITY, visitor))
            .firstBelow(limit);
      }
    };
  }

  /** Makes one string of each id, which may be long and in thousands of the pairs. */
  static void visit(PairBatch batch, EntityExplainer.PairVisitor visitor) {
    String[] ids = new String[batch.ids().rows()];
    Arrays.setAll(ids, batch.ids()::text);
    for (int i = 0; i < batch.size(); i++) {
      visitor.accept(ids[batch.left()[i]], ids[batch.right()[i]], batch.scores()[i]);
    }
  }

  private static List<List<MaskedFile>> cut(CommittedJob job, Filter filter) {
    List<List<MaskedFile>> parts = new ArrayList<>(List.of(new ArrayList<>()));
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
    Manifest manifest = job.manifest();
    for (int number :
        ResultCalls.scattered(IntStream.range(0, manifest.parts().size()).boxed().toList())) {
      if (manifest.reaches(number, filter.minScore())) {
        if (pairs >= partPairs) {
          parts.add(new ArrayList<>());
          pairs = 0;
        }
        parts.getLast().add(manifest.source(number, filter.minScore()));
        pairs += manifest.parts().get(number).pairs() * share;
      }
    }
    return parts;
  }
}
