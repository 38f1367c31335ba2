package org.evenmatch.metadata;

import java.util.Optional;
import org.evenmatch.base.Failure;

/** Forgets an ended run and the runs built on it. Answers whether there was such a run. */
public record DropRun(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    Optional<Run> run = state.runs().find(id);
    if (run.isEmpty()) {
      return false;
    }
    if (!run.get().info.state().ended()) {
      throw Failure.badInput(id + " is " + run.get().info.state().label() + "; cancel it first");
    }
    for (RunInfo other : state.runs().all()) {
      if (other.id().equals(id) || id.equals(other.parent())) {
        state.runs().remove(other.id());
        state.files().release(other.id());
        state.datasets().unpin(other.id());
      }
    }
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
