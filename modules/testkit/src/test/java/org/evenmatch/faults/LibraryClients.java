package org.evenmatch.faults;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The clients of the {@link Libraries}. One sends each change until it knows the outcome. The other
 * runs jobs beside it, and looks records up in old jobs, whose files compaction moves.
 */
final class LibraryClients {
  private static final int KEPT_JOBS = 4;

  /** Enough for undos and merges, however few got through while the faults lasted. */
  private static final int LEAST_CHANGES = 40;

  private static final int COMPACTION_SECONDS = 30;

  final String dataset;
  private final Libraries libraries;
  private final History history;
  private final Reads reads;
  private final Writes writes;
  private final List<String> kept = new ArrayList<>();
  private int done;

  /** Whether the data set has every field that the job needs, whatever is taken back. */
  private volatile boolean ready;

  /** The change whose outcome is not known yet. */
  private Op pending;

  LibraryClients(History history, Reads reads, Writes writes, String prefix) {
    this.history = history;
    this.reads = reads;
    this.writes = writes;
    dataset = prefix + Libraries.SUFFIX;
    libraries = new Libraries(history.setup, dataset);
  }

  /** Makes one more attempt at the next change. */
  Op change(SplittableRandom random) throws IOException, InterruptedException {
    Libraries.Change change = libraries.change(done);
    boolean undo = change.kind() == Libraries.Kind.UNDO;
    boolean first = pending == null;
    if (first) {
      pending = Op.of(undo ? Op.Kind.UNDO : Op.Kind.CHANGE, "");
      pending.dataset = dataset;
      pending.batch = done;
    }
    if (first && undo && random.nextBoolean()) {
      writes.command(pending, List.of("undo", dataset, "--source", change.source()));
      pending.retaken = pending.exit == 3;
    } else {
      pending.key = pending.key.isEmpty() ? UUID.randomUUID().toString() : pending.key;
      writes.post(pending, "/v1/datasets/" + dataset + path(change), content(change), random);
    }
    Op op = pending;
    if (op.exit != 3) {
      history.add(op);
      pending = null;
      ready = ++done > Libraries.SOURCES;
    }
    return op;
  }

  boolean unfinished() {
    return pending != null || done < LEAST_CHANGES;
  }

  /** Leaves the cluster a pause, in which it compacts if there is anything to merge. */
  void awaitCompaction(SplittableRandom random) throws InterruptedException {
    for (int second = 0;
        second < COMPACTION_SECONDS && writes.listMerged(dataset, random).records.isEmpty();
        second++) {
      Thread.sleep(1000);
    }
  }

  /** Lists the merged batches. Returns whether some came after a listing begun since that time. */
  boolean mergedSince(long time, SplittableRandom random) {
    Op latest = writes.listMerged(dataset, random);
    return history.ops().stream()
        .filter(op -> op.kind == Op.Kind.MERGED && op.ok() && op.start > time)
        .filter(op -> op.end < latest.start)
        .anyMatch(op -> !op.records.containsAll(latest.records));
  }

  void runAndLookUp(SplittableRandom random) throws IOException, InterruptedException {
    if (!ready) {
      return;
    }
    Op wait = writes.run(dataset, _ -> {}, random);
    if (wait.ok() && reads.rows(Op.of(Op.Kind.PAIRS, wait.job), random).ok()) {
      reads.report(wait.job);
      kept.add(wait.job);
    }
    if (kept.size() > KEPT_JOBS) {
      writes.onJob(Op.Kind.DROP_JOB, kept.remove(random.nextInt(kept.size())));
    }
    if (!kept.isEmpty()) {
      Op op = Op.of(Op.Kind.PAIRS, Catalog.pick(kept, random));
      op.records = Stream.generate(() -> Libraries.someId(random)).limit(12).toList();
      reads.rows(op, random);
    }
    writes.listMerged(dataset, random);
  }

  private static String path(Libraries.Change change) {
    String source = "source=" + change.source();
    return switch (change.kind()) {
      case LOAD -> "/batches?format=jsonl&" + source;
      case REPLACE -> "/batches?format=jsonl&replace=true&max_shrink=100&" + source;
      case DUMP -> "/batches?format=jsonl&replace=true&max_shrink=99.9&" + source;
      case DELETE -> "/deletions?" + source;
      case UNDO -> "/undo?" + source;
    };
  }

  private static byte[] content(Libraries.Change change) {
    return change.kind() == Libraries.Kind.DELETE
        ? String.join("\n", change.content().deleted()).getBytes(StandardCharsets.UTF_8)
        : BatchFiles.jsonLines(change.content().rows());
  }
}
