package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands the tasks of all runs to workers. The caller feeds in events, calls {@link #dispatch} after
 * them and {@link #tick} several times a second, all under one lock. Times are in nanoseconds.
 */
public final class Scheduler {
  private static final double ELECTION_NANOS = 5e9;

  /** Hears of things to act on. It must not call back. */
  public interface Listener {
    void assignmentsChanged(String worker);

    /** A run has failed, or has results that should be logged at once. */
    void runChanged(String run);
  }

  /**
   * A node as the cluster sees it. One that does not compute may still hold partitions.
   *
   * @param heap in bytes
   * @param unreliable whether it is likely to vanish, so that a short silence is taken for that
   * @param spare whether it takes the tasks that no node that computes can do
   */
  public record Node(
      String id,
      String name,
      String boot,
      int threads,
      boolean up,
      boolean computes,
      long heap,
      boolean unreliable,
      boolean spare) {
    /** A node among others of the same heap. */
    public Node(String id, String name, String boot, int threads, boolean up, boolean computes) {
      this(id, name, boot, threads, up, computes, 1);
    }

    /** A reliable node. */
    public Node(
        String id, String name, String boot, int threads, boolean up, boolean computes, long heap) {
      this(id, name, boot, threads, up, computes, heap, false, false);
    }
  }

  private record Turn(double load, WorkerState worker) implements Comparable<Turn> {
    @Override
    public int compareTo(Turn other) {
      int byLoad = Double.compare(load, other.load);
      return byLoad != 0 ? byLoad : Integer.compare(worker.number, other.worker.number);
    }
  }

  final Listener listener;
  final WorkerTable workers = new WorkerTable(this);
  public final Roster roster = new Roster(workers);
  private final Map<String, RunSchedule> runs = new LinkedHashMap<>();

  /** Workers that may be able to start something, and those that found nothing when last tried. */
  private final SequencedSet<WorkerState> due = new LinkedHashSet<>();

  private final Set<WorkerState> withoutWork = new LinkedHashSet<>();
  private final PriorityQueue<Turn> turns = new PriorityQueue<>();
  private @Nullable List<Assignments.LiveRun> liveRuns;
  private long nextAttempt;

  /** The time of the last tick or dispatch, which answers follow at once. */
  long clock;

  /** Attempts are numbered from {@code firstAttempt}, which is random so that terms differ. */
  public Scheduler(long firstAttempt, Listener listener) {
    this.nextAttempt = firstAttempt;
    this.listener = listener;
  }

  /** How many attempts a worker runs at once: some fetch or save while the others compute. */
  public static int slots(int threads) {
    return threads + 2 + threads / 4;
  }

  /** How many more it runs if they are of short runs, so that those never wait for a long task. */
  public static int urgentSlots(int threads) {
    return 1 + threads / 4;
  }

  /** Starts a run, in place of any other epoch of it. */
  public RunSchedule open(RunKey key) {
    close(key.id());

    RunSchedule run = new RunSchedule(this, key);
    runs.put(key.id(), run);
    runsChanged();
    return run;
  }

  public void close(String id) {
    RunSchedule run = runs.remove(id);
    if (run != null) {
      for (WorkerState worker : workers.all()) {
        worker.held.stream().filter(a -> a.run.equals(run)).toList().forEach(this::takeBack);
      }
      run.noteEnd();
      runsChanged();
    }
  }

  /** Takes the full list of the cluster's nodes. */
  public void setNodes(List<Node> nodes, long now) {
    workers.setNodes(nodes, now);
  }

  /** Takes a worker's message. False if it is out of date, or from a process not known to be up. */
  public boolean receive(WorkerReport workerReport, long now) {
    WorkerState worker = workers.find(workerReport.worker());
    if (worker == null
        || !worker.up
        || !worker.boot.equals(workerReport.boot())
        || workerReport.sequence() < worker.sequence) {
      return false;
    }
    boolean first = worker.sequence == 0;
    workers.heard(worker, workerReport.sequence(), now);
    for (int i = worker.held.size() - 1; i >= 0; i--) {
      Attempt attempt = worker.held.get(i);
      // A deposed leader may have told the worker to drop it.
      if (attempt.unconfirmed == null && !workerReport.holds(attempt.id)) {
        takeBack(attempt);
        attempt.run.queues.place(attempt.task);
      }
    }
    for (WorkerReport.Report report : workerReport.attempts()) {
      Attempt attempt = worker.find(report.attempt());
      boolean timed = attempt != null;
      if (attempt == null) {
        attempt = adopt(worker, report, first, now);
      }
      if (attempt != null) {
        advance(attempt, report, timed, now);
      }
    }
    if (first || worker.relieved) {
      due.add(worker);
    }
    worker.relieved = false;
    return true;
  }

  /** Notes that a worker has scored more pairs, and so is not stuck. */
  public void progressed(String worker, long now) {
    workers.get(worker).progressedAt = now;
  }

  /**
   * Whether the worker's attempts differ from the unfinished ones that it reported in this message.
   * That its results have come is no news: telling it would only bring another message.
   */
  public boolean hasNews(WorkerReport workerReport) {
    List<Attempt> held = workers.get(workerReport.worker()).held;
    int unfinished = 0;
    for (WorkerReport.Report report : workerReport.attempts()) {
      unfinished += report.result() == null ? 1 : 0;
    }
    for (Attempt attempt : held) {
      if (attempt.unconfirmed != null) {
        return true;
      }
    }
    return held.size() != unfinished;
  }

  /** Whether the worker has all that it can hold, and more in its queue. */
  public boolean isSaturated(String id) {
    WorkerState worker = workers.get(id);
    boolean queued = false;
    for (RunSchedule run : runs.values()) {
      if (run.share.urgent()) {
        return false;
      }
      queued |= !run.queues.of(worker).queue.isEmpty();
    }
    return queued && !worker.hasRoom(lookaheadNanos());
  }

  /** Whether the worker holds nothing, and every live run is confined to others. */
  public boolean isBystander(String id) {
    WorkerState worker = workers.get(id);
    for (RunSchedule run : runs.values()) {
      if (!run.queues.of(worker).excluded || run.queues.of(worker).drafted) {
        return false;
      }
    }
    return worker.held.isEmpty();
  }

  /** Whether the worker's held call should be answered now, so that its silence would show. */
  public boolean wantsSignOf(String id) {
    return workers.get(id).signWanted;
  }

  public Assignments assignments(WorkerReport report, long pauseMillis) {
    List<Long> keep = new ArrayList<>();
    List<Assignments.Assignment> start = new ArrayList<>();
    WorkerState worker = workers.get(report.worker());
    if (report.sequence() == worker.sequence) {
      worker.quietUntil = worker.heardAt + pauseMillis * 1_000_000;
      worker.dueAt = clock + pauseMillis * 1_000_000;
      worker.awaited = true;
    }
    for (Attempt attempt : worker.held) {
      keep.add(attempt.id);
      if (attempt.unconfirmed != null) {
        start.add(attempt.unconfirmed);
      }
    }
    return new Assignments(
        report.sequence(), worker.sequence, keep, start, liveRuns(), pauseMillis);
  }

  /** The same list until it changes. */
  public List<Assignments.LiveRun> liveRuns() {
    if (liveRuns == null) {
      liveRuns = runs.values().stream().map(RunSchedule::live).toList();
    }
    return liveRuns;
  }

  /**
   * Ends back-offs, notices silent workers, and lets idle workers look again for work to take over.
   */
  public void tick(long now) {
    clock = now;
    workers.noticeSilence(now);
    for (RunSchedule run : runs.values()) {
      run.queues.tick(now);
      run.late.tick(now);
      run.dropUnneeded();
    }
    if (!runs.isEmpty()) {
      offerWork(null);
    }
  }

  /** Gives out tasks one at a time, always to the worker that holds the fewest. */
  public void dispatch(long now) {
    clock = now;
    while (!due.isEmpty() || !turns.isEmpty()) {
      // Emptied one by one, as clearing a set takes as long as its largest size ever.
      while (!due.isEmpty()) {
        WorkerState next = due.removeFirst();
        turns.add(new Turn((double) next.held.size() / next.threads, next));
      }
      WorkerState worker = turns.remove().worker;
      // Before its first message, a worker may hold attempts of an earlier leader.
      if (!worker.able() || worker.sequence == 0) {
        withoutWork.remove(worker);
      } else if (feedOverdue(worker, now)) {
        due.add(worker);
      } else if (!worker.hasRoom(lookaheadNanos())) {
        withoutWork.remove(worker);
        if (feedAhead(worker, now)) {
          due.add(worker);
        }
      } else if (feed(worker, now)) {
        due.add(worker);
      } else {
        withoutWork.add(worker);
      }
    }
  }

  Collection<RunSchedule> runs() {
    return runs.values();
  }

  /**
   * Has one worker, or every one that found none last time, look for a task at the next dispatch.
   */
  void offerWork(@Nullable WorkerState worker) {
    if (worker != null) {
      due.add(worker);
    } else if (!withoutWork.isEmpty()) {
      due.addAll(withoutWork);
      withoutWork.clear();
    }
  }

  void runsChanged() {
    liveRuns = null;
  }

  /** Forgets an attempt. The caller places its task again. */
  void takeBack(Attempt attempt) {
    WorkerState worker = attempt.worker;
    worker.held.remove(attempt);
    worker.relieved = true;
    attempt.task.attempts.remove(attempt);
    attempt.run.queues.touch(attempt.run.queues.of(worker));
    due.add(worker);
    listener.assignmentsChanged(worker.id);
  }

  /** Call this when a worker has come, gone, restarted, fallen silent or changed its role. */
  void workerChanged(WorkerState worker, boolean gone) {
    runs.values().forEach(run -> run.workerChanged(worker));
    while (gone && !worker.held.isEmpty()) {
      abandon(worker.held.getFirst());
    }
    due.add(worker);
  }

  /** Places a task again whose worker is away. That may be alive, and score its pairs anyway. */
  void abandon(Attempt attempt) {
    attempt.run.queues.of(attempt.worker).charged += attempt.task.comparisons;
    takeBack(attempt);
    attempt.run.queues.place(attempt.task);
  }

  /**
   * The work that a worker holds beyond its slots. In a large cluster it is enough to report
   * several tasks at once. If no other run would wait behind it, it lasts through a change of
   * leader.
   */
  private double lookaheadNanos() {
    return Math.clamp(workers.usable() * 2e6, runs.size() == 1 ? ELECTION_NANOS : 5e7, 1e10);
  }

  /** The runs that a worker may serve, in the order in which it should. */
  private List<RunSchedule> inTurn(WorkerState worker) {
    List<RunSchedule> order = new ArrayList<>(runs.size());
    for (RunSchedule run : runs.values()) {
      if (run.queues.of(worker).usable() && run.failure() == null && worker.admits(run)) {
        order.add(run);
      }
    }
    order.sort(Comparator.comparing(run -> run.share.priority()));
    return order;
  }

  /** Gives a full worker a task that goes before most of those that it holds. */
  private boolean feedAhead(WorkerState worker, long now) {
    return feedOwn(worker, inTurn(worker), worker::hasRoomAhead, now);
  }

  private boolean feedOwn(
      WorkerState worker,
      List<RunSchedule> order,
      BiPredicate<RunSchedule, TaskState> fits,
      long now) {
    for (RunSchedule run : order) {
      TaskState task = run.queues.next(run.queues.of(worker), now);
      if (task != null && fits.test(run, task)) {
        assign(run, task, worker, now);
        return true;
      }
    }
    return false;
  }

  private boolean feed(WorkerState worker, long now) {
    List<RunSchedule> order = inTurn(worker);
    return feedOwn(worker, order, (_, _) -> true, now)
        || steal(worker, order, (queues, thief) -> queues.offer(thief, now), (_, _) -> true, now);
  }

  /** Gives a worker a straggler's task that goes before its own. */
  private boolean feedOverdue(WorkerState worker, long now) {
    return steal(
        worker,
        inTurn(worker),
        (queues, thief) -> queues.overdue(thief, now),
        worker::hasRoomAhead,
        now);
  }

  private boolean steal(
      WorkerState worker,
      List<RunSchedule> order,
      BiFunction<WorkerQueues, WorkerQueue, WorkStealer.@Nullable Offer> search,
      BiPredicate<RunSchedule, TaskState> fits,
      long now) {
    if (worker.relieved) {
      return false;
    }
    for (RunSchedule run : order) {
      WorkerQueue thief = run.queues.of(worker);
      WorkStealer.Offer offer = search.apply(run.queues, thief);
      if (offer != null && worker.mayHelp(run, now) && fits.test(run, offer.task())) {
        run.queues.take(offer, thief);
        assign(run, offer.task(), worker, now);
        return true;
      }
    }
    return false;
  }

  void assign(RunSchedule run, TaskState task, WorkerState worker, long now) {
    Attempt attempt = hold(nextAttempt++, run, task, worker, now);
    attempt.unconfirmed = run.assignment(attempt);
    listener.assignmentsChanged(worker.id);
  }

  /**
   * Takes over an attempt that is of use though not known: one that the worker got from an earlier
   * leader or before it was away, or one that was taken back just as it got further.
   */
  private @Nullable Attempt adopt(
      WorkerState worker, WorkerReport.Report report, boolean first, long now) {
    RunSchedule run = runs.get(report.task().run().id());
    TaskState task = run == null ? null : run.task(report.task());
    if (run == null || task == null || !task.wanted) {
      return null;
    }
    boolean useful;
    if (report.result() != null) {
      useful = report.result() instanceof AttemptResult.Done;
    } else if (report.step() == WorkerReport.Step.WAITING) {
      useful = first && task.ready() && task.attempts.isEmpty();
    } else {
      useful = first || (task.attempts.isEmpty() && !task.inputs.isEmpty());
    }
    if (!useful) {
      return null;
    }
    if (!task.attempts.isEmpty()) {
      // The other worker may have begun, even if it has not said so yet.
      task.home.charged += task.comparisons;
    }
    for (Attempt other : List.copyOf(task.attempts)) {
      if (other.unconfirmed != null) {
        takeBack(other);
      }
    }
    return hold(report.attempt(), run, task, worker, now);
  }

  private Attempt hold(long id, RunSchedule run, TaskState task, WorkerState worker, long now) {
    if (worker.held.isEmpty()) {
      worker.markedAt = now;
      worker.progressedAt = now;
    }
    // Readers wait for a task that is made again.
    Priority priority = task.result != null ? Priority.FIRST : run.share.priority();
    Attempt attempt = new Attempt(id, run, task, worker, priority, now);
    attempt.step = task.ready() ? WorkerReport.Step.WAITING : WorkerReport.Step.FETCHED;
    run.share.handedOut(task.cost);
    worker.hold(attempt);
    task.attempts.add(attempt);
    run.starting(task);
    run.queues.rehome(task, run.queues.of(worker));
    run.queues.place(task);
    run.queues.touch(task.home);
    return attempt;
  }

  private void advance(Attempt attempt, WorkerReport.Report report, boolean timed, long now) {
    attempt.unconfirmed = null;
    if (attempt.pulse != report.pulse()) {
      attempt.pulse = report.pulse();
      attempt.worker.progressedAt = now;
    }
    if (attempt.step != report.step()) {
      attempt.step = report.step();
      attempt.run.queues.touch(attempt.run.queues.of(attempt.worker));
    }
    AttemptResult result = report.result();
    if (result != null) {
      if (timed && result instanceof AttemptResult.Done) {
        WorkerQueue queue = attempt.run.queues.of(attempt.worker);
        queue.doneCost += attempt.task.cost;
        double nanos = attempt.worker.finished(attempt.task, now, Math.max(1, workers.usable()));
        queue.doneNanos += nanos;
        queue.pace.finished(attempt.task, nanos);
        attempt.run.late.finished(attempt, now);
      }
      takeBack(attempt);
      attempt.run.ended(attempt.task, attempt.worker, result, now);
    }
  }
}
