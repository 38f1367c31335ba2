package org.evenmatch.metadata;

/** Starts or stops emptying a member. Answers whether it is a member. */
public record DrainMember(String id, boolean on) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.members().find(id).ifPresent(member -> state.members().drain(member, on));
    if (!on) {
      state.files().locations().setDrained(id, false);
    }
    return state.members().contains(id);
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
