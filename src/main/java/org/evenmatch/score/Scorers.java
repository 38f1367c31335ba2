package org.evenmatch.score;

import org.evenmatch.job.ScoreModel;

/** Makes scorers. */
public final class Scorers {
  private Scorers() {}

  /** A scorer for one thread. The model must compare at least one field. */
  public static Scorer create(ScoreModel model) {
    return new PlainScorer(model);
  }

  /** Gets the kernels compiled before the first job. Call it once, in the background. */
  public static void warmUp() {
    new WarmUp().run();
  }
}
