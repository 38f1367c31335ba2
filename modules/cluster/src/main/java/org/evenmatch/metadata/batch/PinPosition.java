package org.evenmatch.metadata.batch;

import java.util.Objects;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Query;

/** Where the snapshot that is pinned under an id stands among its data set's changes. */
public record PinPosition(String id) implements Query<PinPosition.Answer> {
  /**
   * Two positions.
   *
   * @param lastChange that of the last load, delete, undo or drop before the snapshot. For a pin
   *     from before format 6 it is only an upper bound.
   */
  public record Answer(long position, long lastChange) {}

  @Override
  public Answer read(ClusterState state) {
    DatasetTable.Pin pin = state.datasets().requirePin(id);
    long atMost = Math.min(pin.sequence(), state.datasets().changedAt(pin.dataset(), null));
    return new Answer(pin.sequence(), Objects.requireNonNullElse(pin.lastChange(), atMost));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
