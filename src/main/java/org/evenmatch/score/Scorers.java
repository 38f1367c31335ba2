package org.evenmatch.score;

import java.util.List;
import org.evenmatch.job.ScoreModel;

/** Makes scorers. */
public final class Scorers {
  private static final String VECTOR_CODE = "org.evenmatch.score.lanes.*::*";

  /**
   * JVM options that shorten the slow start of vector code. It is compiled early, each method once,
   * and its caller waits for the compiler and does not run it slowly meanwhile.
   */
  public static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=dontinline," + VECTOR_CODE,
          "-XX:CompileCommand=BackgroundCompilation," + VECTOR_CODE + ",false",
          "-XX:CompileCommand=CompileThresholdScaling," + VECTOR_CODE + ",0.02");

  private Scorers() {}

  /** A scorer for one thread. With no compared field, give it one column of missing rows. */
  public static Scorer create(ScoreModel model) {
    return new FastScorer(model);
  }

  /** Gets the kernels compiled before the first job. Call it once, in the background. */
  public static void warmUp() {
    new WarmUp().run();
  }
}
