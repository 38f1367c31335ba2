package org.evenmatch.service;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.analysis.Entries;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.files.FileSource;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.PairBatch;
import org.evenmatch.result.PairScan;

/** Reads committed pairs. */
public final class Results {
  /** A selection is cut into about this many parts of whole files, within the sizes below. */
  private static final int PARTS = 64;

  private static final long LEAST_PART_PAIRS = 1_000_000;
  private static final long MOST_PART_PAIRS = 20_000_000;

  /** Dense answers are large, so only this many are fetched ahead. */
  private static final int DENSE_AT_ONCE = 4;

  private static final int SPARSE_AT_ONCE = 128;

  private static final long DENSE_PAIRS_A_FILE = 30_000;

  private static final int RECURRING = 10;

  private final FileSource files;
  private final CommittedJobs committed;
  private final ResultCalls calls;

  /**
   * Selects the pairs that score at least {@code minScore} and, if any are given, have one of the
   * ids.
   */
  public record Filter(double minScore, List<String> records) {}

  public Results(FileSource files, CommittedJobs committed, ResultCalls calls) {
    this.files = files;
    this.committed = committed;
    this.calls = calls;
  }

  /** The number of the selection's parts, at least one. */
  public int parts(String job, Filter filter) {
    return cut(committed.open(job), filter).size();
  }

  /** Whether the selection has many pairs for each record. */
  public boolean idsRecur(String job, Filter filter) {
    CommittedJob opened = committed.open(job);
    return selectedPairs(opened, filter) > RECURRING * opened.result().findings().records();
  }

  /** Streams one part. Every node gives the same pairs in the same order. */
  public void pairs(String job, Filter filter, int part, Consumer<PairBatch> batches) {
    CommittedJob opened = committed.open(job);
    List<List<Manifest.Part>> parts = cut(opened, filter);
    if (part < 0 || part >= parts.size()) {
      throw Failure.badInput("there is no part " + part + ": this selection has " + parts.size());
    }
    List<Manifest.Part> selected =
        filter.records().isEmpty() ? parts.get(part) : indexed(opened, filter);
    boolean dense =
        filter.records().isEmpty()
            && selectedPairs(opened, filter)
                > DENSE_PAIRS_A_FILE * opened.manifest().parts().size();
    stream(
        opened,
        selected.stream()
            .map(file -> new PairScan(file.file(), filter.minScore(), filter.records(), 0, 0))
            .iterator(),
        dense ? DENSE_AT_ONCE : Math.min(SPARSE_AT_ONCE, calls.atOnce()),
        batches);
  }

  public Explanation explain(String job, String one, String other) {
    CommittedJob opened = committed.open(job);
    if (one.equals(other)) {
      throw Failure.badInput("a record is never compared with itself: give two different ids");
    }
    Map<String, KeyedRecord> records =
        KeyedRecord.find(opened.spec(), files, opened.snapshot().get(), List.of(one, other));
    Function<String, KeyedRecord> record =
        id ->
            Optional.ofNullable(records.get(id))
                .orElseThrow(
                    () ->
                        Failure.notFound(
                            "record "
                                + id
                                + " is not in the snapshot of job "
                                + job
                                + ", so it was never compared"));
    return Explanation.of(opened, record.apply(one), record.apply(other));
  }

  private static long selectedPairs(CommittedJob job, Filter filter) {
    return job.scores().tailMap(filter.minScore() + 0.0).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static List<List<Manifest.Part>> cut(CommittedJob job, Filter filter) {
    List<List<Manifest.Part>> parts = new ArrayList<>(List.of(new ArrayList<>()));
    if (!filter.records().isEmpty()) {
      return parts;
    }
    double share =
        (double) selectedPairs(job, filter) / Math.max(1, job.result().findings().pairs());
    long partPairs =
        Math.clamp(selectedPairs(job, filter) / PARTS, LEAST_PART_PAIRS, MOST_PART_PAIRS);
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

  /** The files that the index names for the filter's records. */
  private List<Manifest.Part> indexed(CommittedJob job, Filter filter) {
    BitSet found = new BitSet();
    for (KeyedRecord record :
        KeyedRecord.find(job.spec(), files, job.snapshot().get(), filter.records()).values()) {
      long idHash = Entries.idHash(record.id(), 0);
      record
          .keys()
          .forEach(
              key ->
                  job.manifest()
                      .findParts(files, record.high(key), record.low(key), idHash, found));
    }
    return ResultCalls.scattered(
        found.stream()
            .mapToObj(job.manifest().parts()::get)
            .filter(file -> file.maxScore() >= filter.minScore())
            .toList());
  }

  /** Gives the scans' pairs in order, while the next few are fetched. */
  private void stream(
      CommittedJob job, Iterator<PairScan> scans, int atOnce, Consumer<PairBatch> batches) {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    Function<PairScan, Future<PairScan.Answer>> start =
        scan -> threads.submit(() -> calls.scan(job.yaml(), scan));
    ArrayDeque<Future<PairScan.Answer>> pending = new ArrayDeque<>();
    try {
      while (scans.hasNext() || !pending.isEmpty()) {
        while (scans.hasNext() && pending.size() < atOnce) {
          pending.addLast(start.apply(scans.next()));
        }
        PairScan.Answer answer = Waits.result(pending.removeFirst());
        PairScan rest = answer.next();
        if (rest != null) {
          pending.addFirst(start.apply(rest));
        }
        answer.sections().forEach(found -> batches.accept(found.decode(job.outcomes())));
      }
    } finally {
      threads.shutdownNow();
    }
  }
}
