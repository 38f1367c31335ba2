package org.evenmatch.metadata.run;

import java.util.List;
import java.util.Map;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Run;

/**
 * Takes back attempts whose files are lost, and the steps that may have used those files' names.
 * The flow is then replayed in a new epoch, which this command answers with.
 *
 * @param lost by stage, the tasks to redo
 */
public record RewindRun(
    String id,
    int epoch,
    Map<String, List<Integer>> lost,
    List<String> keptStages,
    List<String> keptDecisions)
    implements Command<Integer> {
  @Override
  public Integer apply(ClusterState state) {
    Run run = state.runs().get(id);
    if (run.epoch == epoch && !run.info.state().ended()) {
      run.epoch++;
      run.decisions.keySet().retainAll(keptDecisions);
      run.stages.keySet().retainAll(keptStages);
      run.stages.forEach(
          (stage, tasks) -> {
            lost.getOrDefault(stage, List.of()).forEach(tasks::remove);
            tasks.replaceAll((_, attempt) -> attempt.withoutPartitions());
          });
    }
    return run.epoch;
  }

  @Override
  public Class<Integer> answerType() {
    return Integer.class;
  }
}
