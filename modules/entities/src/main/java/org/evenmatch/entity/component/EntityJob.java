package org.evenmatch.entity.component;

import java.security.SecureRandom;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.TaskContext;

/**
 * What a run's tasks know of the job, and the lowest score of a match.
 *
 * @param older whether earlier revisions of normalizers or measures made the result. Only its files
 *     then tell which records are a pair, and what that scores.
 */
public record EntityJob(JobSpec spec, Outcomes outcomes, double minScore, boolean older) {
  private static final String DECISION = "entity-job";
  private static final String SALT = "entity-salt";

  public record Shared(String jobFile, double minScore, boolean older) {}

  /** Lets tasks that do not carry the job ask for it. */
  public static void share(FlowContext flow, Shared job) {
    flow.decide(DECISION, Shared.class, () -> job);
    flow.decide(SALT, Long.class, () -> new SecureRandom().nextLong());
  }

  /** A number that no input can know. */
  public static long salt(TaskContext context) {
    return context.decision(SALT, Long.class);
  }

  public static EntityJob of(TaskContext context) {
    return of(context, context.decision(DECISION, Shared.class));
  }

  public static EntityJob of(TaskContext context, Shared shared) {
    return context.cached(
        DECISION,
        EntityJob.class,
        () -> {
          JobSpec spec = JobFile.parse(shared.jobFile());
          return new EntityJob(spec, new Outcomes(spec.model()), shared.minScore(), shared.older());
        },
        _ -> shared.jobFile().length());
  }

  public EntityRules rules() {
    return spec.entities();
  }

  public boolean isMatch(long outcome) {
    return outcome != Scorer.SKIPPED && outcomes.score(outcome) >= minScore;
  }

  /** Whether an owner must be told of every stored pair, and not only of the matches. */
  public boolean needsAllPairs() {
    return older && rules().limitsScores();
  }

  /** Whether an owner is sent the pairs with this outcome. */
  public boolean travels(long outcome) {
    return needsAllPairs() ? outcome != Scorer.SKIPPED : isMatch(outcome);
  }

  /** Whether {@code apart_below} keeps two records with this outcome apart. */
  public boolean isConflict(long outcome) {
    return outcome != Scorer.SKIPPED && outcomes.score(outcome) < rules().apartBelow();
  }
}
