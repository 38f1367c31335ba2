package org.evenmatch.analysis.frequency;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.CommonValues;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Rarity;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * The stages that count a snapshot's values exactly, and store its {@link CommonValues}. The file
 * depends only on the live records and the job's limits.
 */
public final class FrequencyStages {
  private static final long LEAST_VALUES_PER_TASK = 250_000;
  private static final double NANOS_PER_VALUE = 200;

  /** Lists are sized by their bytes. A task that gets more values than planned asks for memory. */
  private static final int BYTES_PER_VALUE = 32;

  private FrequencyStages() {}

  /**
   * Counts, and makes the table known to the run's tasks. A flow calls this once, before any other
   * task. It does nothing and returns null if no level of the job has {@code rarer_than}.
   *
   * @param phase the first phase of the flow
   */
  public static @Nullable FileRef run(
      FlowContext flow, String phase, String yaml, JobSpec job, Snapshot snapshot) {
    List<String> fields = List.copyOf(Rarity.limits(job).keySet());
    if (fields.isEmpty()) {
      return null;
    }
    flow.phase(phase);
    RunJob.share(flow, yaml);
    FileRef table = count(new PrefixedFlowContext(flow, "frequency"), job, fields, snapshot);
    RunJob.shareCommonValues(flow, table);
    return table;
  }

  private static FileRef count(
      FlowContext flow, JobSpec job, List<String> fields, Snapshot snapshot) {
    Set<String> loaded = job.loadedFields(fields);
    long values =
        Math.max(snapshot.rows() * fields.size(), snapshot.rawBytes(loaded) / BYTES_PER_VALUE);
    Shards shards = flow.decide("shards", Shards.class, () -> Shards.of(values, flow.workers()));
    List<Task<Long>> senders = new ArrayList<>();
    for (SnapshotParts.Placed placed : SnapshotParts.plan(flow, snapshot, loaded)) {
      SendValues work =
          new SendValues(placed.part(), shards.count() * shards.partitionsEach(), shards.room());
      double nanos = NANOS_PER_VALUE * placed.part().rows() * fields.size();
      senders.add(
          new Task<>(work, List.of(), placed.worker(), 0, nanos)
              .withLocalBytes(placed.part().bytes()));
    }
    Stage<Long> sent = flow.submit("send", Long.class, senders);

    List<Task<SumValues.Sums>> adders = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(sent, shards.count(), shards.partitionsEach())) {
      SumValues work =
          new SumValues(adders.size() * shards.partitionsEach(), shards.partitionsEach());
      adders.add(task(work, route, values / shards.count()));
    }
    Stage<SumValues.Sums> summed = flow.submit("sum", SumValues.Sums.class, adders);
    requireEqual(sum(sent, Long::longValue), sum(summed, SumValues.Sums::counted));
    flow.release(sent);
    return save(flow, summed, fields);
  }

  private static FileRef save(FlowContext flow, Stage<SumValues.Sums> summed, List<String> fields) {
    long common = sum(summed, SumValues.Sums::common);
    if (common > CommonValues.MAX_VALUES) {
      throw Failure.badInput(
          String.format(
              Locale.ROOT,
              "%,d values of %s reach their field's lowest 'rarer_than', and at most %,d may;"
                  + " raise the lowest counts (%,d is sure to be enough)",
              common,
              String.join(", ", fields),
              CommonValues.MAX_VALUES,
              Math.ceilDiv(sum(summed, SumValues.Sums::counted), CommonValues.MAX_VALUES)));
    }
    Task<Long> saver =
        task(new SaveCommonValues((int) common), flow.exchange(summed, 1, 1).getFirst(), common);
    Stage.Accepted<Long> saved = flow.submit("save", Long.class, List.of(saver)).await().getFirst();
    requireEqual(common, saved.summary());
    flow.release(summed);
    return saved.files().getFirst();
  }

  /** The tasks that add up. Each holds the values of one partition at a time. */
  record Shards(int count, int partitionsEach, int room) {
    static Shards of(long values, List<FlowContext.Worker> workers) {
      int count = Math.clamp(values / LEAST_VALUES_PER_TASK, 1, Placement.threads(workers));
      int room =
          ValueCounts.room(
              workers.stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow());
      return new Shards(count, Math.toIntExact(1 + values / count / room), room);
    }
  }

  private static <S> Task<S> task(Work<S> work, FlowContext.Route route, long values) {
    return new Task<>(work, List.of(route.input()), route.worker(), 0, NANOS_PER_VALUE * values);
  }

  private static <S> long sum(Stage<S> stage, ToLongFunction<S> number) {
    return stage.await().stream().map(Stage.Accepted::summary).mapToLong(number).sum();
  }

  private static void requireEqual(long sent, long received) {
    if (sent != received) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "counting values sent %d, but received %d".formatted(sent, received));
    }
  }
}
