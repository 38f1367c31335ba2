package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.plan.Granularity;
import org.evenmatch.plan.Planner;
import org.jspecify.annotations.Nullable;

/**
 * Plays the night's tiles in simulated time: the real planner, scheduler and worker protocol, on
 * unequal one-core machines with late messages. {@code TileStage WORKERS SEEDS} prints a table.
 */
public final class TileStage implements Scheduler.Listener {
  private static final double SECOND = 1e9;
  private static final double PAIRS_PER_WORKER = 667e6;
  private static final double DISTINCT_NANOS = 25;
  private static final double REPETITIVE_NANOS = 2.5;

  /** How the machines differ. */
  enum Machines {
    EQUAL,
    /** Nine in ten lie within a factor of two. */
    UNEQUAL,
    /** One in five has half the speed. */
    SOME_SLOW,
    /** Unequal, and one in a hundred stops for up to 8 s. */
    STALLING
  }

  /**
   * What came of a stage.
   *
   * @param overIdeal its time over that of perfectly shared computing
   * @param moved the share of pairs that a worker other than the planned one scored
   * @param copies the sub-blocks that workers used, over those that the plan gave them
   */
  record Outcome(
      double seconds,
      double overIdeal,
      double maxOverMean,
      double moved,
      double copies,
      double messages) {}

  private record Copy(String worker, int block, int subBlock) {}

  private record Event(double time, long order, Runnable action) {}

  private static final class Job {
    final Assignments.Assignment assignment;
    WorkerReport.Step step = WorkerReport.Step.FETCHED;
    boolean fetched;

    Job(Assignments.Assignment assignment) {
      this.assignment = assignment;
    }
  }

  /** A worker, and the leader's end of its long poll. */
  private final class Machine implements WorkerAttempts.AttemptExecutor<Job> {
    final String id;
    final double speed;
    final WorkerAttempts<Job> attempts;
    final List<Job> waiting = new ArrayList<>();
    final List<Job> running = new ArrayList<>();
    double stallsAt = Double.MAX_VALUE;
    double stallsUntil;
    double pairs;
    int lastTask = -2;
    @Nullable Job computing;
    double computingSince;
    double computingUntil;
    long awaited;
    long sent;
    @Nullable WorkerReport poll;

    Machine(String id, double speed) {
      this.id = id;
      this.speed = speed;
      this.attempts = new WorkerAttempts<>(id, "boot", this);
    }

    void after(double nanos, Runnable action) {
      boolean stalled = now < stallsUntil && now + nanos > stallsAt;
      later(stalled ? nanos + stallsUntil - Math.max(now, stallsAt) : nanos, action);
    }

    void send() {
      WorkerReport report = attempts.report(Map.of());
      sent = report.sequence();
      awaited = sent;
      later(delay(), () -> arrive(report));
    }

    void arrive(WorkerReport report) {
      messages++;
      if (scheduler.receive(report, (long) now)) {
        scheduler.progressed(id, (long) now);
        poll = report;
        woken.add(this);
        later(period, () -> answer(report));
      }
    }

    void answer(@Nullable WorkerReport report) {
      if (report != null && report.equals(poll)) {
        poll = null;
        Assignments assignments =
            scheduler.assignments(report, scheduler.isSaturated(id) ? (long) (period / 1e6) : 0);
        after(delay(), () -> obey(assignments));
      }
    }

    void obey(Assignments assignments) {
      attempts.obey(assignments);
      if (awaited == assignments.sequence()) {
        awaited = 0;
        after(
            assignments.pauseMillis() * 1e6,
            () -> {
              if (sent == assignments.sequence()) {
                send();
              }
            });
      }
    }

    void advance() {
      waiting.sort(Comparator.comparing(job -> job.assignment.priority()));
      while (running.size() < Scheduler.slots(1) && !waiting.isEmpty()) {
        Job job = waiting.removeFirst();
        running.add(job);
        int task = job.assignment.task().index();
        double fetch = random.nextDouble(0.1, 0.4) * (Math.abs(task - lastTask) == 1 ? 0.5 : 1);
        lastTask = task;
        after(fetch * SECOND, () -> fetched(job));
      }
      if (computing == null) {
        running.stream()
            .filter(job -> job.fetched && job.step != WorkerReport.Step.COMPUTING)
            .findFirst()
            .ifPresent(this::compute);
      }
    }

