package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.ShardRange;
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
  /** A look-up costs as much as so many rows of a scan. */
  public static final int ROWS_PER_LOOK_UP = 40;

  /** The same for a key that lies far from all others, and so takes a share of a call. */
  private static final int ROWS_PER_CALL = 100;

  /**
   * Each of them fetches from all of the stage before, so more soon cost more calls than they
   * share.
   */
  private static final int MOST_CALLERS = 32;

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
  private final FoldedLayers folds;
  private long expected;

  /** Takes about how many rows the stages will pass on, as far as that is known. */
  public PublishStages(FlowContext flow, long rows) {
    this(flow, rows, FoldedLayers.NEVER);
  }

  PublishStages(FlowContext flow, long rows, FoldedLayers folds) {
    this.flow = flow;
    this.folds = folds;
    expect(rows);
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

  /** Says that the next stages pass on at least so many rows. */
  public void expect(long rows) {
    expected = Math.max(expected, rows);
    flow.expect(NANOS_PER_ROW * expected);
  }

  /** Says that several stages will each look so many keys up in tables of so many rows. */
  static void expectLookUps(FlowContext flow, long keys, long stored) {
    flow.expect(NANOS_PER_ROW * lookUpRows(keys, stored));
  }

  /** The number of tasks for one such stage. */
  int lookUpShards(long keys, long stored) {
    return Math.max(
        shards(ROWS_PER_LOOK_UP * keys / 2),
        Math.min(MOST_CALLERS, shards(lookUpRows(keys, stored))));
  }

  /**
   * What such a stage costs in rows. The calls count only for so much as its tasks were cut for, or
   * one large entity would have the run start again on more workers, to no gain.
   */
  static long lookUpRows(long keys, long stored, int tasks) {
    return Math.max(
        Math.min(stored, ROWS_PER_LOOK_UP * keys),
        Math.min(lookUpRows(keys, stored), 4 * LEAST_ROWS * tasks));
  }

  private static long lookUpRows(long keys, long stored) {
    return Math.min(ROWS_PER_CALL * keys, stored + ROWS_PER_LOOK_UP * keys / 2);
  }

  FoldedLayers folds() {
    return folds;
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
    return receive(name, summary, sent, expected, work);
  }

  /** The same for a stage that costs as much as so many rows. */
  <S> Stage<S> receive(
      String name, Class<S> summary, List<Sent> sent, long cost, IntFunction<Work<S>> work) {
    int shards = sent.getFirst().shards().count();
    long rows = cost / shards + 1;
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

  /** Submits so many tasks without inputs. */
  <S> Stage<S> spread(String name, Class<S> summary, int shards, IntFunction<Work<S>> work) {
    return scanSpans(
        name,
        summary,
        shards,
        expected,
        LayeredTable.EMPTY,
        (shard, _) -> work.apply(shard),
        _ -> List.of());
  }

  /** Submits one task, whose input is all shards of the sent. */
  public <S> Stage<S> receiveAll(String name, Class<S> summary, Sent sent, Work<S> work) {
    FlowContext.Route route =
        flow.exchange(
                sent.stage(),
                sent.shards().first(),
                sent.shards().count(),
                List.of(flow.workers().getFirst().id()))
            .getFirst();
    return flow.submit(
        name, summary, List.of(task(work, List.of(route.input()), route.worker(), expected)));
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

  /** Submits a task for each of so many equal spans of hashes, where a table's rows of it are. */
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
          rows.layers().stream()
              .flatMap(layer -> layer.pieces().stream())
              .findFirst()
              .map(piece -> piece.file().holders())
              .orElse(List.of());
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
