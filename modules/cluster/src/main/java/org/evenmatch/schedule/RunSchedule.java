package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.evenmatch.base.Failure;
import org.evenmatch.exchange.PartitionLocations;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.task.Input;
import org.evenmatch.task.StageProgress;
import org.jspecify.annotations.Nullable;

/** One run's stages, and what has come of their attempts. It is guarded like its scheduler. */
public final class RunSchedule {
  private static final int MAX_FAULTS = 4;

  /** So many results are logged just before a stage ends, so that its last entry is short. */
  private static final int LEAST_EARLY_BATCH = 64;

  private static final int FILLER_ORDER = 1 << 30;

  /** Tables of more tasks than this are not repeated in every assignment. */
  private static final int INLINE_TASKS = 256;

  private static final long SERVING_NANOS = 60_000_000_000L;

  final WorkerQueues queues;
  final LateTasks late;
  final FairShare share;
  private final Scheduler scheduler;
  private final RunKey key;
  private final Lineage lineage;
  private final DiskStall stall;
  private final LateSenders lateSenders = new LateSenders();
  private final Map<String, StageState> stages = new LinkedHashMap<>();
  private final List<AcceptedAttempt> unlogged = new ArrayList<>();
  private final List<String> retries = new ArrayList<>();
  private final Map<String, Failure.Kind> unreadable = new TreeMap<>();

  /** Why unfinished tasks could not fetch their input. A link may heal, so they keep trying. */
  private final Map<TaskState, String> unfetched = new LinkedHashMap<>();

  private boolean logDue;
  private boolean outgrewHeaps;

  private @Nullable Failure failure;
  private @Nullable String obstacle;

  RunSchedule(Scheduler scheduler, RunKey key) {
    this.scheduler = scheduler;
    this.key = key;
    this.share = new FairShare(scheduler);
    this.stall = new DiskStall(scheduler, this);
    this.queues = new WorkerQueues(scheduler, this);
    this.late = new LateTasks(scheduler, this);
    this.lineage = new Lineage(queues::place);
  }

  public RunKey key() {
    return key;
  }

  /** Whether a stage of this cost may be submitted. If not, the run waits and must ask again. */
  public boolean reserve(double cost, boolean mayBeLong) {
    return share.reserve(cost, mayBeLong);
  }

  /** Notes the least that all its stages will cost, so that a long run never passes for short. */
  public void expect(double cost) {
    share.expectedCost = cost;
  }

  /**
   * Makes it a run that nobody waits for. All such runs together get half of each worker's threads,
   * so that a round finds a permit and memory at once, however long their tasks are.
   */
  public void giveWay() {
    share.givesWay = true;
  }

  /** Gives tasks only to these workers, whose shares then stay even. An empty set means all. */
  public void confine(Set<String> workers) {
    queues.confine(workers);
    if (!share.givesWay) {
      late.watch(workers, scheduler.clock);
      if (2 * workers.size() < scheduler.workers.usable()) {
        scheduler.workers.all().stream()
            .filter(worker -> workers.contains(worker.id))
            .forEach(worker -> worker.servesRoundsUntil = scheduler.clock + SERVING_NANOS);
      }
    }
  }

  /** Planned cost per nanosecond, for each worker that has finished a task. */
  public Map<String, Double> speeds() {
    return queues.speeds();
  }

  /**
   * Adds a stage.
   *
   * @param logged its attempts that earlier leaders accepted
   * @param filler whether its tasks go after those of all stages that are not
   */
  public void submit(
      String name, List<TaskPlan> plans, List<AcceptedAttempt> logged, boolean filler) {
    if (stages.containsKey(name)) {
      throw new IllegalArgumentException("stage " + name + " was submitted twice");
    }
    StageState stage = new StageState(name, stages.size() + (filler ? FILLER_ORDER : 0));
    for (TaskPlan plan : plans) {
      WorkerQueue home = queues.of(scheduler.workers.find(plan.worker()));
      TaskState task = new TaskState(stage, stage.tasks.size(), plan, home);
      plan.inputs().forEach(input -> lineage.link(task, stage(input.stage()), input));
      stage.tasks.add(task);
      stage.comparisons += task.comparisons;
      queues.quota.uncounted += task.counted ? 0 : 1;
      stage.cost += task.cost;
      queues.charge(task);
    }
    stages.put(name, stage);
    share.planned(stage.cost);
    queues.quota.comparisons += stage.comparisons;
    logged.forEach(this::logged);
    queues.relieve(stage);
    stage.tasks.forEach(lineage::changed);
  }

