package org.evenmatch.drill;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.evenmatch.metadata.Tally;
import org.evenmatch.schedule.Holdings;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.Sync;

/** A worker of a {@link LeaderDrill}. Its tasks end as the drill's time passes. */
final class DrillWorker implements Holdings.Hands<DrillWorker.Job> {
  static final class Job {
    private final Orders.Assignment assignment;
    private final PretendNight.Attempt attempt;
    private double spent;

    private Job(Orders.Assignment assignment, PretendNight.Attempt attempt) {
      this.assignment = assignment;
      this.attempt = attempt;
    }
  }

  private final int number;
  private final String id;
  private final double speed;
  private final PretendNight night;
  private final Holdings<Job> holdings;
  private final List<Job> jobs = new ArrayList<>();
  private long compared;

  DrillWorker(int number, double speed, PretendNight night) {
    this.number = number;
    this.id = PretendLoads.id(number);
    this.speed = speed;
    this.night = night;
    this.holdings = new Holdings<>(id, id, this);
  }

  /** Works for so long, and reports. */
  Sync work(String run, long nanos) {
    jobs.sort(Comparator.comparingDouble(job -> job.assignment.priority()));
    for (double left = nanos * speed; left > 0 && !jobs.isEmpty(); ) {
      Job job = jobs.getFirst();
      job.spent += left;
      left = job.spent - job.attempt.nanos();
      if (left >= 0) {
        jobs.removeFirst();
        compared += job.attempt.result().comparisons();
        holdings.finish(job.assignment.attempt(), job.attempt.result());
      }
    }
    return holdings.sync(Map.of(run, new Tally(id, id, compared, nanos, 0)));
  }

  void obey(Orders orders) {
    holdings.obey(orders);
  }

  @Override
  public void keepRuns(List<Orders.LiveRun> runs) {}

  @Override
  public Job start(Orders.Assignment assignment) {
    jobs.add(new Job(assignment, night.attempt(assignment, number)));
    return jobs.getLast();
  }

  @Override
  public void cancel(Job job) {
    jobs.remove(job);
  }

  @Override
  public Sync.Step step(Job job) {
    return job.spent > 0 ? Sync.Step.COMPUTING : Sync.Step.FETCHED;
  }
}
