package org.evenmatch.metadata.reference;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** A small value that stays equal for as long as all references do. */
public record ReferencesVersion() implements Query<ReferencesVersion.Answer> {
  /** A later generation may have lost swaps, and count as many again. */
  public record Answer(long generation, long swaps) {}

  @Override
  public Answer read(ClusterState state) {
    return new Answer(
        state.members().ancestry().last().generation(), state.files().named().position());
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
