package org.evenmatch.execution.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.worker.InProcessTasks;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * One try of a flow that {@linkplain Flow#startsSmall starts small}. Light stages run in this
 * process, with no log entry, call or sync. The first stage that is heavy or fails opens a {@link
 * DurableFlowContext}, which takes the earlier steps over as if it replayed them from the log. See
 * journal/small-runs.md.
 */
final class SmallFlowContext implements FlowContext {
  /** The flow has cut its work for too few workers, and must be played again. */
  static final class TooNarrow extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Demand demand;

    TooNarrow(Demand demand) {
      super(null, null, false, false);
      this.demand = demand;
    }
  }

  /** A stage of this planned cost is done here sooner than workers could be asked. */
  private static final double LIGHT_NANOS = 10e6;

  /** Beyond this much of one stage for a thread, starting again with more threads pays. */
  private static final double HEAVY_NANOS = 200e6;

  /** A flow that starts again gets workers for so many times the work that it is known to have. */
  private static final int GROWTH = 4;

  record Done<S>(String name, int size, List<Stage.Accepted<S>> await) implements Stage<S> {}

  private final Coordinator leader;
  private final RunDriver driver;
  private final StepLog steps;
  private final InProcessTasks.Play here;
  private final Cluster.Peer self;
  private final Map<String, Integer> sizes = new HashMap<>();
  private final Set<String> scorers = new HashSet<>();

  /** The steps that the scheduler has yet to hear of. */
  private final List<Consumer<FlowContext>> untold = new ArrayList<>();

  private volatile @Nullable DurableFlowContext spread;
  private Demand demand;

  /** The fewest workers that the flow has been offered. */
  private @Nullable List<Worker> narrowest;

  private double plannedNanos;
  private long comparisons;

  SmallFlowContext(Coordinator leader, RunDriver driver, StepLog steps, Demand demand) {
    this.leader = leader;
    this.driver = driver;
    this.steps = steps;
    this.demand = demand;
    this.self = leader.cluster.self();
    this.here = leader.inProcess.open(steps.key, steps.files);
  }

  /** Plays a flow up to its commit. */
  void play(Flow flow) {
    try (here) {
      driver.reachedLogEnd();
      Flow.Commit commit = flow.run(this);
      count();
      if (spread != null || !commitAtOnce(commit)) {
        spread().commit(commit);
      }
    }
  }

  /** Once the node's worker takes part, it counts what the node sends. */
  private void count() {
    WorkerCounters own = here.tally();
    driver.stats.count(
        spread == null
            ? own
            : new WorkerCounters(own.name(), own.boot(), own.comparisons(), own.busyNanos(), 0, 0));
  }

  /** False if files lack copies or may be damaged, which takes waiting and perhaps a fallback. */
  private boolean commitAtOnce(Flow.Commit commit) {
    phase("commit");
    Optional<List<FileRef>> saved = steps.confirmAtOnce(commit, steps.toVerify(commit));
    saved.ifPresent(files -> steps.commit(commit, Map.of(), files));
    return saved.isPresent();
  }

  private synchronized DurableFlowContext spread() {
    if (spread == null) {
      DurableFlowContext opened = driver.schedule(steps);
      spread = opened;
      var _ = opened.begin();
      untold.forEach(step -> step.accept(opened));
    }
    return spread;
  }

  private void tell(Consumer<FlowContext> step) {
    if (spread == null) {
      untold.add(step);
    } else {
      step.accept(spread);
    }
  }

  @Override
  public List<Worker> workers() {
    if (!steps.isDeferred() || leader.workerSet().shortage() != null) {
      return spread().workers();
    }
    List<Worker> workers = workersFor(demand);
    narrowest = narrowest == null ? workers : narrowest;
    return workers;
  }

  private List<Worker> workersFor(Demand work) {
    WorkerSet all = leader.workerSet();
    Member member = self.member();
    // A leader that is spared from tasks lends one thread.
    Worker own =
        all.workers().stream()
            .filter(worker -> worker.id().equals(member.id()))
            .findFirst()
            .orElseGet(
                () -> {
                  long memory = leader.budget.quota(MemoryUse.TASK).share();
                  return new Worker(
                      member.id(), member.name(), 1, Math.min(memory, all.taskMemory()));
                });
    return work.workers(own, all.workers());
  }

  @Override
  public void expect(double nanos) {
    demand = demand.max(new Demand(nanos, 0));
    tell(flow -> flow.expect(nanos));
  }

  @Override
  public void expectComparisons(long pairs) {
    demand = demand.max(new Demand(0, pairs));
  }

  @Override
  public void useAllWorkers() {
    if (steps.isDeferred()) {
      count();
      spread().logSteps();
    }
  }

  @Override
  public Map<String, Double> speeds() {
    return spread == null ? Map.of() : spread.speeds();
  }

  @Override
  public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    if (spread != null) {
      return spread.decide(name, type, decision);
    }
    T value = steps.decide(name, type, decision);
    tell(flow -> flow.decide(name, type, decision));
    return value;
  }

  @Override
  public void phase(String name) {
    driver.stats.note(RunEvent.Type.PHASE, name);
  }

  @Override
  public <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks) {
    return start(name, summary, tasks, flow -> flow.submit(name, summary, tasks));
  }

  @Override
  public <S> Stage<S> submitFiller(String name, Class<S> summary, List<Task<S>> tasks) {
    return start(name, summary, tasks, flow -> flow.submitFiller(name, summary, tasks));
  }

  private <S> Stage<S> start(
      String name,
      Class<S> summary,
      List<Task<S>> tasks,
      Function<FlowContext, Stage<S>> scheduling) {
    if (sizes.put(name, tasks.size()) != null) {
      throw new IllegalArgumentException("stage " + name + " was submitted twice");
    }
    if (steps.isDeferred()) {
      double cost = tasks.stream().mapToDouble(Task::cost).sum();
      requireThreads(tasks, cost);
      tasks.stream()
          .filter(task -> task.comparisons() != 0)
          .map(Task::worker)
          .forEach(scorers::add);
      requireWorkers(tasks.stream().mapToLong(task -> Math.max(0, task.comparisons())).sum());
      if (steps.isOverdue()) {
        useAllWorkers();
      } else if (belongsHere(tasks, cost) && runHere(name, tasks)) {
        tell(flow -> scheduling.apply(flow).await());
        return new Done<>(
            name,
            tasks.size(),
            steps.accepted(name).stream()
                .map(
                    it ->
                        new Stage.Accepted<>(
                            Wire.decode(it.summary(), summary), it.files(), it.worker()))
                .toList());
      }
    }
    steps.files.saveAll();
    List<Worker> used = workersFor(demand);
    if (steps.isDeferred() && used.size() > 1) {
      spread().confine(used);
    }
    return scheduling.apply(spread());
  }

  /** Starts again if a stage would keep its threads busy for long, and could have had more. */
  private void requireThreads(List<? extends Task<?>> tasks, double cost) {
    plannedNanos += cost;
    if (cost > HEAVY_NANOS) {
      Set<String> ids = tasks.stream().map(Task::worker).collect(Collectors.toSet());
      int threads =
          threads(workersFor(demand).stream().filter(it -> ids.contains(it.id())).toList());
      int atOnce = Math.min(tasks.size(), threads);
      if (cost > HEAVY_NANOS * atOnce) {
        widen(new Demand(GROWTH * plannedNanos, comparisons), more -> threads(more) > atOnce);
      }
    }
    demand = demand.max(new Demand(plannedNanos, 0));
  }

  /** Starts again if so many more comparisons are too many for the workers that score them. */
  private void requireWorkers(long more) {
    comparisons += more;
    if (comparisons > Demand.COMPARISONS_PER_WORKER * Math.max(1, scorers.size())) {
      widen(new Demand(plannedNanos, GROWTH * comparisons), wider -> wider.size() > scorers.size());
    }
  }

  private void widen(Demand known, Predicate<List<Worker>> helps) {
    Demand more = demand.max(known);
    List<Worker> wider = workersFor(more);
    if (narrowest != null && threads(wider) > threads(narrowest) && helps.test(wider)) {
      throw new TooNarrow(more);
    }
  }

  private static int threads(List<Worker> workers) {
    return workers.stream().mapToInt(Worker::threads).sum();
  }

  /** Pairs are scored where they were planned, which keeps the workers' shares even. */
  private boolean belongsHere(List<? extends Task<?>> tasks, double cost) {
    boolean isOwn =
        cost <= HEAVY_NANOS * self.member().threads()
            && tasks.stream().allMatch(task -> task.worker().equals(self.member().id()));
    boolean isLight =
        cost <= LIGHT_NANOS && tasks.stream().allMatch(task -> task.comparisons() == 0);
    return (isOwn || isLight)
        && tasks.stream()
            .flatMap(task -> task.inputs().stream().map(Input::stage))
            .distinct()
            .allMatch(stage -> Objects.equals(sizes.get(stage), steps.accepted(stage).size()));
  }

  /** False if a task has failed or takes too long. The scheduler knows what to do then. */
  private boolean runHere(String name, List<? extends Task<?>> tasks) {
    driver.stats.note(RunEvent.Type.STAGE_STARTED, name);
    List<AttemptResult> results =
        here.run(
                IntStream.range(0, tasks.size())
                    .mapToObj(i -> here.assignment(name, i, tasks.get(i), this::makers))
                    .toList(),
                leader.unlogged.get())
            .orElse(null);
    if (results == null) {
      widen(Demand.ALL, _ -> true);
      return false;
    }
    List<AcceptedAttempt> attempts = new ArrayList<>();
    for (AttemptResult result : results) {
      if (!(result instanceof AttemptResult.Done done)) {
        return false;
      }
      attempts.add(
          new AcceptedAttempt(
              name,
              attempts.size(),
              self.member().id(),
              self.boot(),
              done.summary(),
              done.digest(),
              done.files()));
    }
    driver.stats.note(RunEvent.Type.STAGE_ENDED, name);
    return steps.defer(attempts);
  }

  private List<String> makers(Input input) {
    return steps.accepted(input.stage()).subList(input.firstTask(), input.endTask()).stream()
        .map(AcceptedAttempt::worker)
        .toList();
  }

  @Override
  public void counted(Stage<?> stage, long[] counts) {
    if (steps.isDeferred()) {
      requireWorkers(LongStream.of(counts).sum());
    }
    tell(flow -> flow.counted(stage, counts));
  }

  @Override
  public void release(Stage<?> stage) {
    tell(flow -> flow.release(stage));
  }

  @Override
  public FileSource files() {
    return new FlowFiles(steps.files, this::needing);
  }

  private List<byte[]> needing(List<FileRef> files, Supplier<List<byte[]>> read) {
    if (spread == null) {
      try {
        return read.get();
      } catch (Failure _) {
        // The other context waits for files, and notices their loss.
      }
    }
    return spread().needing(files, read);
  }

  @Override
  public ValueCache kept() {
    return leader.inProcess.cache();
  }

  @Override
  public FileSink sink() {
    return (content, length) -> {
      if (!steps.isDeferred()) {
        return spread().sink().save(content, length);
      }
      FileRef file = steps.files.sink(steps.key.id()).save(content, length);
      steps.unadopted.add(file);
      return file;
    };
  }
}