  /** Gives the comparisons of a stage's tasks, where those were not known when it was added. */
  public void counted(String name, long[] comparisons) {
    stage(name).tasks.forEach(task -> count(task, comparisons[task.index]));
  }

  private void count(TaskState task, long comparisons) {
    if (!task.counted) {
      task.counted = true;
      task.comparisons = comparisons;
      task.stage.comparisons += comparisons;
      task.stage.comparisonsLogged += task.logged ? comparisons : 0;
      queues.quota.uncounted--;
      queues.quota.comparisons += comparisons;
      queues.charge(task);
      queues.touch(task.home);
    }
  }

  /** Lets a stage's partitions go, once no likely retry would need them. */
  public void release(String name) {
    stage(name).released = true;
    dropUnneeded();
  }

  /** Whether some stage has finished, or nearly, and so its attempts should be logged at once. */
  public boolean awaitsLog() {
    return logDue;
  }

  /** Hands over up to {@code limit} finished attempts, each of which must be settled later. */
  public List<AcceptedAttempt> takeUnlogged(int limit) {
    List<AcceptedAttempt> head = unlogged.subList(0, Math.min(limit, unlogged.size()));
    List<AcceptedAttempt> taken = List.copyOf(head);
    head.clear();
    logDue &= !unlogged.isEmpty();
    return taken;
  }

  /**
   * Takes the log's answer to a proposed attempt: the task's accepted attempt, or null if it has
   * none.
   */
  public void settle(AcceptedAttempt proposed, @Nullable AcceptedAttempt winner) {
    TaskState task = stage(proposed.stage()).tasks.get(proposed.task());
    if (winner != null) {
      logged(winner);
    } else {
      task.stage.finished--;
      task.result = null;
      task.holder = null;
      retries.add(task + " saved files on nodes that have since left");
      lineage.changed(task);
    }
  }

  public boolean complete(String stage) {
    return stage(stage).complete();
  }

  /** How many attempts of a stage are accepted. */
  public int acceptedCount(String stage) {
    return stage(stage).accepted.size();
  }

  /** The accepted attempts of a stage in the order of their acceptance, from a position on. */
  public List<AcceptedAttempt> accepted(String stage, int from) {
    return List.copyOf(stage(stage).accepted.subList(from, acceptedCount(stage)));
  }

  public List<StageProgress> progress() {
    return stages.values().stream().map(StageState::progress).toList();
  }

  /** Why the run cannot succeed, or null. */
  public @Nullable Failure failure() {
    return failure;
  }

  /** Whether a task has run out of memory alone, and no worker with more could take it. */
  public boolean outgrewHeaps() {
    return outgrewHeaps;
  }

  /** What tasks last could not do for now, or null if that has passed. */
  public @Nullable String obstacle() {
    return obstacle != null
        ? obstacle
        : unfetched.entrySet().stream()
            .filter(entry -> entry.getKey().wanted)
            .map(Map.Entry::getValue)
            .findFirst()
            .orElse(null);
  }

  /** Hands over the descriptions of retries. */
  public List<String> takeRetries() {
    List<String> taken = List.copyOf(retries);
    retries.clear();
    return taken;
  }

  /** Hands over the names of the stored files that tasks could not read, with the reason. */
  public Map<String, Failure.Kind> takeUnreadable() {
    Map<String, Failure.Kind> taken = new TreeMap<>(unreadable);
    unreadable.clear();
    return taken;
  }

  /** Where an input is now. Throws NOT_NOW while part of it is missing. */
  public Assignments.Source locate(Input input) {
    TaskRange range =
        lineage
            .range(input)
            .filter(found -> found.missing == 0)
            .orElseThrow(() -> Failure.notNow("part of " + input.stage() + " is being made again"));
    return new Assignments.Source(input, range.version(), range.table());
  }

