package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/**
 * Sizes and submits the stages that make or read a publication. All sorts spill, so sizes affect
 * only speed.
 */
public final class PublishStages {
  private static final long LEAST_ROWS = 50_000;
  private static final long MOST_ROWS = 500_000;
  private static final long MEMORY_PER_ROW = 128;
  private static final double NANOS_PER_ROW = 500;

  /** The cluster as the flow first saw it. {@code memory} is the least of any task. */
  record Resources(int threads, long memory) {}

  /** Some shards of a stage's output. */
  public record Sent(Stage<?> stage, ShardRange shards) {
    public Input input(int shard) {
      return new Input(
          stage.name(), 0, stage.size(), shards.first() + shard, shards.first() + shard + 1);
    }
  }

  private final FlowContext flow;
  private final Resources resources;

  public PublishStages(FlowContext flow) {
    this.flow = flow;
    resources =
        flow.decide(
            "resources",
            Resources.class,
            () -> {
              List<FlowContext.Worker> workers = flow.workers();
              return new Resources(
                  Placement.threads(workers),
                  workers.stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow());
            });
  }

  static long sum(Stage<Long> stage) {
    return stage.await().stream().mapToLong(Stage.Accepted::summary).sum();
  }

  public static <S> Task<S> task(Work<S> work, List<Input> inputs, String worker, long rows) {
    return new Task<>(work, inputs, worker, 0, rows * NANOS_PER_ROW);
  }

  public long memory() {
    return resources.memory();
  }

  /** The number of tasks for so many rows. */
  public int shards(long rows) {
    int threads = resources.threads();
    long most = Math.clamp(resources.memory() / MEMORY_PER_ROW, 1, MOST_ROWS);
    long rounds = Math.ceilDiv(rows, most * threads);
    return rounds > 1
        ? Math.toIntExact(rounds * threads)
        : Math.clamp(rows / LEAST_ROWS, 1, threads);
  }

  /** Submits a task for each shard, whose inputs are that shard of each of the sent. */
  public <S> Stage<S> receive(
      String name, Class<S> summary, List<Sent> sent, IntFunction<Work<S>> work) {
    int shards = sent.getFirst().shards().count();
    long rows = shards > resources.threads() ? MOST_ROWS : LEAST_ROWS;
    List<FlowContext.Route> routes = flow.exchange(sent.getFirst().stage(), shards, 1);
    return flow.submit(
        name,
        summary,
        IntStream.range(0, shards)
            .mapToObj(
                shard ->
                    task(
                        work.apply(shard),
                        sent.stream().map(each -> each.input(shard)).toList(),
                        routes.get(shard).worker(),
                        rows))
            .toList());
  }

  /** Submits a task for each part of so many records, where a table's rows of the part are. */
  Stage<Long> scan(
      String name,
      List<EntityPart> parts,
      long records,
      LayeredTable table,
      BiFunction<EntityPart, LayeredTable, Work<Long>> work,
      IntFunction<List<Input>> inputs) {
    return scanSpans(
        name,
        Long.class,
        parts.size(),
        records,
        table,
        (part, rows) -> work.apply(parts.get(part), rows),
        inputs);
  }

  /** Submits one task, whose input is all shards of the sent. */
  <S> Stage<S> receiveAll(String name, Class<S> summary, Sent sent, Work<S> work) {
    FlowContext.Route route =
        flow.exchange(
                sent.stage(),
                sent.shards().first(),
                sent.shards().count(),
                List.of(flow.workers().getFirst().id()))
            .getFirst();
    return flow.submit(
        name, summary, List.of(task(work, List.of(route.input()), route.worker(), LEAST_ROWS)));
  }

  /** Submits a task for each span of hashes, with the changes in that span. */
  public Sent scanChanges(
      String name,
      PublishedChanges changes,
      ShardRange receivers,
      BiFunction<PublishedChanges, HashSpan, Work<Boolean>> work) {
    int parts = shards(changes.storedRows());
    return new Sent(
        scanSpans(
            name,
            Boolean.class,
            parts,
            changes.storedRows(),
            LayeredTable.EMPTY,
            (part, _) -> {
              HashSpan span = HashSpan.part(part, parts);
              return work.apply(changes.within(span), span);
            },
            _ -> List.of()),
        receivers);
  }

  /** Like {@link #scan}, for so many equal spans of hashes. */
  public <S> Stage<S> scanSpans(
      String name,
      Class<S> summary,
      int parts,
      long records,
      LayeredTable table,
      BiFunction<Integer, LayeredTable, Work<S>> work,
      IntFunction<List<Input>> inputs) {
    Placement placement = new Placement(flow.workers(), parts);
    List<Task<S>> tasks = new ArrayList<>();
    for (int part = 0; part < parts; part++) {
      LayeredTable rows = table.within(HashSpan.part(part, parts));
      List<String> holders =
          rows.files().stream().limit(1).flatMap(file -> file.holders().stream()).toList();
      tasks.add(
          task(
              work.apply(part, rows),
              inputs.apply(part),
              placement.assign(holders, 1).id(),
              records / parts));
    }
    return flow.submit(name, summary, tasks);
  }
}
