package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.CountWork;
import org.evenmatch.analysis.Counts;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotParts;
import org.evenmatch.job.JobSpec;
import org.evenmatch.plan.Buckets;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * The first pass of a job, done: every block is counted and waits on the worker that counted it.
 *
 * @param workers those that the plan is made for
 * @param stage the count stage, with one task for each shard
 */
record Analysis(
    JobSpec job,
    List<FlowContext.Worker> workers,
    Stage<?> keys,
    List<KeyWork.Summary> sent,
    Stage<Counts> stage,
    List<Stage.Accepted<Counts>> shards) {
  private static final double NANOS_A_RECORD = 1000;
  private static final double NANOS_A_BYTE = 3;
  private static final int KEY_BYTES_A_RECORD = 24;
  private static final int LARGEST_BLOCKS = 10;

  static Analysis run(FlowContext flow, String yaml, JobSpec job, Snapshot snapshot) {
    flow.phase("analysis");
    RunJob.share(flow, yaml);

    List<SnapshotParts.Placed> parts = SnapshotParts.plan(flow, snapshot, job.loadedFields());
    int threads = flow.decide("threads", Integer.class, () -> threads(flow.workers()));
    long memory = flow.decide("task-memory", Long.class, () -> leastMemory(flow.workers()));
    long estimate =
        (snapshot.rawBytes(job.loadedFields()) + snapshot.rows() * KEY_BYTES_A_RECORD)
            * job.blocking().size();
    int buckets = Buckets.count(estimate, threads, memory);
    Stage<KeyWork.Summary> keys =
        flow.submit(
            "keys",
            KeyWork.Summary.class,
            parts.stream()
                .map(
                    placed ->
                        new Task<>(
                            new KeyWork(placed.part(), buckets),
                            List.of(),
                            placed.worker(),
                            0,
                            placed.part().rows() * NANOS_A_RECORD))
                .toList());
    List<KeyWork.Summary> sent = keys.await().stream().map(Stage.Accepted::summary).toList();

    long bytes = sent.stream().mapToLong(KeyWork.Summary::bytes).sum();
    int shardCount = Buckets.shards(bytes, buckets, threads);
    int each = buckets / shardCount;
    List<FlowContext.Route> routes = flow.exchange(keys, shardCount, each);
    List<Task<Counts>> tasks = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      FlowContext.Route route = routes.get(shard);
      tasks.add(
          new Task<>(
              new CountWork(shard * each, (shard + 1) * each, Buckets.groupBytes(memory)),
              List.of(route.input()),
              route.worker(),
              0,
              NANOS_A_BYTE * bytes / shardCount));
    }
    Stage<Counts> stage = flow.submit("count", Counts.class, tasks);
    List<Stage.Accepted<Counts>> shards = stage.await();
    Coverage.checkCounts(sent, shards.stream().map(Stage.Accepted::summary).toList());

    FlowContext.Worker[] workers =
        flow.decide(
            "workers",
            FlowContext.Worker[].class,
            () -> flow.workers().toArray(FlowContext.Worker[]::new));
    return new Analysis(job, List.of(workers), keys, sent, stage, shards);
  }

  static int threads(List<FlowContext.Worker> workers) {
    return workers.stream().mapToInt(FlowContext.Worker::threads).sum();
  }

  private static long leastMemory(List<FlowContext.Worker> workers) {
    return workers.stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow();
  }

  /** Frees the entries and counted blocks. Until then a lost shard is cheap to make again. */
  void release(FlowContext flow) {
    flow.release(keys);
    flow.release(stage);
  }

  long records() {
    return sent.stream().mapToLong(KeyWork.Summary::records).sum();
  }

  long exchangedBytes() {
    return sent.stream().mapToLong(KeyWork.Summary::bytes).sum();
  }

  /** The size classes {@code from} up to {@code to}, of all shards. */
  Stream<Counts.OfClass> classes(int from, int to) {
    return shards.stream().flatMap(shard -> shard.summary().between(from, to));
  }

  long pairs() {
    return classes(0, SizeClass.COUNT).mapToLong(counts -> counts.owning().owned()).sum();
  }

  List<Counts.Large> largestBlocks() {
    return shards.stream()
        .flatMap(shard -> shard.summary().largest().stream())
        .sorted(Counts.LARGEST_FIRST)
        .limit(LARGEST_BLOCKS)
        .toList();
  }

  List<Findings.Field> fields() {
    List<String> names = job.model().fields();
    return IntStream.range(0, names.size())
        .mapToObj(
            field ->
                new Findings.Field(
                    names.get(field),
                    sent.stream().mapToLong(part -> part.missing()[field]).sum(),
                    sent.stream().mapToLong(part -> part.notNumbers()[field]).sum()))
        .toList();
  }
}
