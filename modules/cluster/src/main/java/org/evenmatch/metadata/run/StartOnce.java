package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.KeyedCommand;
import org.evenmatch.metadata.Kinship;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.RequestedRun;
import org.evenmatch.metadata.RunInfo;
import org.jspecify.annotations.Nullable;

/**
 * Starts a run whose key outlasts its drop, so that a late repeat starts no second one.
 *
 * @param kinship if given, this entry chooses the run's input run, so no drop can come between
 * @param fingerprint tells this request from another under the same key; null before format 7
 */
public record StartOnce(StartRun start, @Nullable Kinship kinship, @Nullable Long fingerprint)
    implements KeyedCommand<RequestedRun> {
  public StartOnce(StartRun start) {
    this(start, null, null);
  }

  @Override
  public RequestedRun apply(ClusterState state) {
    FindRun find = new FindRun(start.requestKey());
    if (find.read(state).id() == null) {
      RefuseStart.check(start, state.requests());
      StartRun chosen =
          kinship == null ? start : kinship.choose(state).map(start::reading).orElse(start);
      RunInfo started = chosen.apply(state);
      state.runs().get(started.id()).kinship = kinship;
      RequestedRun run =
          new RequestedRun(started.id(), RequestedRun.checksumOf(start.input()), fingerprint);
      state.requests().remember(RequestKind.JOB, start.requestKey(), run);
    }
    return find.read(state);
  }

  @Override
  public Class<RequestedRun> answerType() {
    return RequestedRun.class;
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
