package org.evenmatch.metadata.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Refusals;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.RequestTable;
import org.evenmatch.metadata.RequestedRun;
import org.jspecify.annotations.Nullable;

/**
 * Makes the refusal of a job file final under its key, so that an attempt which is still on its way
 * starts nothing. If one has started a run already, that run is the answer instead.
 *
 * @param checksum of the job file, before format 8
 * @param kind null before format 8, when a refusal bound a key only for the same job file
 */
public record RefuseStart(
    String requestKey,
    long checksum,
    String reason,
    @JsonInclude(JsonInclude.Include.NON_NULL) Failure.@Nullable Kind kind)
    implements Command<RequestedRun> {

  public static RefuseStart of(String requestKey, Failure failure) {
    return new RefuseStart(requestKey, 0, Refusals.reason(failure), failure.kind());
  }

  @Override
  public RequestedRun apply(ClusterState state) {
    RequestedRun run = new FindRun(requestKey).read(state);
    if (run.id() == null && kind != null) {
      Refusals.store(
          state.requests(),
          RequestKind.JOB_REFUSAL,
          requestKey,
          new Refusals.Stored(kind, reason),
          "job");
    } else if (run.id() == null) {
      state.requests().remember(RequestKind.REFUSED_JOB, requestKey + " " + checksum, reason);
    }
    return run;
  }

  /** Throws if a job was refused under this key. */
  static void check(StartRun start, RequestTable requests) {
    Refusals.requireNone(requests, RequestKind.JOB_REFUSAL, start.requestKey(), "job");
    String reason = requests.answer(RequestKind.REFUSED_JOB, key(start));
    if (reason != null) {
      throw new Refusals.Stored(Failure.Kind.BAD_INPUT, reason).again("job");
    }
  }

  /** What the refusal of this start was kept under before format 8. */
  static String key(StartRun start) {
    return start.requestKey() + " " + RequestedRun.checksumOf(start.input());
  }

  @Override
  public Class<RequestedRun> answerType() {
    return RequestedRun.class;
  }
}
