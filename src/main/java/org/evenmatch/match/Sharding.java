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
 * @param leastShardBytes what a shard should hold to be worth a request to every worker
 */
record Sharding(int threads, long taskMemory, long leastShardBytes) {
  private static final double NANOS_A_BYTE = 3;

  /** Every shard costs a request to each worker, and small answers are dear. */
  private static final long LEAST_ANSWER_BYTES = 1 << 20;

  static Sharding decide(FlowContext flow) {
    return flow.decide(
        "sharding",
        Sharding.class,
        () -> {
          List<FlowContext.Worker> workers = flow.workers();
          return new Sharding(
              Analysis.threads(workers),
              workers.stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow(),
              LEAST_ANSWER_BYTES * workers.size());
        });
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
    int shards = Buckets.shards(bytes, buckets, threads, leastShardBytes);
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
