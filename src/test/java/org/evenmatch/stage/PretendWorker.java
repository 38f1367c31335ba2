package org.evenmatch.stage;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Threads;
import org.evenmatch.drill.PretendNight;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Tally;
import org.evenmatch.schedule.Holdings;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.Result;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.Sync;

/** Speaks the real protocol, and sleeps through its tasks one at a time. */
final class PretendWorker implements Holdings.Hands<PretendWorker.Job> {
  static final class Job {
    volatile Sync.Step step = Sync.Step.FETCHED;
    Thread thread;
  }

  private final int number;
  private final double speed;
  private final PretendNight night;
  private final LeaderBenchmark.Line leader;
  private final Permits core = new Permits(1);
  private final Map<String, Meter> meters = new ConcurrentHashMap<>();
  private final Set<Object> asked = ConcurrentHashMap.newKeySet();
  private final Contact<Job> contact;

  PretendWorker(
      int number, Member member, double speed, PretendNight night, LeaderBenchmark.Line leader) {
    String boot = member.id();
    this.number = number;
    this.night = night;
    this.leader = leader;
    this.speed = speed;
    Supplier<Map<String, Tally>> tallies =
        () ->
            meters.entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, e -> e.getValue().read(member.name(), boot, 0)));
    contact =
        new Contact<>(
            new Holdings<>(member.id(), boot, this),
            Scheduler.slots(1),
            tallies,
            sync -> leader.call(LeaderCalls.SYNC, sync));
    contact.start();
  }

  @Override
  public void keepRuns(List<Orders.LiveRun> runs) {
    meters.keySet().retainAll(runs.stream().map(run -> run.key().id()).toList());
  }

  @Override
  public Job start(Orders.Assignment assignment) {
    Meter meter = meters.computeIfAbsent(assignment.task().run().id(), _ -> new Meter(1, 0, null));
    Permits.Ticket ticket = core.request(assignment.priority());
    leader.tasks.increment();
    Job job = new Job();
    job.thread =
        Thread.startVirtualThread(
            () -> {
              meter.running(1);
              Result result = new Result.Failed(Failure.Kind.NOT_NOW, "cancelled", null);
              try {
                ask(assignment);
                core.await(ticket);
                job.step = Sync.Step.COMPUTING;
                result = sleep(assignment, meter);
              } catch (Failure cancelled) {
                Thread.interrupted();
              }
              core.giveBack(ticket);
              meter.running(-1);
              contact.finish(assignment.attempt(), result);
            });
    return job;
  }

  /** Asks the leader what a real worker would, once. */
  private void ask(Orders.Assignment assignment) {
    RunKey run = assignment.task().run();
    if (asked.add(run)) {
      leader.call(LeaderCalls.DECISION, new LeaderCalls.Decision(run, "job"));
    }
    for (Orders.Source source : assignment.inputs()) {
      if (source.table() == null && asked.add(source.version())) {
        leader.call(LeaderCalls.LOCATE, new LeaderCalls.Locate(run, source.input()));
      }
    }
  }

  private Result sleep(Orders.Assignment assignment, Meter meter) {
    PretendNight.Attempt attempt = night.attempt(assignment, number);
    Threads.sleep(Duration.ofNanos((long) (attempt.nanos() / speed)));
    meter.compared(attempt.result().comparisons());
    return attempt.result();
  }

  @Override
  public void cancel(Job job) {
    job.thread.interrupt();
  }

  @Override
  public Sync.Step step(Job job) {
    return job.step;
  }
}
