package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.run.FallBack;
import org.evenmatch.metadata.run.RewindRun;
import org.evenmatch.schedule.LostFiles;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.RunSchedule;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.TaskPlan;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PlanPart;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One execution of a flow on the leader. Steps that the log has are replayed from it, and the rest
 * are done and logged.
 */
final class DurableFlowContext implements FlowContext {
  private static final Logger LOG = LoggerFactory.getLogger(DurableFlowContext.class);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);

  final RunSchedule schedule;
  private final Coordinator leader;
  private final RunDriver driver;
  private final RunKey key;
  private final Map<String, Submitted<?>> stages = new LinkedHashMap<>();
  private final StepLog steps;
  private final LostFiles lost;
  private final BooleanSupplier overdue;
  private final boolean mayFallBack;

  /** The most memory for which the flow may have cut a task. */
  private long cutFor;

  DurableFlowContext(
      Coordinator leader,
      RunDriver driver,
      RunSchedule schedule,
      StepLog steps,
      BooleanSupplier overdue,
      boolean mayFallBack) {
    this.overdue = overdue;
    this.steps = steps;
    this.mayFallBack = mayFallBack;
    this.leader = leader;
    this.driver = driver;
    this.schedule = schedule;
    this.key = schedule.key();
    this.lost = new LostFiles(key);
  }

  /** Takes back steps that an earlier release logged, or only a part of which were. False if so. */
  boolean begin() {
    if (steps.logged(run -> run.hasSteps() && run.decision(StepLog.EDITION).isEmpty())) {
      String why = key.play() == 0 ? "an earlier release began it" : "only some steps were logged";
      driver.stats.note(RunEvent.Type.RETRY, why + ", so it starts again");
      rewindAll();
      return false;
    }
    decide(StepLog.EDITION, Boolean.class, () -> true);
    cutFor = decide("first-task-memory", Long.class, () -> leader.workerSet().taskMemory());
    return true;
  }

  @Override
  public List<Worker> workers() {
    while (true) {
      WorkerSet workerSet = leader.workerSet();
      if (workerSet.shortage() == null) {
        cutFor = Math.max(cutFor, workerSet.taskMemory());
        // Rounds take the first ones.
        return driver.isUpkeep() ? workerSet.workers().reversed() : workerSet.workers();
      }
      driver.reachedLogEnd();
      leader.dispatcher.await(() -> leader.workerSet().shortage() == null, CHECK_PERIOD);
    }
  }

  @Override
  public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    T value = steps.decide(name, type, decision);
    lost.decided(name);
    return value;
  }

  @Override
  public void phase(String name) {
    driver.stats.note(RunEvent.Type.PHASE, name);
  }

  @Override
  public <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks) {
    return submit(name, summary, tasks, false);
  }

  @Override
  public <S> Stage<S> submitFiller(String name, Class<S> summary, List<Task<S>> tasks) {
    return submit(name, summary, tasks, true);
  }

  private <S> Stage<S> submit(String name, Class<S> summary, List<Task<S>> tasks, boolean filler) {
    driver.plan.add(this, PlanPart.TASKS, tasks.size());
    List<TaskPlan> plans = tasks.stream().map(TaskPlan::of).toList();
    // Work that cannot be encoded must fail here, and not inside the scheduler.
    tasks.stream().findFirst().ifPresent(task -> Wire.encode(task.work()));
    awaitTurn(tasks.stream().mapToDouble(Task::cost).sum());
    List<AcceptedAttempt> accepted = steps.accepted(name);
    driver.stats.note(RunEvent.Type.STAGE_STARTED, name);
    LOG.atLevel(steps.isDeferred() ? Level.DEBUG : Level.INFO)
        .log("stage {} has {} tasks", name, plans.size());
    leader.dispatcher.change(_ -> schedule.submit(name, plans, accepted, filler));
    Submitted<S> stage = new Submitted<>(name, summary, plans.size());
    stages.put(name, stage);
    lost.submitted(name);
    return stage;
  }

  @Override
  public void counted(Stage<?> stage, long[] comparisons) {
    leader.dispatcher.change(_ -> schedule.counted(stage.name(), comparisons));
  }

  @Override
  public void expect(double nanos) {
    leader.dispatcher.change(_ -> schedule.expect(nanos));
  }

  @Override
  public void reserveTiles(long count) {
    driver.plan.add(this, PlanPart.TILES, count);
  }

  /** Waits while more work would make this run a long one, and too many others are that. */
  private void awaitTurn(double cost) {
    driver.patiently(
        () -> {
          AdmissionControl admission = leader.admission();
          boolean admitted = admission.mayBeLong(key.id());
          if (!leader.dispatcher.call(_ -> schedule.reserve(cost, admitted))) {
            throw Failure.notNow(admission.turn(key.id()));
          }
          return true;
        },
        () -> {});
  }

  @Override
  public Map<String, Double> speeds() {
    return leader.dispatcher.call(_ -> schedule.speeds());
  }

  @Override
  public void release(Stage<?> stage) {
    leader.dispatcher.change(_ -> schedule.release(stage.name()));
  }

  @Override
  public FileSource files() {
    return new FlowFiles(steps.files, this::needing);
  }

  @Override
  public FileSink sink() {
    return (content, length) -> {
      FileRef file =
          driver.patiently(
              () -> storing(() -> leader.files.sink(key.id()).save(content, length)), () -> {});
      steps.unadopted.add(file);
      return file;
    };
  }

  /** Keeps other workers from helping, until the run has lasted so long that it logs its steps. */
  void confine(Set<String> ids) {
    leader.dispatcher.change(
        _ -> {
          schedule.confine(ids);
          leader.dispatcher.keepOnCall(ids);
        });
  }

  /** Logs the steps that were deferred, and all later ones. */
  void logSteps() {
    if (!steps.isDeferred()) {
      return;
    }
    confine(Set.of());
    steps.catchUp();
    driver.stats.setSmall(false);
    driver.stats.enrol(leader.workerSet());
  }

  /** Takes back all work if the flow that has failed has a fallback, and returns whether so. */
  boolean fallBack(String why) {
    if (mayFallBack) {
      driver.log(new FallBack(key.id(), key.epoch(), why));
      driver.stats.note(RunEvent.Type.RETRY, "it starts again in full: " + why);
    }
    return mayFallBack;
  }

  /** Makes sure of every stage and every kept file, and then publishes the result. */
  void commit(Flow.Commit commit) {
    Map<String, Integer> sizes = new TreeMap<>();
    for (Submitted<?> stage : stages.values()) {
      stage.awaitComplete();
      sizes.put(stage.name, stage.size());
    }
    driver.reachedLogEnd();
    phase("commit");
    leader.files.requireReadable(steps.toVerify(commit), files());
    List<FileRef> own = steps.own(commit);
    List<FileRef> needed = new ArrayList<>();
    List<FileRef> confirmed =
        needing(
            needed,
            () -> {
              needed.clear();
              needed.addAll(own);
              requireHolders(own);
              return storing(() -> steps.confirmAtOnce(commit))
                  .orElseGet(() -> confirmAfterHealing(commit, own, needed));
            });
    steps.commit(
        commit,
        steps.isDeferred() ? Map.of() : sizes,
        confirmed.stream().filter(unlogged()).toList());
  }

  /** Returns the run's own files with their holders. The list ends as all that needed copies. */
  private List<FileRef> confirmAfterHealing(
      Flow.Commit commit, List<FileRef> own, List<FileRef> needed) {
    List<FileRef> confirmed = own;
    BooleanSupplier lost;
    do {
      var _ = leader.files.afterHealing(() -> steps.endangered(commit));
      lost = leader.files.watchNodes();
      needed.clear();
      needed.addAll(confirmed);
      needed.addAll(steps.endangeredNow(commit));
      requireHolders(needed);
      confirmed = storing(() -> steps.files.restore(needed)).subList(0, own.size());
    } while (lost.getAsBoolean());
    return confirmed;
  }

  /** Tells the run's own files that the log does not know. */
  private Predicate<FileRef> unlogged() {
    Set<String> names = steps.unadopted.stream().map(FileRef::name).collect(Collectors.toSet());
    boolean deferred = steps.isDeferred();
    return file ->
        deferred ? FileNames.owner(file.name()).equals(key.id()) : names.contains(file.name());
  }

  /** A damaged last copy stays on its disk and passes a glance, but the log will not keep it. */
  private void requireHolders(List<FileRef> kept) {
    Predicate<FileRef> isLogged = unlogged().negate();
    Optional<String> gone =
        leader.leadership.read(
            state ->
                kept.stream()
                    .filter(isLogged)
                    .map(FileRef::name)
                    .filter(name -> state.files().holders(name).isEmpty())
                    .findFirst());
    if (gone.isPresent()) {
      throw outOfReach(gone.get());
    }
  }

  private static DamagedFile outOfReach(String file) {
    return new DamagedFile(file, "no intact copy of file " + file + " is within reach");
  }

  private Set<String> liveNodes() {
    return leader.workerSet().nodes().stream()
        .filter(Scheduler.Node::up)
        .map(Scheduler.Node::id)
        .collect(Collectors.toSet());
  }

  /** Takes back the work whose files are gone, and returns whether there was any. */
  boolean rewindIfFilesAreLost() {
    RewindRun rewind = findLoss().orElse(null);
    if (rewind != null) {
      driver.stats.note(RunEvent.Type.RETRY, "stored files were lost, so their tasks run again");
      driver.log(rewind);
    }
    return rewind != null;
  }

  /** Takes back all steps if they were cut for larger workers, and returns whether so. */
  boolean rewindIfCutTooLarge() {
    boolean tooLarge = isCutTooLarge();
    if (tooLarge) {
      driver.stats.note(
          RunEvent.Type.RETRY, "the workers now have less memory, so it is cut again");
      rewindAll();
    }
    return tooLarge;
  }

  private boolean isCutTooLarge() {
    long memory = leader.workerSet().taskMemory();
    return memory > 0 && memory < cutFor && leader.dispatcher.call(_ -> schedule.outgrewHeaps());
  }

  private void rewindAll() {
    driver.log(new RewindRun(key.id(), key.epoch(), Map.of(), List.of(), List.of()));
  }

  private Optional<RewindRun> findLoss() {
    leader.dispatcher.call(_ -> schedule.takeUnreadable()).forEach(this::suspect);
    if (!lost.hasSuspects()) {
      return Optional.empty();
    }
    Set<String> up = liveNodes();
    // What was lost, and what must be done again, is worked out from the log.
    logSteps();
    List<FileRef> own = List.copyOf(steps.unadopted);
    return leader.leadership.read(state -> lost.find(state, own, up, System.nanoTime()));
  }

  private void suspect(String file, Failure.Kind kind) {
    lost.suspect(file, kind == Failure.Kind.DAMAGED, System.nanoTime());
  }

  /** Ends this replay if files are lost or tasks too large. The driver then rewinds the run. */
  private void checkFiles() {
    if (overdue.getAsBoolean()) {
      logSteps();
    }
    if (steps.logged(Run::epoch) != key.epoch() || isCutTooLarge()) {
      throw Failure.notNow("some of its work to start again");
    }
    if (findLoss().isPresent()) {
      throw Failure.damaged("files of " + key.id() + " are lost");
    }
    if (mayFallBack && lost.hasForeignSuspects()) {
      Set<String> up = liveNodes();
      Optional<String> file =
          leader.leadership.read(state -> lost.findOfInputRun(state, up, System.nanoTime()));
      if (file.isPresent()) {
        throw outOfReach(file.get());
      }
    }
  }

  <T> T needing(List<FileRef> files, Supplier<T> action) {
    return driver.patiently(
        () -> {
          try {
            return action.get();
          } catch (Failure failure) {
            for (FileRef file : files) {
              boolean damaged =
                  failure instanceof DamagedFile found && found.name().equals(file.name());
              suspect(file.name(), damaged ? Failure.Kind.DAMAGED : Failure.Kind.NOT_NOW);
            }
            throw failure;
          }
        },
        this::checkFiles);
  }

  /** Full disks are worth a retry, until the schedule gives the run up. */
  private <T> T storing(Supplier<T> action) {
    try {
      return action.get();
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.DISK_FULL) {
        throw failure;
      }
      leader.dispatcher.change(
          _ -> schedule.diskFull(failure.getMessage(), leader.dispatcher.now()));
      throwIfFailed();
      throw new Failure(Failure.Kind.NOT_NOW, failure.getMessage(), failure);
    }
  }

  private void throwIfFailed() {
    Failure failure = leader.dispatcher.call(_ -> schedule.failure());
    if (failure != null) {
      throw new Failure(Failure.Kind.JOB_ENDED, failure.getMessage(), failure);
    }
  }

  private final class Submitted<S> implements Stage<S> {
    final String name;
    final Class<S> summary;
    private final List<@Nullable Accepted<S>> decoded;
    private Consumer<Accepted<S>> listener = _ -> {};
    private int seen;

    Submitted(String name, Class<S> summary, int size) {
      this.name = name;
      this.summary = summary;
      this.decoded = new ArrayList<>(Collections.nCopies(size, null));
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public int size() {
      return decoded.size();
    }

    @Override
    public List<Accepted<S>> await() {
      awaitComplete();
      lost.awaited(name);
      decodeNew();
      return decoded.stream().map(Objects::requireNonNull).toList();
    }

    @Override
    public List<Accepted<S>> await(Consumer<Accepted<S>> listener) {
      decoded.stream().filter(Objects::nonNull).forEach(listener);
      this.listener = listener;
      return await();
    }

    /** Called while waiting too, so that little is left to do when the stage ends. */
    private void decodeNew() {
      for (AcceptedAttempt next : leader.dispatcher.call(_ -> schedule.accepted(name, seen))) {
        Accepted<S> accepted =
            new Accepted<>(Wire.decode(next.summary(), summary), next.files(), next.worker());
        decoded.set(next.task(), accepted);
        seen++;
        listener.accept(accepted);
      }
    }

    void awaitComplete() {
      BooleanSupplier over = () -> schedule.complete(name) || schedule.failure() != null;
      while (!leader.dispatcher.await(over, Duration.ZERO)) {
        driver.reachedLogEnd();
        checkFiles();
        stages.values().forEach(Submitted::decodeNew);
        leader.dispatcher.await(
            () -> over.getAsBoolean() || schedule.acceptedCount(name) > seen, CHECK_PERIOD);
      }
      throwIfFailed();
    }
  }
}