    void fetched(Job job) {
      job.fetched = true;
      advance();
    }

    void compute(Job job) {
      double nanos = plan(job).cost() / speed * Math.exp(random.nextGaussian(0, 0.1));
      job.step = WorkerReport.Step.COMPUTING;
      computing = job;
      computingSince = now;
      computingUntil = now + nanos;
      after(
          nanos,
          () -> {
            if (job.equals(computing)) {
              stopComputing(job);
              after(random.nextDouble(0.03, 0.15) * SECOND, () -> finish(job));
              advance();
            }
          });
    }

    void stopComputing(Job job) {
      double share = Math.min(1, (now - computingSince) / (computingUntil - computingSince));
      pairs += share * plan(job).comparisons();
      moved += plan(job).worker().equals(id) ? 0 : share * plan(job).comparisons();
      computing = null;
    }

    void finish(Job job) {
      long attempt = job.assignment.attempt();
      if (running.remove(job)) {
        copiesOf(tasks.get(job.assignment.task().index()), id).forEach(copies::add);
        attempts.finish(
            attempt, new AttemptResult.Done(new byte[0], 0, List.of(), plan(job).comparisons()));
        if (awaited != 0 || attempts.othersOfStage(attempt) < Scheduler.slots(1)) {
          send();
        }
        advance();
      }
    }

    @Override
    public void keepRuns(List<Assignments.LiveRun> runs) {}

    @Override
    public Job start(Assignments.Assignment assignment) {
      Job job = new Job(assignment);
      waiting.add(job);
      advance();
      return job;
    }

    @Override
    public void cancel(Job job) {
      waiting.remove(job);
      running.remove(job);
      if (job.equals(computing)) {
        stopComputing(job);
      }
      after(0, this::advance);
    }

    @Override
    public WorkerReport.Step step(Job job) {
      return job.step;
    }
  }

