package org.evenmatch.metadata.order;

import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.reference.KeepOldIds;
import org.evenmatch.metadata.reference.SwapOnce;

/**
 * A user's change of a catalogue, which either ends the data set's order or is refused by it.
 *
 * @param ends false for a publication
 */
public record BesideOrder(String dataset, boolean ends, SwapOnce change)
    implements KeyedCommand<SwapOnce.Answer> {
  public static Failure followed(String dataset) {
    return Failure.badInput(
        "%1$s is followed, so the cluster publishes it; to publish by hand, first run `evenmatch follow --stop %1$s`"
            .formatted(dataset));
  }

  @Override
  public SwapOnce.Answer apply(ClusterState state) {
    boolean isNew = !repeats(state);
    if (isNew && !ends && state.orders().find(dataset).isPresent()) {
      throw followed(dataset);
    }
    SwapOnce.Answer answer = change.apply(state);
    KeepOldIds.forgetUnneeded(state, dataset);
    if (isNew && ends && answer.receipt() != null) {
      var _ = OwnJobs.endOrder(state, dataset);
    }
    return answer;
  }

  @Override
  public boolean repeats(ClusterState state) {
    return change.repeats(state);
  }

  @Override
  public void checkKey(ClusterState state) {
    change.checkKey(state);
  }

  @Override
  public Class<SwapOnce.Answer> answerType() {
    return SwapOnce.Answer.class;
  }
}
