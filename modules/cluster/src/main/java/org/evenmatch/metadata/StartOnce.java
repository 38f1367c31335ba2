package org.evenmatch.metadata;

/** Starts a run whose key outlasts its drop, so that a late repeat starts no second one. */
public record StartOnce(StartRun start) implements KeyedCommand<FindRun.Answer> {
  @Override
  public FindRun.Answer apply(ClusterState state) {
    FindRun find = new FindRun(start.requestKey());
    if (find.read(state).id() == null) {
      RefuseStart.check(start, state.runs());
      state.runs().lastingKeys().put(start.requestKey(), start.apply(state).id());
    }
    return find.read(state);
  }

  @Override
  public Class<FindRun.Answer> answerType() {
    return FindRun.Answer.class;
  }

  @Override
  public boolean grows() {
    return true;
  }

  @Override
  public boolean repeats(ClusterState state) {
    return new FindRun(start.requestKey()).read(state).id() != null;
  }

  @Override
  public void checkKey(ClusterState state) {
    state.runs().lastingKeys().forgotten().check(start.requestKey());
    state.runs().refusals().forgotten().check(RefuseStart.key(start));
  }
}
