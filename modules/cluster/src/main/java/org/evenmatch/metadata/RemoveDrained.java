package org.evenmatch.metadata;

/** Removes a member, unless its drain was cancelled. Answers whether it is gone. */
public record RemoveDrained(String id) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    if (state.files().locations().isDrained(id)) {
      new RemoveMember(id).apply(state);
    }
    return !state.members().contains(id);
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
