package org.evenmatch.metadata;

/** Removes a member for good. Its copies stop counting. */
public record RemoveMember(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.members().find(id).ifPresent(state.members()::remove);
    state.files().follow(state.members());
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
