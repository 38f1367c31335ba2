package org.evenmatch.match;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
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
 * @param suffix ends the names of the stages
 */
record Sharding(int threads, long taskMemory, String suffix) {
  private static final double NANOS_A_BYTE = 3;

  static Sharding decide(FlowContext flow) {
    AtomicBoolean fresh = new AtomicBoolean();
    int threads =
        flow.decide(
            "threads",
            Integer.class,
            () -> {
              fresh.set(true);
              return Analysis.threads(flow.workers());
            });
    // A run that release 0.1.0 began has logged attempts with other bytes. New names leave those
    // unused.
    return flow.decide(
        "sharding",
        Sharding.class,
        () ->
            new Sharding(
                threads,
                flow.workers().stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow(),
                fresh.get() ? "" : "-again"));
  }

  <S> Stage<S> submit(FlowContext flow, String name, Class<S> summary, List<Task<S>> tasks) {
    return flow.submit(name + suffix, summary, tasks);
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
