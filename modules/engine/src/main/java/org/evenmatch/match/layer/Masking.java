package org.evenmatch.match.layer;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Mask;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * Adds the record versions that went to a copy of a result's {@link Mask}. One stage sends their
 * ids to the buckets of their keys, and another writes the buckets. Neither reads a result file.
 */
final class Masking {
  /** A bucket then has at most a few thousand ids, which the reader of any tile can afford. */
  private static final int RECORDS_PER_BUCKET = 16_384;

  private static final int LEAST_BUCKETS = 64;
  private static final int BYTES_PER_WRITER = 1 << 20;
  private static final int MOST_BUCKETS_PER_WRITER = 1024;

  // Estimates, which only size and weigh the tasks.
  private static final int BYTES_PER_ID = 8;
  private static final double NANOS_PER_RECORD = 3000;
  private static final double NANOS_PER_BYTE = 30;

  /** Which of the writers has which buckets. */
  record Layout(int buckets, int bucketsEach) {
    int writers() {
      return Math.ceilDiv(buckets, bucketsEach);
    }

    int firstBucket(int writer) {
      return Math.min(buckets, writer * bucketsEach);
    }
  }

  private record Stages(Stage<Long> sent, Stage<WriteMask.Starts> written) {}

  private final Mask old;
  private final long went;
  private final Layout layout;
  private final @Nullable Stages stages;

  Masking(
      FlowContext flow,
      String yaml,
      JobSpec job,
      Manifest parent,
      List<SnapshotParts.Placed> parts,
      long records) {
    old = parent.mask();
    went = parts.stream().mapToLong(placed -> placed.part().rows()).sum();
    int buckets =
        old.buckets() > 0
            ? old.buckets()
            : (int) Math.max(LEAST_BUCKETS, records / RECORDS_PER_BUCKET);
    long bytes =
        old.files().stream().mapToLong(FileRef::size).sum()
            + went * job.blocking().size() * BYTES_PER_ID;
    long each = Math.ceilDiv(buckets, 1 + bytes / BYTES_PER_WRITER);
    layout = new Layout(buckets, (int) Math.min(each, MOST_BUCKETS_PER_WRITER));
    RunJob.share(flow, yaml);
    stages = went == 0 ? null : submit(flow, parts, parent.layers().size(), bytes);
  }

  private Stages submit(
      FlowContext flow, List<SnapshotParts.Placed> parts, int layers, long bytes) {
    List<Task<Long>> senders = new ArrayList<>();
    for (SnapshotParts.Placed placed : parts) {
      SendMasked work = new SendMasked(placed.part(), layout);
      double cost = NANOS_PER_RECORD * placed.part().rows();
      senders.add(new Task<>(work, List.of(), placed.worker(), 0, cost));
    }
    Stage<Long> sent = flow.submit("send-masked", Long.class, senders);
    List<Task<WriteMask.Starts>> writers = new ArrayList<>();
    double cost = NANOS_PER_BYTE * bytes / layout.writers();
    for (FlowContext.Route route : flow.exchange(sent, layout.writers(), 1)) {
      int number = writers.size();
      int first = layout.firstBucket(number);
      int end = layout.firstBucket(number + 1);
      WriteMask work = new WriteMask(number, end - first, old.between(first, end), layers);
      writers.add(new Task<>(work, List.of(route.input()), route.worker(), 0, cost));
    }
    return new Stages(sent, flow.submit("write-mask", WriteMask.Starts.class, writers));
  }

  boolean hasNewIds() {
    return went > 0;
  }

  /** The new mask, which does not apply to any part yet. */
  Mask await() {
    if (stages == null) {
      return old;
    }
    List<Mask.Piece> pieces = new ArrayList<>();
    int bucket = 0;
    long added = 0;
    for (Stage.Accepted<WriteMask.Starts> task : stages.written.await()) {
      added += task.summary().added();
      for (int file = 0; file < task.files().size(); file++) {
        int[] starts = task.summary().ofFiles().get(file);
        pieces.add(new Mask.Piece(task.files().get(file), bucket, starts));
        bucket += starts.length - 1;
      }
    }
    long sent = stages.sent.await().stream().mapToLong(Stage.Accepted::summary).sum();
    if (added != sent) {
      throw new Failure(Failure.Kind.INTERNAL, "the mask took " + added + " of " + sent + " ids");
    }
    return new Mask(old.records() + went, layout.buckets, pieces, new int[0][]);
  }
}
