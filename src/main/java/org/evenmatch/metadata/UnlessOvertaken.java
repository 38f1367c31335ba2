package org.evenmatch.metadata;

import org.evenmatch.base.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Changes a data set, unless another change to it has both begun and taken effect since a {@link
 * DatasetPosition}.
 */
public record UnlessOvertaken(String dataset, long position, Command<?> change)
    implements Command<UnlessOvertaken.Answer> {
  /** The change's encoded answer, or null if it was overtaken. */
  public record Answer(byte @Nullable [] encoded) {}

  @Override
  public Answer apply(ClusterState state) {
    return new Answer(
        state.datasets().overtaken(dataset, position) ? null : Wire.encode(change.apply(state)));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