  Assignments.Assignment assignment(Attempt attempt) {
    TaskState task = attempt.task;
    List<Assignments.Source> sources = new ArrayList<>();
    for (int i = 0; i < task.inputs.size(); i++) {
      TaskRange range = task.inputs.get(i);
      PartitionLocations table = range.producers.size() <= INLINE_TASKS ? range.table() : null;
      sources.add(new Assignments.Source(task.plan.inputs().get(i), range.version(), table));
    }
    TaskKey name = new TaskKey(key, task.stage.name, task.index);
    return new Assignments.Assignment(
        attempt.id, name, task.plan.work().get(), sources, attempt.priority);
  }

  Assignments.LiveRun live() {
    return new Assignments.LiveRun(
        key, stages.values().stream().filter(s -> s.dropped).map(s -> s.name).toList());
  }

  @Nullable TaskState task(TaskKey name) {
    StageState stage = name.run().equals(key) ? stages.get(name.stage()) : null;
    return stage == null ? null : stage.tasks.get(name.index());
  }

  /** Deals with the result of an attempt that its worker no longer holds. */
  void ended(TaskState task, WorkerState worker, AttemptResult result, long now) {
    switch (result) {
      case AttemptResult.Done done -> succeeded(task, worker, done);
      case AttemptResult.Failed failed -> failed(task, worker, failed, now);
      case AttemptResult.InputLost lost -> inputLost(task, worker, lost, now);
    }
    queues.place(task);
  }

  /** Call this when a worker has come, gone, restarted or changed its role. */
  void workerChanged(WorkerState worker) {
    WorkerQueue queue = queues.of(worker);
    // A task that still needs it drafts it again.
    queue.drafted &= !worker.ailing();
    queues.usabilityChanged(queue);
    List.copyOf(queue.outputs).forEach(lineage::changed);
  }

  void lost(WorkerState worker, String how) {
    if (queues.of(worker).charged > 0
        || !queues.of(worker).outputs.isEmpty()
        || !worker.held.isEmpty()) {
      retries.add(worker.name + " " + how);
    }
  }

  /** Keeps a dropped stage from being dropped again while some of it is being remade. */
  void starting(TaskState task) {
    if (task.stage.dropped) {
      task.stage.dropped = false;
      scheduler.runsChanged();
    }
  }

  /**
   * A stage stays until its readers' own partitions are released too. Otherwise one lost partition
   * of a reader would have the whole stage made again.
   */
  void dropUnneeded() {
    for (StageState stage : List.copyOf(stages.values()).reversed()) {
      if (stage.released
          && !stage.dropped
          && stage.complete()
          && stage.neededRanges == 0
          && stage.readers.stream().allMatch(reader -> reader.released || !reader.hasPartitions)) {
        stage.dropped = true;
        for (TaskState task : stage.tasks) {
          forgetOutput(task);
        }
        scheduler.runsChanged();
      }
    }
  }

  /** Has a task's partitions made again if they are needed. */
  void forgetOutput(TaskState task) {
    task.holder = null;
    lineage.changed(task);
  }

  private void succeeded(TaskState task, WorkerState worker, AttemptResult.Done done) {
    obstacle = null;
    unfetched.remove(task);
    stall.end();
    queues.of(worker).diskFull = false;
    noteProgress();
    count(task, done.comparisons());
    // The plan's figure may have been an estimate.
    queues.of(worker).charged += done.comparisons() - task.comparisons;
    queues.quota.finished(queues.of(worker));
    AcceptedAttempt first = task.result;
    if (first == null) {
      queues.quota.comparisons += done.comparisons() - task.comparisons;
      task.result =
          new AcceptedAttempt(
              task.stage.name,
              task.index,
              worker.id,
              worker.boot,
              done.summary(),
              done.digest(),
              done.files());
      unlogged.add(task.result);
      int left = task.stage.tasks.size() - ++task.stage.finished;
      if (left == 0 || (!logDue && unlogged.size() >= Math.max(LEAST_EARLY_BATCH, 8L * left))) {
        logDue = true;
        scheduler.listener.runChanged(key.id());
      }
    } else if (first.digest() != done.digest() || !Arrays.equals(first.summary(), done.summary())) {
      fail(
          Failure.Kind.INTERNAL,
          task + " gave a different output when " + worker.name + " made it again");
      return;
    }
    task.stage.hasPartitions |= done.digest() != 0;
    hold(task, worker, worker.boot);
  }

