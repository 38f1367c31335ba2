package org.evenmatch.metadata.legacy;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.member.RemoveDrained;

/** As {@link RemoveDrained}, but also if the drain was cancelled. */
public record RemoveMember(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    RemoveDrained.remove(id, state);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
