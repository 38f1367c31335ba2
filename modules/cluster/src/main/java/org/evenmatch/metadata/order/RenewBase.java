package org.evenmatch.metadata.order;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.StandingOrder;

/** Has a full job run beside the rounds of the rules in force, unless other rules are waiting. */
public record RenewBase(String dataset, long rules) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    StandingOrder order = state.orders().require(dataset, rules);
    StandingOrder.Rules own = order.rules;
    if (own == null || order.next != null) {
      return false;
    }
    long id = state.datasets().nextForCompaction();
    order.next =
        new StandingOrder.Rules(id, own.jobFile(), own.maxChurn(), own.keepDays(), true, null);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
