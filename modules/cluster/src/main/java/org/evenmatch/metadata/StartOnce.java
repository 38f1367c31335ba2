package org.evenmatch.metadata;

/** Starts a run whose key outlasts its drop, so that a late repeat starts no second one. */
public record StartOnce(StartRun start) implements KeyedCommand<FindRun.Answer> {
  @Override
  public FindRun.Answer apply(ClusterState state) {
    FindRun find = new FindRun(start.requestKey());
    if (find.read(state).id() == null) {
      RefuseStart.check(start, state.requests());
      FindRun.Answer run = FindRun.Answer.of(start.apply(state));
      state.requests().remember(RequestKind.JOB, start.requestKey(), run);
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
    state.requests().requireNotForgotten(RequestKind.JOB, start.requestKey());
    state.requests().requireNotForgotten(RequestKind.REFUSED_JOB, RefuseStart.key(start));
  }
}
