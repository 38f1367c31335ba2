package org.evenmatch.metadata.order;

import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.OrderTable;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.StandingOrder;

/**
 * Ends the work of rules that cannot publish. Those in force stay, as a halted order. Next rules
 * are refused, and leave the order as it was.
 *
 * @param seen the order's publication when the round began. After a later one, nothing changes.
 */
public record HaltOrder(String dataset, long rules, long seen, Failure.Kind kind, String reason)
    implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    StandingOrder order = state.orders().require(dataset, rules);
    if (order.next != null && order.next.id() == rules) {
      state.orders().settle(order, OrderTable.Outcome.refused(kind, reason));
      if (order.rules == null) {
        var _ = state.orders().end(dataset);
      }
    } else if (order.progress != null && order.progress.publication() == seen) {
      order.halted = reason;
      if (order.next != null && order.next.renews()) {
        cancel(state, order.next.id());
        order.next = null;
      }
    } else {
      return false;
    }
    cancel(state, rules);
    return true;
  }

  /** The committed jobs stay, so that a follow with a higher limit builds on them. */
  private void cancel(ClusterState state, long id) {
    List<Run> own = OwnJobs.of(state, dataset, id);
    OwnJobs.drop(state, dataset, run -> own.contains(run) && !run.info.state().ended());
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
