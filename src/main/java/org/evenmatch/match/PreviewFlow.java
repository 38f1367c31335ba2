package org.evenmatch.match;

import java.util.List;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.job.JobSpec;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;

/** The analysis and the plan of a job, without the match pass. It commits {@link Findings}. */
public record PreviewFlow(String yaml, JobSpec job, Snapshot snapshot) implements Flow {
  @Override
  public Commit run(FlowContext flow) {
    JobPlan plan = new JobPlan(flow, Analysis.run(flow, yaml, job, snapshot));
    plan.planTiles();
    return new Commit(plan.findings(), List.of());
  }
}
