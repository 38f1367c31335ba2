package org.evenmatch.metadata.order;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.StandingOrder;

/**
 * Records that a new base differs from the chain of jobs that it replaces. It answers false for a
 * repeat, and if the job is no longer the order's new base.
 */
public record NoteMismatch(String dataset, String base, String how, long time)
    implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    StandingOrder order = state.orders().find(dataset).orElse(null);
    StandingOrder.Rules next = order == null ? null : order.next;
    if (order == null
        || next == null
        || order.awaitsMending()
        || OwnJobs.of(state, dataset, next.id()).stream()
            .noneMatch(run -> run.info.id().equals(base))) {
      return false;
    }
    order.mismatch = new StandingOrder.Mismatch(next.id(), how, time);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
