package org.evenmatch.match;

import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.evenmatch.plan.Buckets;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/**
 * Cuts an exchange by key into buckets and shards.
 *
 * @param threads those of all workers
 * @param taskMemory that of the worker with the least
 */
record Sharding(int threads, long taskMemory) {
  private static final double NANOS_A_BYTE = 3;

  static Sharding decide(FlowContext flow) {
    return new Sharding(
        flow.decide("threads", Integer.class, () -> Analysis.threads(flow.workers())),
        flow.decide(
            "task-memory",
            Long.class,
            () ->
                flow.workers().stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow()));
  }

  int buckets(long estimatedBytes) {
    return Buckets.count(estimatedBytes, threads, taskMemory);
  }

  long groupBytes() {
    return Buckets.groupBytes(taskMemory);
  }

  /** A task for each shard of what a stage wrote. A work is given its first and its end bucket. */
  <S> List<Task<S>> tasks(
      FlowContext flow,
      Stage<?> producer,
      int buckets,
      long bytes,
      BiFunction<Integer, Integer, Work<S>> work) {
    int shards = Buckets.shards(bytes, buckets, threads);
    int each = buckets / shards;
    List<FlowContext.Route> routes = flow.exchange(producer, shards, each);
    return IntStream.range(0, shards)
        .mapToObj(
            shard ->
                new Task<>(
                    work.apply(shard * each, (shard + 1) * each),
                    List.of(routes.get(shard).input()),
                    routes.get(shard).worker(),
                    0,
                    NANOS_A_BYTE * bytes / shards))
        .toList();
  }
}
