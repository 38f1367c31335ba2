package org.evenmatch.metadata.run;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Run;

/** Takes back all steps of a run. From its next epoch on, it plays its flow's fallback. */
public record FallBack(String id, int epoch, String why) implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    Run run = state.runs().current(id, epoch);
    run.epoch++;
    run.decisions.clear();
    run.stages.clear();
    run.fellBackBecause = why;
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
