package org.evenmatch.metadata.run;

import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.RequestKind;
import org.evenmatch.metadata.RequestTable;
import org.evenmatch.metadata.RequestedRun;

/**
 * Makes the refusal of a job file final under its key, so that an attempt which is still on its way
 * starts nothing. If one has started a run already, that run is the answer instead.
 *
 * @param checksum of the job file
 */
public record RefuseStart(String requestKey, long checksum, String reason)
    implements Command<RequestedRun> {
  public static RefuseStart of(String requestKey, byte[] input, String reason) {
    return new RefuseStart(requestKey, RequestedRun.checksumOf(input), reason);
  }

  @Override
  public RequestedRun apply(ClusterState state) {
    RequestedRun run = new FindRun(requestKey).read(state);
    if (run.id() == null) {
      state.requests().remember(RequestKind.REFUSED_JOB, requestKey + " " + checksum, reason);
    }
    return run;
  }

  /** Throws if this job file was refused under this key. */
  static void check(StartRun start, RequestTable requests) {
    String reason = requests.answer(RequestKind.REFUSED_JOB, key(start));
    if (reason != null) {
      throw Failure.badInput(
          "this job was refused under the same Idempotency-Key, so take a new key; the reason was: "
              + reason);
    }
  }

  /** What the refusal of this start would be kept under. */
  static String key(StartRun start) {
    return start.requestKey() + " " + RequestedRun.checksumOf(start.input());
  }

  @Override
  public Class<RequestedRun> answerType() {
    return RequestedRun.class;
  }
}
