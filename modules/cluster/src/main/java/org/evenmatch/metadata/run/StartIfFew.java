package org.evenmatch.metadata.run;

import org.evenmatch.base.Failure;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.RunInfo;

/** Starts or finds a child run, but refuses a new one if its parent has {@code most} already. */
public record StartIfFew(StartRun start, int most) implements Command<RunInfo> {
  @Override
  public RunInfo apply(ClusterState state) {
    if (state.runs().requested(start.requestKey()).isEmpty()
        && state.runs().all().stream().filter(run -> start.source().equals(run.parent())).count()
            >= most) {
      throw Failure.badInput(
          ("%s has entities for %d score limits, and the read-only credential cannot add more;"
                  + " read these once with the client credential")
              .formatted(start.source(), most));
    }
    return start.apply(state);
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}
