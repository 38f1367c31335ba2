package org.evenmatch.metadata.batch;

import java.util.Objects;
import org.evenmatch.metadata.BatchList;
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
    return new Answer(
        pin.sequence(),
        Objects.requireNonNullElseGet(pin.lastChange(), () -> atMost(state.datasets(), pin)));
  }

  /** Before format 4, only the batches tell when changes took effect. */
  private static long atMost(DatasetTable table, DatasetTable.Pin pin) {
    long changed =
        table.batches(pin.dataset()).all().stream()
            .mapToLong(BatchList.Entry::added)
            .filter(added -> added <= pin.sequence())
            .reduce(table.changedAt(pin.dataset(), null), Math::max);
    return Math.min(pin.sequence(), changed);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
