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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Wire;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Hello;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.FallBack;
import org.evenmatch.metadata.run.LogDecision;
import org.evenmatch.metadata.run.RewindRun;
import org.evenmatch.schedule.LostFiles;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.RunSchedule;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.TaskPlan;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.RunEvent;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One execution of a flow on the leader. Steps that the log has are replayed from it, and the rest
 * are done and logged.
 */
final class DurableFlowContext implements FlowContext {
  private static final Logger LOG = LoggerFactory.getLogger(DurableFlowContext.class);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);
  private static final int READS_AT_ONCE = 32;

  /**
   * Flows of another format may cut their tasks differently or write other bytes. The last part
   * rises when they do within one format.
   */
  private static final String EDITION = "edition-" + Hello.FORMAT + ".2";

  final RunSchedule schedule;
  private final Coordinator leader;
  private final RunDriver driver;
  private final RunKey key;
  private final Map<String, Submitted<?>> stages = new LinkedHashMap<>();
  private final Set<FileRef> unadopted = ConcurrentHashMap.newKeySet();
  private final LostFiles lost;
  private boolean mayFallBack;

  /** The most memory for which the flow may have cut a task. */
  private long cutFor;

  DurableFlowContext(Coordinator leader, RunDriver driver, RunSchedule schedule) {
    this.leader = leader;
    this.driver = driver;
    this.schedule = schedule;
    this.key = schedule.key();
    this.lost = new LostFiles(key);
  }

  /** Takes back all steps of a run that an earlier release began. False if there were some. */
  boolean begin() {
    if (logged(run -> run.hasSteps() && run.decision(EDITION).isEmpty())) {
      driver.stats.note(RunEvent.Type.RETRY, "an earlier release began it, so it starts again");
      rewindAll();
      return false;
    }
    decide(EDITION, Boolean.class, () -> true);
    cutFor = decide("first-task-memory", Long.class, () -> leader.workerSet().taskMemory());
    return true;
  }

  @Override
  public List<Worker> workers() {
    while (true) {
      WorkerSet workerSet = leader.workerSet();
      if (workerSet.shortage() == null) {
        cutFor = Math.max(cutFor, workerSet.taskMemory());
        return workerSet.workers();
      }
      driver.reachedLogEnd();
      leader.dispatcher.await(() -> leader.workerSet().shortage() == null, CHECK_PERIOD);
    }
  }

  @Override
  public <T> T decide(String name, Class<T> type, Supplier<T> decision) {
    byte[] value = logged(run -> run.decision(name)).orElse(null);
    if (value == null) {
      byte[] proposed = Wire.encode(decision.get());
      List<FileRef> files = List.copyOf(unadopted);
      value = driver.log(new LogDecision(key.id(), key.epoch(), name, proposed, files));
      files.forEach(unadopted::remove);
    }
    lost.decided(name);
    return Wire.decode(value, type);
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
    List<TaskPlan> plans = tasks.stream().map(TaskPlan::of).toList();
    // Work that cannot be encoded must fail here, and not inside the scheduler.
    tasks.stream().findFirst().ifPresent(task -> Wire.encode(task.work()));
    awaitTurn(tasks.stream().mapToDouble(Task::cost).sum());
    List<AcceptedAttempt> accepted = logged(run -> run.accepted(name));
    driver.stats.note(RunEvent.Type.STAGE_STARTED, name);
    LOG.info("stage {} has {} tasks", name, plans.size());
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
    return new FileSource() {
      @Override
      public byte[] read(FileRef file, int offset, int length) {
        return readAll(List.of(new FileRange(file, offset, length))).getFirst();
      }

      @Override
      public List<byte[]> readAll(List<FileRange> ranges) {
        return needing(
            ranges.stream().map(FileRange::file).toList(),
            () -> Parallel.map(ranges, READS_AT_ONCE, range -> range.read(leader.files)));
      }
    };
  }

  @Override
  public FileSink sink() {
    return (content, length) -> {
      FileRef file =
          driver.patiently(
              () -> storing(() -> leader.files.sink(key.id()).save(content, length)), () -> {});
      unadopted.add(file);
      return file;
    };
  }

  /** Plays a flow up to its commit. */
  void play(Flow flow) {
    mayFallBack = flow.fallback("").isPresent();
    commit(flow.run(this));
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
  private void commit(Flow.Commit commit) {
    Map<String, Integer> sizes = new TreeMap<>();
    for (Submitted<?> stage : stages.values()) {
      stage.awaitComplete();
      sizes.put(stage.name, stage.size());
    }
    driver.reachedLogEnd();
    phase("commit");
    Set<String> own = unadopted.stream().map(FileRef::name).collect(Collectors.toSet());
    List<FileRef> kept =
        needing(
            commit.keep(),
            () -> {
              requireHolders(commit.keep(), own);
              return storing(() -> restore(commit.keep()));
            });
    CommitRun command =
        new CommitRun(
            key.id(),
            key.epoch(),
            sizes,
            kept.stream().filter(file -> own.contains(file.name())).toList(),
            kept.stream().map(FileRef::name).toList(),
            Wire.encode(commit.result()),
            driver.stats.all(),
            leader.leadership.now());
    driver.log(leader.leadership.read(command::abridged));
  }

  /** A damaged last copy stays on its disk and passes a glance, but the log will not keep it. */
  private void requireHolders(List<FileRef> kept, Set<String> unlogged) {
    Optional<String> gone =
        leader.leadership.read(
            state ->
                kept.stream()
                    .map(FileRef::name)
                    .filter(
                        name -> !unlogged.contains(name) && state.files().holders(name).isEmpty())
                    .findFirst());
    if (gone.isPresent()) {
      throw outOfReach(gone.get());
    }
  }

  private static DamagedFile outOfReach(String file) {
    return new DamagedFile(file, "no intact copy of file " + file + " is within reach");
  }

  /**
   * Makes sure of the copies of these files, and of the input, which the result's readers need too.
   * Input without a live holder cannot be copied, and the result does not wait for it.
   */
  private List<FileRef> restore(List<FileRef> kept) {
    Set<String> up = liveNodes();
    Stream<FileRef> input =
        leader
            .leadership
            .read(state -> state.datasets().pinnedFiles(key.id(), state.files()))
            .stream()
            .filter(file -> !Collections.disjoint(up, file.holders()));
    return leader
        .files
        .restore(Stream.concat(kept.stream(), input).toList())
        .subList(0, kept.size());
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
    List<FileRef> own = List.copyOf(unadopted);
    return leader.leadership.read(state -> lost.find(state, own, up, System.nanoTime()));
  }

  private void suspect(String file, Failure.Kind kind) {
    lost.suspect(file, kind == Failure.Kind.DAMAGED, System.nanoTime());
  }

  /** Ends this replay if files are lost or tasks too large. The driver then rewinds the run. */
  private void checkFiles() {
    if (logged(Run::epoch) != key.epoch() || isCutTooLarge()) {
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

  private <T> T needing(List<FileRef> files, Supplier<T> action) {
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

  private <R> R logged(Function<Run, R> reader) {
    return leader.leadership.read(state -> reader.apply(state.runs().get(key.id())));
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