  private final Scheduler scheduler = new Scheduler(1, this);
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingDouble(Event::time).thenComparingLong(Event::order));
  private final Map<String, Machine> machines = new HashMap<>();
  private final SequencedSet<Machine> woken = new LinkedHashSet<>();
  private final SplittableRandom random;
  private final List<TaskPlan> plans;
  private final List<Planner.TileTask> tasks = new ArrayList<>();
  private final Set<Copy> copies = new HashSet<>();
  private final double period;
  private double now;
  private long order;
  private long messages;
  private double moved;

  TileStage(int workers, Machines kind, long seed) {
    random = new SplittableRandom(seed);
    period = Math.max(500, workers * 2) * 1e6;
    plans = plan(workers);
    List<Scheduler.Node> nodes = new ArrayList<>();
    for (int i = 0; i < workers; i++) {
      double speed =
          switch (kind) {
            case EQUAL -> 1;
            case SOME_SLOW -> i % 5 == 0 ? 0.5 : 1;
            case UNEQUAL, STALLING -> Math.exp(random.nextGaussian(0, 0.2));
          };
      Machine machine = new Machine("w" + i, speed);
      if (kind == Machines.STALLING && i % 100 == 0) {
        machine.stallsAt = random.nextDouble(1, 10) * SECOND;
        machine.stallsUntil = machine.stallsAt + random.nextDouble(8) * SECOND;
      }
      machines.put(machine.id, machine);
      nodes.add(new Scheduler.Node(machine.id, machine.id, "boot", 1, true, true));
      machine.send();
    }
    scheduler.setNodes(nodes, 0);
  }

  public static void main(String[] args) {
    System.out.println(
        "machines   seconds  over ideal  worst max/mean  moved  copies  messages a worker");
    for (Machines kind : Machines.values()) {
      List<Outcome> all =
          IntStream.range(0, Integer.parseInt(args[1]))
              .parallel()
              .mapToObj(seed -> new TileStage(Integer.parseInt(args[0]), kind, seed).play())
              .toList();
      System.out.printf(
          "%-10s %7.2f %11.3f %15.3f %5.1f%% %7.3f %18.1f%n",
          kind,
          mean(all, Outcome::seconds),
          mean(all, Outcome::overIdeal),
          all.stream().mapToDouble(Outcome::maxOverMean).max().orElseThrow(),
          100 * mean(all, Outcome::moved),
          mean(all, Outcome::copies),
          mean(all, Outcome::messages));
    }
  }

  Outcome play() {
    RunSchedule run = scheduler.open(new RunKey("run", 0));
    run.submit("tiles", plans, List.of(), false);
    tick();
    while (!run.complete("tiles")) {
      Event event = events.remove();
      now = event.time;
      event.action.run();
      scheduler.dispatch((long) now);
      run.takeUnlogged(Integer.MAX_VALUE).forEach(attempt -> run.settle(attempt, attempt));
      while (!woken.isEmpty()) {
        Machine machine = woken.removeFirst();
        WorkerReport poll = machine.poll;
        if (poll != null && (scheduler.hasNews(poll) || scheduler.isSaturated(machine.id))) {
          machine.answer(poll);
        }
      }
    }
    List<Machine> all = List.copyOf(machines.values());
    double ideal = plans.stream().mapToDouble(TaskPlan::cost).sum() / all.size();
    var pairs = all.stream().mapToDouble(machine -> machine.pairs).summaryStatistics();
    return new Outcome(
        now / SECOND,
        now * mean(all, machine -> machine.speed) / ideal,
        pairs.getMax() / pairs.getAverage(),
        moved / pairs.getSum(),
        (double) copies.size()
            / tasks.stream()
                .flatMap(task -> copiesOf(task, "w" + task.worker()))
                .distinct()
                .count(),
        (double) messages / all.size());
  }

  /** The generator's big blocks. Every second one is distinct. */
  private List<TaskPlan> plan(int workers) {
    long pairs = (long) (PAIRS_PER_WORKER * workers);
    Granularity granularity = Granularity.of(pairs, new int[0], workers, 1 << 28);
    IntToDoubleFunction size =
        n -> 4e5 * Math.sqrt(workers / 1e3) * Math.min(1, Math.pow(5.0 / n, 1.2));
    List<Planner.HeavyBlock> blocks = new ArrayList<>();
    for (int n = 1; size.applyAsDouble(n) > granularity.subBlockSize(); n++) {
      int parts = (int) Math.ceil(size.applyAsDouble(n) / granularity.subBlockSize());
      long side = (long) (size.applyAsDouble(n) / parts);
      long[] tiles = new long[parts * (parts + 1) / 2];
      Arrays.fill(tiles, side * side * parts / (parts + 1));
      blocks.add(
          new Planner.HeavyBlock(
              parts, tiles, n % 2 == 1 ? DISTINCT_NANOS : REPETITIVE_NANOS, -1, 0));
    }
    double[] equal = new double[workers];
    Arrays.fill(equal, 1);
    tasks.addAll(new Planner(workers).assignHeavy(blocks, granularity, equal));
    return tasks.stream()
        .map(
            task ->
                new TaskPlan(
                    () -> new byte[0],
                    List.of(),
                    "w" + task.worker(),
                    task.pairs(),
                    task.pairs() * blocks.get(task.block()).cost()))
        .toList();
  }

  private static Stream<Copy> copiesOf(Planner.TileTask task, String worker) {
    return task.tiles().stream()
        .flatMap(tile -> Stream.of(tile.row(), tile.column()))
        .map(subBlock -> new Copy(worker, task.block(), subBlock));
  }

  private static <T> double mean(List<T> items, ToDoubleFunction<T> figure) {
    return items.stream().mapToDouble(figure).average().orElseThrow();
  }

  private TaskPlan plan(Job job) {
    return plans.get(job.assignment.task().index());
  }

  private void tick() {
    scheduler.tick((long) now);
    later(period / 10, this::tick);
  }

  private double delay() {
    return random.nextDouble(0.03, 0.1) * SECOND;
  }

  private void later(double nanos, Runnable action) {
    events.add(new Event(now + nanos, order++, action));
  }

  @Override
  public void assignmentsChanged(String worker) {
    woken.add(machines.get(worker));
  }

  @Override
  public void runChanged(String run) {}
}
