package org.evenmatch.dataset;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.evenmatch.task.FlowContext;

/** Spreads reading work evenly over compute threads, on a holder of the file where that is fair. */
public final class Placement {
  private static final class Account {
    private final FlowContext.Worker worker;
    private final int number;
    private double load;

    private Account(FlowContext.Worker worker, int number) {
      this.worker = worker;
      this.number = number;
    }
  }

  private static final Comparator<Account> LIGHTEST =
      Comparator.<Account>comparingDouble(account -> account.load)
          .thenComparingInt(account -> account.number);

  private final Map<String, Account> byId = new HashMap<>();
  private final TreeSet<Account> byLoad = new TreeSet<>(LIGHTEST);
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

  /** Gives work to its least loaded holder, or past that one's fair share, to the least loaded. */
  public FlowContext.Worker assign(List<String> holders, long weight) {
    Account lightest = byLoad.first();
    Account chosen =
        holders.stream()
            .map(byId::get)
            .filter(Objects::nonNull)
            .min(LIGHTEST)
            .filter(
                holder ->
                    holder.load <= lightest.load
                        || holder.load + (double) weight / holder.worker.threads() <= fairLoad)
            .orElse(lightest);
    byLoad.remove(chosen);
    chosen.load += (double) weight / chosen.worker.threads();
    byLoad.add(chosen);
    return chosen.worker;
  }
}
