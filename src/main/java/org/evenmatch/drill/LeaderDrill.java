package org.evenmatch.drill;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.generate.Night;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.metadata.AcceptAttempts;
import org.evenmatch.metadata.Acceptance;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.CommitRun;
import org.evenmatch.metadata.PinnedSnapshot;
import org.evenmatch.metadata.StartRun;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.RunSchedule;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.Sync;
import org.evenmatch.schedule.TaskPlan;
import org.evenmatch.stage.Chronicle;
import org.evenmatch.stage.Dispatcher;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Leads a {@link PretendNight} on a state and a clock of its own, so that a large cluster's first
 * job finds the planner, the scheduler and the log's commands compiled. Nothing leaves the node.
 */
final class LeaderDrill implements FlowContext {
  private static final int WORKERS = 200;
  private static final long TASK_MEMORY = 256 << 20;
  private static final Duration STEP = Duration.ofMillis(400);

  /** Several times what the job takes. */
  private static final int MOST_STEPS = 500;

  private final BooleanSupplier wanted;
  private final ClusterState state = ClusterState.empty();
  private final Dispatcher dispatcher = new Dispatcher();
  private final Chronicle chronicle = new Chronicle();
  private final PretendLoads loads = new PretendLoads(WORKERS);
  private final List<Worker> workers = new ArrayList<>();
  private final List<DrillWorker> hands = new ArrayList<>();
  private final Map<String, List<TaskPlan>> stages = new HashMap<>();
  private final List<FileRef> saved = new ArrayList<>();
  private final String id;
  private final RunSchedule schedule;
  private int steps;

  private LeaderDrill(int round, BooleanSupplier wanted) {
    this.wanted = wanted;
    PretendNight night = new PretendNight(loads);
    Random random = new Random(round);
    List<Scheduler.Node> nodes = new ArrayList<>();
    for (int number = 0; number < WORKERS; number++) {
      String name = PretendLoads.id(number);
      workers.add(new Worker(name, name, 1, TASK_MEMORY));
      nodes.add(new Scheduler.Node(name, name, name, 1, true, true));
      // A few are very slow, so that tasks are moved and repeated.
      hands.add(new DrillWorker(number, Math.min(1, 0.1 + 4 * random.nextDouble()), night));
    }
    loads.load(this::log, 1, false);
    if (round % 2 == 1) {
      loads.load(this::log, 1, true);
    }
    id = start();
    dispatcher.change(scheduler -> scheduler.setNodes(nodes, dispatcher.now()));
    schedule = dispatcher.call(scheduler -> scheduler.open(new RunKey(id, 0)));
  }

  /**
   * Returns what the job committed.
   *
   * @param wanted ends the drill with a NOT_NOW failure once it turns false
   */
  static MatchResult run(int round, BooleanSupplier wanted) {
    return new LeaderDrill(round, wanted).lead();
  }

  private String start() {
    log(new StartRun("key", "drill", PretendLoads.DATASET, false, new byte[0], 0));
    return state.runs().unfinished().getFirst();
  }

  private MatchResult lead() {
    String job = Night.jobFile(PretendLoads.DATASET);
    Flow.Commit commit = new MatchFlow(job, new PinnedSnapshot(id).read(state)).run(this);
    Map<String, Integer> sizes = new HashMap<>();
    stages.forEach((name, plans) -> sizes.put(name, plans.size()));
    List<String> keep = commit.keep().stream().map(FileRef::name).toList();
    log(new CommitRun(id, 0, sizes, saved, keep, Wire.encode(commit.result()), chronicle.all(), 0));
    return Wire.decode(
        Objects.requireNonNull(state.runs().get(id).info().result()), MatchResult.class);
  }

  private void log(Command<?> command) {
    if (!wanted.getAsBoolean()) {
      throw Failure.notNow("the node has real work");
    }
    Wire.decode(Wire.encode(command), Command.class).apply(state);
  }

  private void step() {
    if (++steps > MOST_STEPS) {
      throw new Failure(Failure.Kind.INTERNAL, "the drill is stuck: " + schedule.failure());
    }
    for (DrillWorker hand : hands) {
      dispatcher.skip(STEP.dividedBy(WORKERS));
      Sync sync = Wire.decode(Wire.encode(hand.work(id, STEP.toNanos())), Sync.class);
      Orders orders =
          dispatcher.sync(
              sync, Duration.ZERO, () -> sync.tallies().values().forEach(chronicle::count));
      hand.obey(Wire.decode(Wire.encode(orders), Orders.class));
    }
    dispatcher.tick();
    List<Acceptance> batch = dispatcher.call(_ -> schedule.takeUnlogged(Integer.MAX_VALUE));
    log(new AcceptAttempts(id, 0, batch, chronicle.takeNews()));
    dispatcher.change(_ -> batch.forEach(attempt -> schedule.settle(attempt, attempt)));
  }

  @Override
  public List<Worker> workers() {
    return workers;
  }

  @Override
  public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    return Wire.decode(Wire.encode(decision.get()), type);
  }

  @Override
  public void phase(String name) {}

  @Override
  public <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks) {
    List<TaskPlan> plans = tasks.stream().map(TaskPlan::of).toList();
    stages.put(name, plans);
    dispatcher.change(_ -> schedule.submit(name, plans, List.of()));
    return new Stage<>() {
      @Override
      public String name() {
        return name;
      }

      @Override
      public int size() {
        return plans.size();
      }

      @Override
      public List<Accepted<S>> await() {
        while (!schedule.complete(name)) {
          step();
        }
        return schedule.accepted(name).stream()
            .map(a -> new Accepted<>(Wire.decode(a.summary(), summary), a.files(), a.worker()))
            .toList();
      }
    };
  }

  @Override
  public void release(Stage<?> stage) {
    dispatcher.change(_ -> schedule.release(stage.name()));
  }

  @Override
  public FileSource files() {
    return (file, _, _) -> {
      throw Failure.damaged("a drill stores no file " + file.name());
    };
  }

  @Override
  public FileSink sink() {
    return (_, _) -> {
      saved.add(loads.file(id, WORKERS, saved.size()));
      return saved.getLast();
    };
  }
}
