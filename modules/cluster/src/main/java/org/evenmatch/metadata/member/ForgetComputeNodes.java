package org.evenmatch.metadata.member;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/**
 * Deletes all that the table of members says of some compute nodes. Nothing depends on a compute
 * node, so one that still runs just joins again under its id. Other ids are ignored.
 */
public record ForgetComputeNodes(List<String> ids) implements Command<Long> {
  @Override
  public Long apply(ClusterState state) {
    ids.forEach(state.members()::forgetComputeNode);
    state.files().locations().follow(state.members());
    return state.members().version();
  }

  @Override
  public Class<Long> answerType() {
    return Long.class;
  }
}
