package org.evenmatch.stage;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.cluster.Threads;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.Tally;
import org.evenmatch.schedule.Holdings;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.Result;
import org.evenmatch.schedule.Scheduler;
import org.evenmatch.schedule.Sync;
import org.evenmatch.task.Work;

/** Speaks the real protocol, and sleeps through its tasks one at a time. */
final class PretendWorker implements Holdings.Hands<PretendWorker.Job> {
  static final class Job {
    volatile Sync.Step step = Sync.Step.FETCHED;
    Thread thread;
  }

  private final Member member;
  private final double speed;
  private final Permits core = new Permits(1);
  private final Map<String, Meter> meters = new ConcurrentHashMap<>();
  private final Contact<Job> contact;

  PretendWorker(Member member, String boot, double speed, Function<Sync, Orders> leader) {
    this.member = member;
    this.speed = speed;
    Supplier<Map<String, Tally>> tallies =
        () ->
            meters.entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, e -> e.getValue().read(member.name(), boot, 0)));
    contact =
        new Contact<>(new Holdings<>(member.id(), boot, this), Scheduler.slots(1), tallies, leader);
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
    Job job = new Job();
    job.thread =
        Thread.startVirtualThread(
            () -> {
              meter.running(1);
              Result result = new Result.Failed(Failure.Kind.NOT_NOW, "cancelled", null);
              try {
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

  private Result sleep(Orders.Assignment assignment, Meter meter) {
    PretendNight.Sleep work =
        Wire.decode(assignment.work(), Work.class) instanceof PretendNight.Sleep own
            ? own
            : PretendNight.relay(assignment.inputs().getFirst().input());
    Threads.sleep(Duration.ofNanos((long) (work.nanos() / speed)));
    meter.compared(work.pairs());
    String name = FileNames.of(assignment.task().run().id(), UUID.randomUUID().toString());
    FileRef file =
        new FileRef(
            name,
            1 << 20,
            List.of(
                    member.id(),
                    LeaderBenchmark.id(0),
                    LeaderBenchmark.id(1),
                    LeaderBenchmark.id(2))
                .stream()
                .distinct()
                .limit(3)
                .toList());
    byte[] summary = Wire.encode(work.saves() || work.padding().length > 0 ? new byte[200] : true);
    return new Result.Done(
        summary, work.saves() ? 0 : 1, work.saves() ? List.of(file) : List.of(), work.pairs());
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
