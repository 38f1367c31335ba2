package org.evenmatch.execution.coordinator;

import static org.evenmatch.execution.coordinator.LeadersShare.HEAVY_NANOS;

import java.time.Duration;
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
import java.util.stream.LongStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.WorkerCounters;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PlanPart;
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

  /** A flow that starts again gets workers for so many times the work that it is known to have. */
  private static final int GROWTH = 4;

  /** So many workers beyond a run's own stand by for its late tasks. */
  private static final int SPARES = 3;

  /** A run whose planned work is soon done again goes so many times as long without the log. */
  private static final int PATIENCE = 4;

  record Done<S>(String name, int size, List<Stage.Accepted<S>> await) implements Stage<S> {}

  private final Coordinator leader;
  private final RunDriver driver;
  private final StepLog steps;
  private final LocalStages here;
  private final Cluster.Peer self;
  private final Map<String, Integer> sizes = new HashMap<>();
  private final Set<String> scorers = new HashSet<>();

  /** The steps that the scheduler has yet to hear of. */
  private final List<Consumer<FlowContext>> untold = new ArrayList<>();

  private volatile @Nullable DurableFlowContext spread;
  private volatile Demand demand;

  /** The fewest workers that the flow has been offered. */
  private @Nullable List<Worker> narrowest;

  /** The workers that it may use once it is spread. */
  private final Set<String> confinedTo = new HashSet<>();

  private final long startedAt = System.nanoTime();
  private @Nullable WorkerSet rankedSet;
  private List<Worker> ranked = List.of();
  private double plannedNanos;
  private long comparisons;

  SmallFlowContext(Coordinator leader, RunDriver driver, StepLog steps, Demand demand) {
    this.leader = leader;
    this.driver = driver;
    this.steps = steps;
    this.demand = demand;
    this.self = leader.cluster.self();
    this.here = new LocalStages(leader, driver, steps);
  }

  /** Plays a flow up to its commit. */
  void play(Flow flow) {
    try (here) {
      driver.reachedLogEnd();
      Flow.Commit commit = flow.run(this);
      here.settleAll();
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
    if (!leader.files.unverified(steps.toVerify(commit)).isEmpty()) {
      return false;
    }
    Optional<List<FileRef>> saved = steps.confirmAtOnce(commit);
    saved.ifPresent(files -> steps.commit(commit, Map.of(), files));
    return saved.isPresent();
  }

  private synchronized DurableFlowContext spread() {
    if (spread == null) {
      DurableFlowContext opened = driver.schedule(steps, this::isOverdue);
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
    LeadersShare share = share();
    Worker own =
        all.workers().stream()
            .filter(worker -> worker.id().equals(member.id()))
            .findFirst()
            .orElseGet(
                () -> {
                  long memory = leader.budget.quota(MemoryUse.TASK).share();
                  return new Worker(
                      member.id(),
                      member.name(),
                      Math.max(1, share.threads()),
                      Math.min(memory, all.taskMemory()));
                });
    return work.workers(own, share.nanosPerThread(), ranked());
  }

  /** All workers, in the order in which this run takes them. Upkeep begins at the far end. */
  @SuppressWarnings("ReferenceEquality") // The coordinator keeps one worker set until it changes.
  private List<Worker> ranked() {
    WorkerSet all = leader.workerSet();
    if (all != rankedSet) {
      rankedSet = all;
      Dispatcher dispatcher = leader.dispatcher;
      ranked =
          driver.isUpkeep()
              ? all.workers().reversed()
              : all.startingWith(
                  dispatcher.call(it -> it.roster.rank(all.nearest(), dispatcher.now())));
    }
    return ranked;
  }

  /** The log and all workers would make a light run that is late later still. */
  private boolean isOverdue() {
    Duration limit = leader.unlogged.get();
    return steps.isOverdue()
        && (demand.nanos() > limit.toNanos()
            || Threads.passed(limit.multipliedBy(PATIENCE), startedAt));
  }

  private LeadersShare share() {
    WorkerSet all = leader.workerSet();
    Member member = self.member();
    boolean computes = all.workers().stream().anyMatch(worker -> worker.id().equals(member.id()));
    return driver.isUpkeep()
        ? LeadersShare.LEAST
        : LeadersShare.of(member.threads(), computes, all.nodes().size());
  }

  @Override
  public void expect(double nanos) {
    demand = demand.max(new Demand(nanos, 0));
    tell(flow -> flow.expect(nanos));
  }

  @Override
  public void expectComparisons(long pairs) {
    demand = demand.max(new Demand(0, pairs));
    // The flow is about to choose who scores them.
    rankedSet = null;
  }

  @Override
  public void reserveTiles(long count) {
    driver.plan.add(this, PlanPart.TILES, count);
  }

  @Override
  public void useAllWorkers() {
    here.settleAll();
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
      if (isOverdue()) {
        useAllWorkers();
      } else if (belongsHere(tasks, cost)) {
        return here.start(
            name, tasks, outcome -> settled(name, summary, tasks, scheduling, outcome));
      }
    }
    return sendOut(tasks, scheduling);
  }

  /** If a task has failed or has taken too long, the scheduler knows what to do. */
  private <S> Stage<S> settled(
      String name,
      Class<S> summary,
      List<Task<S>> tasks,
      Function<FlowContext, Stage<S>> scheduling,
      LocalStages.Outcome outcome) {
    if (outcome == LocalStages.Outcome.LATE && steps.isDeferred()) {
      widen(Demand.ALL, _ -> true);
    }
    if (outcome != LocalStages.Outcome.ACCEPTED) {
      return sendOut(tasks, scheduling);
    }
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

  private <S> Stage<S> sendOut(List<Task<S>> tasks, Function<FlowContext, Stage<S>> scheduling) {
    LocalStages.inputsOf(tasks).forEach(here::settle);
    steps.files.saveAll();
    List<Worker> used = workersFor(demand);
    if (steps.isDeferred() && used.size() > 1) {
      ranked().stream().limit(used.size() + SPARES).map(Worker::id).forEach(confinedTo::add);
      // The ranks may have changed since the flow chose.
      tasks.stream().map(Task::worker).forEach(confinedTo::add);
      spread().confine(Set.copyOf(confinedTo));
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
        tasks.stream().allMatch(task -> task.comparisons() == 0)
            && share()
                .isSooner(tasks, threads(workersFor(demand)), (double) leader.nanosInProcess.sum());
    return (isOwn || isLight)
        && LocalStages.inputsOf(tasks).stream()
            .allMatch(
                stage ->
                    here.isPending(stage)
                        || Objects.equals(sizes.get(stage), steps.accepted(stage).size()));
  }

  @Override
  public void counted(Stage<?> stage, long[] counts) {
    if (steps.isDeferred()) {
      requireWorkers(LongStream.of(counts).sum());
    }
    here.settle(stage.name());
    tell(flow -> flow.counted(stage, counts));
  }

  @Override
  public void release(Stage<?> stage) {
    // The scheduler does not know yet which pending stages read it.
    here.whenSettled(() -> tell(flow -> flow.release(stage)));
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