  private void logged(AcceptedAttempt winner) {
    TaskState task = stage(winner.stage()).tasks.get(winner.task());
    if (task.logged) {
      return;
    }
    AcceptedAttempt own = task.result;
    task.result = winner;
    task.logged = true;
    task.stage.accepted.add(winner);
    task.stage.comparisonsLogged += task.comparisons;
    task.stage.costLogged += task.cost;
    task.stage.hasPartitions |= winner.digest() != 0;
    if (own == null) {
      WorkerState worker = scheduler.workers.find(winner.worker());
      queues.rehome(task, queues.of(worker));
      task.stage.finished++;
      hold(task, worker, winner.boot());
    } else if (own.digest() != winner.digest()) {
      fail(Failure.Kind.INTERNAL, task + " gave different outputs in two attempts");
    }
  }

  private void hold(TaskState task, @Nullable WorkerState worker, String boot) {
    task.holder = worker;
    task.holderBoot = boot;
    queues.of(worker).outputs.add(task);
    lineage.changed(task);
  }

  private void failed(TaskState task, WorkerState worker, AttemptResult.Failed failed, long now) {
    if (failed.file() != null) {
      unreadable.put(failed.file(), failed.kind());
    }
    retries.add(task + " on " + worker.name + ": " + failed.message());
    if (failed.outOfMemory() && queues.retries.outgrew(task, worker)) {
      return;
    }
    outgrewHeaps |= failed.outOfMemory();
    if (failed.kind() == Failure.Kind.BAD_INPUT) {
      fail(failed.kind(), failed.message());
    } else if (failed.kind() == Failure.Kind.NOT_NOW) {
      obstacle = failed.message();
    } else if (failed.kind() == Failure.Kind.DISK_FULL) {
      obstacle = failed.message();
      task.metFullDisk = true;
      queues.of(worker).diskFull = true;
      stall.refused(worker, worker.name + " reports: " + failed.message(), now);
    } else {
      task.failedOn.add(worker);
      if (task.failedOn.size() >= MAX_FAULTS) {
        fail(
            failed.outOfMemory() ? Failure.Kind.BAD_INPUT : failed.kind(),
            "%s failed %d times: %s".formatted(task, task.failedOn.size(), failed.message()));
      }
    }
    queues.rest(queues.of(worker), now);
  }

  /** Notes that full disks have refused a file of the leader's. */
  public void diskFull(String refusal, long now) {
    stall.refused(null, refusal, now);
  }

  /** A run that has no finished task has stored nothing, and so frees nothing. */
  void noteEnd() {
    if (stages.values().stream().anyMatch(stage -> stage.finished > 0)) {
      noteProgress();
    }
  }

  /** Tells all runs that this one has got further or has ended, which may free space. */
  private void noteProgress() {
    for (RunSchedule run : scheduler.runs()) {
      run.stall.progressed(key);
    }
  }

  List<TaskState> tasks() {
    return stages.values().stream().flatMap(stage -> stage.tasks.stream()).toList();
  }

  /** Either end of the transfer may be at fault, so both make way for others. */
  private void inputLost(
      TaskState task, WorkerState reader, AttemptResult.InputLost lost, long now) {
    WorkerState source = scheduler.workers.find(lost.node());
    if (source == null || !source.up) {
      return;
    }
    if (lost.late()) {
      List<TaskState> scans = lateSenders.late(source, task, reader);
      if (!scans.isEmpty()) {
        retries.add(source.name + " is far later with its partitions than the others");
        queues.restLong(queues.of(source), now);
        scans.forEach(this::forgetOutput);
      }
      return;
    }
    String why = "%s could not read from %s: %s".formatted(task, source.name, lost.message());
    retries.add(why);
    unfetched.put(task, why);
    queues.rest(queues.of(source), now);
    queues.rest(queues.of(reader), now);
    for (TaskRange input : task.inputs) {
      for (TaskState producer : input.producers) {
        if (source.equals(producer.holder)) {
          forgetOutput(producer);
        }
      }
    }
  }

  /** Gives the run up. The first reason stays. */
  public void fail(Failure.Kind kind, String why) {
    if (failure == null) {
      failure = new Failure(kind, why);
      noteEnd();
      scheduler.listener.runChanged(key.id());
    }
  }

  private StageState stage(String name) {
    return Objects.requireNonNull(stages.get(name), () -> "there is no stage " + name);
  }
}
