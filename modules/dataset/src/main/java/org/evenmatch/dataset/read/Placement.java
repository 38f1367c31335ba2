package org.evenmatch.dataset.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.evenmatch.task.FlowContext;

/** Spreads reading work evenly over compute threads, on a holder of the file where that is fair. */
public final class Placement {
  /** Work takes about this many times as long where its file must first be fetched. */
  private static final double REMOTE_FACTOR = 2;

  private static final class Account implements Comparable<Account> {
    private final FlowContext.Worker worker;
    private final int number;
    private double load;

    private Account(FlowContext.Worker worker, int number) {
      this.worker = worker;
      this.number = number;
    }

    /** The lightest comes first. */
    @Override
    public int compareTo(Account other) {
      return load != other.load ? Double.compare(load, other.load) : number - other.number;
    }
  }

  private final Map<String, Account> byId = new HashMap<>();
  private final TreeSet<Account> byLoad = new TreeSet<>();
  private final double fairLoad;

  /** Prepares to assign work that weighs {@code total} in all. */
  public Placement(List<FlowContext.Worker> workers, long total) {
    workers.forEach(worker -> byId.put(worker.id(), new Account(worker, byId.size())));
    byLoad.addAll(byId.values());
    fairLoad = (double) total / threads(workers);
  }

  public static int threads(List<FlowContext.Worker> workers) {
    return workers.stream().mapToInt(FlowContext.Worker::threads).sum();
  }

  /**
   * Gives work to its least loaded holder, unless that passes its share and another ends sooner.
   */
  public FlowContext.Worker assign(List<String> holders, long weight) {
    Account lightest = byLoad.first();
    Account holder = null;
    for (String id : holders) {
      Account other = byId.get(id);
      holder = other != null && (holder == null || other.compareTo(holder) < 0) ? other : holder;
    }
    double fetched = REMOTE_FACTOR * weight / lightest.worker.threads();
    double limit = Math.max(fairLoad, lightest.load + fetched);
    Account chosen =
        holder != null && holder.load + (double) weight / holder.worker.threads() <= limit
            ? holder
            : lightest;
    byLoad.remove(chosen);
    chosen.load += chosen.equals(holder) ? (double) weight / chosen.worker.threads() : fetched;
    byLoad.add(chosen);
    return chosen.worker;
  }
}
