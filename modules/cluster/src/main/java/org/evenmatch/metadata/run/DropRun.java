package org.evenmatch.metadata.run;

import java.util.List;
import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;

/**
 * Forgets an ended run and the runs built on it, and frees their files once nobody reads them.
 * Answers whether there was such a run.
 */
public record DropRun(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    Optional<Run> run = state.runs().find(id);
    if (run.isEmpty() || state.runs().readers().isDropped(id)) {
      return false;
    }
    if (!run.get().info.state().ended()) {
      throw Failure.badInput(id + " is " + run.get().info.state().label() + "; cancel it first");
    }
    if (run.get().info.kind().equals(Compactions.JOB)) {
      state.runs().recoveredAt = null;
      state.keepRecovery();
      if (!run.get().ofOrder()) {
        state.members().lostHistories().giveUpRun(state, id);
      }
    }
    state.runs().unlist(id);
    removeUnread(state);
    return true;
  }

  public static void removeUnread(ClusterState state) {
    state.runs().dropUnheld();
    List<String> unread = state.runs().readers().takeUnread(state.runs().inputsInUse());
    for (String dropped : unread) {
      for (RunInfo other : state.runs().all()) {
        if (other.id().equals(dropped) || dropped.equals(other.parent())) {
          state.runs().remove(other.id());
          // No checkpoint is taken meanwhile, and only readers' runs can be dropped.
          if (state.recoveryMayBeUndone()) {
            state.files().release(other.id());
          } else {
            state.files().releaseDropped(other.id());
          }
          state.datasets().unpin(other.id());
        }
      }
    }
    if (!unread.isEmpty()) {
      // An unfinished child has gone with its parent, and may have had inputs.
      removeUnread(state);
    }
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
