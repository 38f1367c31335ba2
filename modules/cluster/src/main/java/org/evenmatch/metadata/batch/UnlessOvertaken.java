package org.evenmatch.metadata.batch;

import org.evenmatch.base.Wire;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.KeyedCommand;
import org.jspecify.annotations.Nullable;

/**
 * Changes a source, or for null the whole data set, unless another change that concerns it has both
 * begun and taken effect since a {@link DatasetPosition}.
 */
public record UnlessOvertaken(
    String dataset, @Nullable String source, long position, Command<?> change)
    implements Command<UnlessOvertaken.Answer> {
  /** The change's encoded answer, or null if it was overtaken, and the position now. */
  public record Answer(byte @Nullable [] encoded, long position) {}

  @Override
  public Answer apply(ClusterState state) {
    DatasetTable table = state.datasets();
    // Otherwise a repeat would be overtaken by its own first attempt.
    boolean repeats = change instanceof KeyedCommand<?> keyed && keyed.repeats(state);
    byte[] encoded = !repeats && overtaken(table) ? null : Wire.encode(change.apply(state));
    return new Answer(encoded, table.sequence());
  }

  /** Overrides concern each other and the whole data set, but no source. */
  private boolean overtaken(DatasetTable table) {
    return table.overtaken(dataset, source, position)
        || ((source == null || source.equals(ChangeOverrides.SOURCE))
            && table.overtaken(DatasetTable.overridesOf(dataset), null, position));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
