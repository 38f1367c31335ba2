package org.evenmatch.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.AttemptResult;
import org.evenmatch.schedule.TaskKey;
import org.evenmatch.schedule.WorkerAttempts;
import org.evenmatch.schedule.WorkerReport;
import org.evenmatch.task.Input;

/** The real {@link WorkerAttempts}, with simulated tasks on one simulated core. */
final class SimWorker implements WorkerAttempts.AttemptExecutor<SimWorker.Job> {
  static final class Job {
    final Assignments.Assignment assignment;
    final List<Long> inputs = new ArrayList<>();
    WorkerReport.Step step = WorkerReport.Step.WAITING;
    boolean cancelled;

    Job(Assignments.Assignment assignment) {
      this.assignment = assignment;
    }
  }

  final Map<TaskKey, Long> partitions = new HashMap<>();
  final Map<String, Long> comparisons = new HashMap<>();
  private final World world;
  private final SimNode node;
  private final Program process;
  private final WorkerAttempts<Job> attempts;
  private final ArrayDeque<Job> fetched = new ArrayDeque<>();
  private SimLeader known;
  private Job computing;

  SimWorker(World world, SimNode node) {
    this.world = world;
    this.node = node;
    this.process = node.process;
    this.attempts = new WorkerAttempts<>(node.id, node.boot, this);
    process.later(world.upTo(World.MILLI), () -> process.repeat(400 * World.MILLI, this::sync));
  }

  @Override
  public void keepRuns(List<Assignments.LiveRun> runs) {
    partitions
        .keySet()
        .removeIf(
            task ->
                runs.stream()
                    .noneMatch(
                        r -> r.key().equals(task.run()) && !r.dropped().contains(task.stage())));
  }

  @Override
  public Job start(Assignments.Assignment assignment) {
    Job job = new Job(assignment);
    process.later(
        assignment.inputs().isEmpty() ? 0 : world.upTo(50 * World.MILLI), () -> fetch(job));
    return job;
  }

  @Override
  public void cancel(Job job) {
    job.cancelled = true;
    fetched.remove(job);
  }

  @Override
  public WorkerReport.Step step(Job job) {
    return job.step;
  }

  private boolean sync() {
    if (known == null || !known.process.alive || world.random.nextInt(3) == 0) {
      known = world.leader;
    }
    SimLeader leader = known;
    WorkerReport report = attempts.report(Map.of());
    leader.process.receive(
        () ->
            leader
                .answer(report)
                .ifPresent(assignments -> process.receive(() -> attempts.obey(assignments))));
    return true;
  }

  private void fetch(Job job) {
    for (Assignments.Source source : job.assignment.inputs()) {
      Input input = source.input();
      for (int task = input.firstTask(); task < input.endTask(); task++) {
        String id =
            source.table().nodes().get(source.table().nodeOfTask()[task - input.firstTask()]);
        SimNode holder = world.nodes.get(id);
        TaskKey key = new TaskKey(job.assignment.task().run(), input.stage(), task);
        Long content = holder != null && holder.awake() ? holder.worker.partitions.get(key) : null;
        if (content == null) {
          process.later(
              world.upTo(World.SECOND), () -> finish(job, new AttemptResult.InputLost(id, "gone")));
          return;
        }
        job.inputs.add(content);
      }
    }
    if (!job.cancelled) {
      job.step = WorkerReport.Step.FETCHED;
      fetched.add(job);
      computeNext();
    }
  }

  private void computeNext() {
    if (computing == null && !fetched.isEmpty()) {
      Job job = fetched.remove();
      computing = job;
      job.step = WorkerReport.Step.COMPUTING;
      SimWork work = SimWork.decode(job.assignment.work());
      // Half of the pairs count at once, as they would if the attempt were taken back midway.
      count(job, work.comparisons() / 2);
      process.later(
          (long) (work.nanos() / node.speed),
          () -> {
            computing = null;
            if (!job.cancelled) {
              count(job, work.comparisons() - work.comparisons() / 2);
              finish(job, compute(job, work));
            }
            computeNext();
          });
    }
  }

  private void count(Job job, long pairs) {
    comparisons.merge(job.assignment.task().run().id(), pairs, Long::sum);
  }

  private AttemptResult compute(Job job, SimWork work) {
    TaskKey task = job.assignment.task();
    try {
      if (!work.file().isEmpty()) {
        job.inputs.add(node.replicaManager.read(work.file()));
      }
    } catch (Failure e) {
      return new AttemptResult.Failed(e.kind(), e.getMessage(), work.file());
    }
    boolean impure = world.profile == FaultProfile.IMPURE && work.name().equals("make0");
    long output =
        impure ? world.random.nextLong() : SimWork.output(work.name(), work.salt(), job.inputs);
    if (!work.saves()) {
      partitions.put(task, output);
      return new AttemptResult.Done(new byte[0], output, List.of(), 0);
    }
    try {
      return new AttemptResult.Done(
          new byte[0],
          0,
          List.of(node.replicaManager.save(task.run().id(), output)),
          work.comparisons());
    } catch (Failure e) {
      return new AttemptResult.Failed(e.kind(), e.getMessage(), null);
    }
  }

  private void finish(Job job, AttemptResult result) {
    if (attempts.finish(job.assignment.attempt(), result)) {
      sync();
    }
  }
}
