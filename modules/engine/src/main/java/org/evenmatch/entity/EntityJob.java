package org.evenmatch.entity;

import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.TaskContext;

/** What a run's tasks know of the job, and the lowest score of a match. */
record EntityJob(JobSpec spec, Outcomes outcomes, double minScore) {
  private static final String DECISION = "entity-job";

  record Shared(String jobFile, double minScore) {}

  /** Lets tasks that do not carry the job ask for it. */
  static void share(FlowContext flow, Shared job) {
    flow.decide(DECISION, Shared.class, () -> job);
  }

  static EntityJob of(TaskContext context) {
    return of(context, context.decision(DECISION, Shared.class));
  }

  static EntityJob of(TaskContext context, Shared shared) {
    return context.cached(
        DECISION,
        EntityJob.class,
        () -> {
          JobSpec spec = JobFile.parse(shared.jobFile());
          return new EntityJob(spec, new Outcomes(spec.model()), shared.minScore());
        },
        _ -> shared.jobFile().length());
  }

  EntityRules rules() {
    return spec.entities();
  }

  boolean isMatch(long outcome) {
    return outcome != Scorer.SKIPPED && outcomes.score(outcome) >= minScore;
  }

  /** Whether {@code apart_below} keeps two records with this outcome apart. */
  boolean isConflict(long outcome) {
    return outcome != Scorer.SKIPPED && outcomes.score(outcome) < rules().apartBelow();
  }
}
