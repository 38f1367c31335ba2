package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** Submits the stages of a {@link SnapshotDiff}: hash, join and store. */
final class DiffStages {
  /** Rough costs in nanoseconds: of opening a segment, decoding a row, and comparing a row. */
  private static final long SEGMENT_NANOS = 100_000;

  private static final long ROW_NANOS = 200;
  private static final long VERSION_NANOS = 500;

  /** Fetching and decoding a stored byte, which is most of the cost of a MARC record. */
  private static final long BYTE_NANOS = 20;

  /** A dump's changes lie scattered, and each brings its neighbours' bytes along. */
  private static final long ROWS_READ_WITH_ONE = 32;

  /** Reading a changed version again, out of the page that it shares with unchanged ones. */
  private static final long COPY_NANOS = 50_000;

  /** Each task stores files, so there is about one for a thread. */
  private static final long LEAST_TASK_NANOS = 50_000_000;

  private static final long MOST_TASK_NANOS = 2_000_000_000;
  private static final long LEAST_JOINED_ENTRIES = 200_000;
  private static final long MOST_PARTITION_ENTRIES = 1 << 16;

  /** A sample is taken only if it should hold this many of the changes that are allowed. */
  private static final long LEAST_SAMPLED_CHANGES = 100;

  /** A sample costs about as much as comparing one row in so many. */
  private static final long SAMPLE_WORTH = 8;

  record Joiners(int tasks, int partitionsEach) implements Packed {
    int partitions() {
      return tasks * partitionsEach;
    }
  }

  record Joined(Stage<Long> hashes, Stage<JoinVersions.Counts> join, JoinVersions.Counts counts) {
    void release(FlowContext flow) {
      flow.release(hashes);
      flow.release(join);
    }
  }

  private final FlowContext flow;
  private final DiffFields fields;
  private final List<FileShares.Share<DiffPiece>> shares;
  private final long versions;
  private final Joiners joiners;

  DiffStages(FlowContext flow, List<DiffPiece> pieces, DiffFields fields) {
    this.flow = flow;
    this.fields = fields;
    flow.expect((double) nanos(pieces));
    List<FlowContext.Worker> workers = flow.workers();
    long nanos =
        Math.clamp(
            nanos(pieces) * 5 / 4 / Placement.threads(workers), LEAST_TASK_NANOS, MOST_TASK_NANOS);
    shares =
        FileShares.plan(
            flow,
            "pieces",
            pieces,
            piece -> piece.segment().file(),
            DiffStages::nanos,
            new FileShares.Limits(nanos, nanos));
    versions = pieces.stream().mapToLong(DiffPiece::leastOneSided).sum();
    long most = pieces.stream().mapToLong(DiffPiece::mostOneSided).sum();
    joiners = flow.decide("joiners", Joiners.class, () -> joiners(workers, versions, most));
  }

  private static Joiners joiners(List<FlowContext.Worker> workers, long least, long most) {
    long memory = workers.stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow();
    long entries = Math.clamp(memory / 2 / JoinVersions.ENTRY_BYTES, 1, MOST_PARTITION_ENTRIES);
    int tasks = Math.clamp(least / LEAST_JOINED_ENTRIES, 1, Placement.threads(workers));
    return new Joiners(tasks, (int) Math.max(1, Math.ceilDiv(most, tasks * entries)));
  }

  /** Whether a sample shows more changed records than these. False if it would save little. */
  boolean sampleExceeds(long mostRecords) {
    return versions / SAMPLE_WORTH > mostRecords
        && mostRecords / Segment.SAMPLE_RATE >= LEAST_SAMPLED_CHANGES
        && sampledChanges() > mostRecords / Segment.SAMPLE_RATE;
  }

  private long sampledChanges() {
    Joined sample = join("sample-", true);
    sample.release(flow);
    return sample.counts().changed();
  }

  Joined join() {
    return join("", false);
  }

  private Joined join(String prefix, boolean sample) {
    List<Task<Long>> hashing = new ArrayList<>();
    for (FileShares.Share<DiffPiece> share : shares) {
      List<DiffPiece> pieces = share.items();
      HashVersions work =
          new HashVersions(hashing.size(), pieces, fields, joiners.partitions(), sample);
      long nanos = nanos(pieces) / (sample ? SAMPLE_WORTH : 1);
      hashing.add(
          new Task<>(work, List.of(), share.worker(), 0, (double) nanos)
              .withLocalBytes(pieces.stream().mapToLong(p -> p.segment().part().size()).sum()));
    }
    Stage<Long> hashes = flow.submit(prefix + "hash", Long.class, hashing);
    List<Task<JoinVersions.Counts>> joining = new ArrayList<>();
    for (FlowContext.Route route :
        flow.exchange(hashes, joiners.tasks(), joiners.partitionsEach())) {
      Input input = route.input();
      joining.add(
          new Task<>(
              new JoinVersions(input.firstPartition(), input.endPartition(), shares.size()),
              List.of(input),
              route.worker(),
              0,
              (double) versions * ROW_NANOS / joiners.tasks()));
    }
    Stage<JoinVersions.Counts> join =
        flow.submit(prefix + "join", JoinVersions.Counts.class, joining);
    JoinVersions.Counts counts =
        join.await().stream()
            .map(Stage.Accepted::summary)
            .reduce(JoinVersions.Counts.ZERO, JoinVersions.Counts::plus);
    long sent = hashes.await().stream().mapToLong(Stage.Accepted::summary).sum();
    SnapshotDiff.requireEqual("versions compared", sent, counts.entries());
    return new Joined(hashes, join, counts);
  }

  /** Stores the versions that differ, and gives each task with its pieces to a listener. */
  void store(
      Joined joined, BiConsumer<List<DiffPiece>, Stage.Accepted<StoreVersions.Stored>> listener) {
    List<String> workers = joined.hashes().await().stream().map(Stage.Accepted::worker).toList();
    int kept = joiners.partitions();
    long copying = joined.counts().changed() * COPY_NANOS / shares.size();
    List<Task<StoreVersions.Stored>> tasks = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(joined.join(), 0, 1, workers)) {
      int task = tasks.size();
      tasks.add(
          new Task<>(
              new StoreVersions(task, shares.get(task).items(), fields, kept),
              List.of(route.input(), joined.hashes().partitions(task, kept, kept + 1)),
              route.worker(),
              0,
              (double) Math.min(copying, nanos(shares.get(task).items()))));
    }
    List<Stage.Accepted<StoreVersions.Stored>> stored =
        flow.submit("store", StoreVersions.Stored.class, tasks).await();
    for (int task = 0; task < stored.size(); task++) {
      listener.accept(shares.get(task).items(), stored.get(task));
    }
  }

  private static long nanos(List<DiffPiece> pieces) {
    return pieces.stream().mapToLong(DiffStages::nanos).sum();
  }

  static long nanos(DiffPiece piece) {
    long rows = piece.leastOneSided();
    Segment segment = piece.segment();
    double read = Math.min(1, (double) rows * ROWS_READ_WITH_ONE / Math.max(1, segment.rows()));
    return SEGMENT_NANOS
        + (rows > 0 ? ROW_NANOS * segment.rows() : 0)
        + VERSION_NANOS * rows
        + (long) (BYTE_NANOS * read * segment.part().size());
  }
}
