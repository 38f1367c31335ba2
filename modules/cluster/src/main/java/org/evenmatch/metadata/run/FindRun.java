package org.evenmatch.metadata.run;

import java.util.Optional;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.RequestedRun;

/** Finds the run that a request's key started. */
public record FindRun(String requestKey) implements Query<RequestedRun> {

  @Override
  public RequestedRun read(ClusterState state) {
    return Optional.ofNullable(state.requests().answer(RequestKind.JOB, requestKey))
        .or(() -> state.runs().requested(requestKey).map(run -> RequestedRun.of(run.info)))
        .orElse(new RequestedRun(null, null));
  }

  @Override
  public Class<RequestedRun> answerType() {
    return RequestedRun.class;
  }
}
