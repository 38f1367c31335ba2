package org.evenmatch.score;

import org.evenmatch.job.ScoreModel;

/** Makes scorers. */
public final class Scorers {
  private Scorers() {}

  /** A scorer for one thread. The model must compare at least one field. */
  public static Scorer create(ScoreModel model) {
    return new PlainScorer(model);
  }
}
