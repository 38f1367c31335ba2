package org.evenmatch.metadata;

import org.evenmatch.base.Failure;

/** Leaves a named trace in the replicated state, with any amount of padding. */
public record Mark(String name, byte[] padding) implements Command<Boolean> {
  /** Whether the trace is there. */
  public record Find(String name) implements Query<Boolean> {
    @Override
    public Boolean read(ClusterState state) {
      return state.files().isOpen(name) || state.files().isClosed(name);
    }

    @Override
    public Class<Boolean> answerType() {
      return Boolean.class;
    }
  }

  public static Mark of(String name) {
    return new Mark(name, new byte[0]);
  }

  @Override
  public Boolean apply(ClusterState state) {
    if (name.isEmpty()) {
      throw Failure.notNow("a mark needs a name");
    }
    state.files().open(name);
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
