package org.evenmatch.metadata.order;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.KeyedCommand;

/**
 * Ends a data set's order, if it has one, ahead of a revert. It needs no key, as any later order
 * overtakes it.
 */
public record EndOrder(String dataset) implements KeyedCommand<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    return OwnJobs.endOrder(state, dataset);
  }

  @Override
  public boolean repeats(ClusterState state) {
    return false;
  }

  @Override
  public void checkKey(ClusterState state) {}

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
