package org.evenmatch.entity.component;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/**
 * Finds the connected components of the matches, and lets tasks at the records' homes read them.
 *
 * <p>Each level is a set of stars. The labels of stars that share a vertex are joined into the next
 * level's stars, which are fewer by a constant factor. That ends once every home can take all links
 * that remain. Answers go to the homes directly, so no round is spent on the way back.
 */
public final class Components {
  private static final double TASK_NANOS = 1e8;

  /** What a task takes for a row, a link or a question. */
  private static final double NANOS_PER_RECORD = 400;

  private final FlowContext flow;
  private final ContractionLimits sizes;
  private final Homes homes;
  private final Stage<LevelOutput> first;
  private final int kept;
  private final long homeRecords;

  /** The rounds that the homes read, latest first, each with its first partition for them. */
  private final List<Answered> answered = new ArrayList<>();

  private record Answered(Stage<LevelOutput> stage, int firstPartition) {}

  /** Runs all levels, given the stage that writes the first one. */
  public Components(
      FlowContext flow,
      ContractionLimits sizes,
      Homes homes,
      long records,
      Stage<LevelOutput> scan) {
    this.flow = flow;
    this.sizes = sizes;
    this.homes = homes;
    this.homeRecords = records / homes.count();
    LevelOutput sent = LevelOutput.total(scan.await());
    flow.phase("connect");
    // Links never grow in number, except to twice as many from a home that overflows.
    boolean overflows = sent.links() > homes.count() * sizes.vertices();
    ContractionLevel level = sizes.level(1, sent.links() * (overflows ? 2 : 1), sent.questions());
    Contraction round = new Contraction(level, homes, sizes.fewLinks(homes.count()));
    first = label(scan, homeRecords + sent.links() / homes.count(), round);
    kept = round.partitions();
    for (Stage<LevelOutput> stage = first; ; ) {
      sent = LevelOutput.total(stage.await());
      level = round.next();
      // Before level 2, a question that ends has learned nothing.
      if (sent.unshared() == 0
          ? sent.links() + sent.answers() > 0
          : level.number() > 2 && sent.answers() > 0) {
        answered.addFirst(new Answered(stage, round.firstToHomes()));
      }
      if (sent.unshared() == 0) {
        return;
      }
      int tasks = sizes.tasks(sent.links(), sent.questions(), level.shards());
      ContractionLevel next = sizes.level(level.number() + 1, sent.links(), sent.questions());
      round = new Contraction(next, homes, sizes.fewLinks(tasks));
      stage = contract(stage, level, tasks, (sent.links() + sent.questions()) / tasks, round);
    }
  }

  public Homes homes() {
    return homes;
  }

  /** Plans an exchange to the workers that hold the homes' rows. */
  public List<FlowContext.Route> toHomes(
      Stage<?> producer, int firstPartition, int partitionsEach) {
    List<String> workers = first.await().stream().map(Stage.Accepted::worker).toList();
    return flow.exchange(producer, firstPartition, partitionsEach, workers);
  }

  /** A task for each home. Each list of routes in {@code more} gives each one more input. */
  public <S> List<Task<S>> atHomes(
      Function<ComponentResolver, Work<S>> work, List<List<FlowContext.Route>> more) {
    List<Stage.Accepted<LevelOutput>> holders = first.await();
    List<Integer> rounds = answered.stream().map(Answered::firstPartition).toList();
    List<List<FlowContext.Route>> routes = new ArrayList<>();
    for (Answered round : answered) {
      routes.add(toHomes(round.stage(), round.firstPartition(), homes.partitionsEach()));
    }
    routes.addAll(more);
    List<Task<S>> tasks = new ArrayList<>();
    for (int home = 0; home < homes.count(); home++) {
      List<Input> inputs = new ArrayList<>();
      inputs.add(first.partitions(home, kept, kept + homes.shardsEach()));
      for (List<FlowContext.Route> toEach : routes) {
        inputs.add(toEach.get(home).input());
      }
      ComponentResolver resolve = new ComponentResolver(homes, home, kept, rounds);
      tasks.add(task(work.apply(resolve), inputs, holders.get(home).worker(), homeRecords));
    }
    return tasks;
  }

  private Stage<LevelOutput> label(Stage<LevelOutput> scan, long recordsEach, Contraction round) {
    List<Task<LevelOutput>> tasks = new ArrayList<>();
    for (FlowContext.Route route :
        flow.exchange(scan, homes.count(), homes.shardsEach() * ContractionLevel.PARTITIONS_EACH)) {
      Work<LevelOutput> work = new LabelRecords(tasks.size(), round, sizes.memory());
      tasks.add(task(work, List.of(route.input()), route.worker(), recordsEach));
    }
    return flow.submit("contract-0", LevelOutput.class, tasks);
  }

  private Stage<LevelOutput> contract(
      Stage<LevelOutput> producer,
      ContractionLevel level,
      int count,
      long recordsEach,
      Contraction round) {
    List<Task<LevelOutput>> tasks = new ArrayList<>();
    for (String worker : fastWorkers(count)) {
      int from = (int) ((long) tasks.size() * level.shards() / count);
      int to = (int) ((tasks.size() + 1L) * level.shards() / count);
      Input shards =
          new Input(
              producer.name(),
              0,
              producer.size(),
              ContractionLevel.links(from),
              ContractionLevel.links(to));
      tasks.add(task(new ContractLevel(from, to, round), List.of(shards), worker, recordsEach));
    }
    return flow.submit("contract-" + level.number(), LevelOutput.class, tasks);
  }

  /** Spreads tasks evenly over the threads. Where that leaves a choice, it takes the fastest. */
  private List<String> fastWorkers(int tasks) {
    List<String> threads =
        flow.workers().stream()
            .flatMap(worker -> Collections.nCopies(worker.threads(), worker.id()).stream())
            .toList();
    Map<String, Double> speeds = flow.speeds();
    Comparator<String> bySpeed = Comparator.comparing(id -> speeds.getOrDefault(id, 0.0));
    List<String> workers = new ArrayList<>();
    for (long task = 0; task < tasks; task++) {
      int from = (int) (task * threads.size() / tasks);
      int to = (int) ((task + 1) * threads.size() / tasks);
      workers.add(Collections.max(threads.subList(from, Math.max(to, from + 1)), bySpeed));
    }
    return workers;
  }

  /** A second attempt would fetch the records again, from nodes that are busy sending them. */
  private <S> Task<S> task(Work<S> work, List<Input> inputs, String worker, long records) {
    return new Task<>(work, inputs, worker, 0, NANOS_PER_RECORD * (records + 1))
        .withLocalBytes(records * sizes.rowBytes());
  }

  /** A task whose size is not known. */
  public static <S> Task<S> task(Work<S> work, List<Input> inputs, String worker) {
    return new Task<>(work, inputs, worker, 0, TASK_NANOS);
  }
}
