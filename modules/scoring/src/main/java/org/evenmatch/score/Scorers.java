package org.evenmatch.score;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.job.ScoreModel;

/** Makes scorers. */
public final class Scorers {
  static final long SMALL_MEMORY = 8 << 20;

  private static final List<String> KERNELS =
      List.of("lanes.*", "sliced.Counting", "sliced.Matching", "sliced.Pairing");

  /**
   * JVM options for vector code. It is compiled early, each kernel once, and its caller waits for
   * the compiler and does not run it slowly meanwhile. Under the usual limit of traps, a few
   * deoptimizations inside the Vector API can make the JIT put a kernel's vectors on the heap.
   */
  public static final List<String> JVM_OPTIONS =
      Stream.concat(
              Stream.of(
                  "-XX:PerMethodTrapLimit=10000",
                  "-XX:CompileCommand=quiet",
                  "-XX:CompileCommand=inline,org.evenmatch.score.sliced.Plane::*"),
              KERNELS.stream().flatMap(Scorers::kernelOptions))
          .toList();

  private Scorers() {}

  /**
   * A scorer for one thread, which leaves a quarter of a task's {@code memory} to its caller. With
   * no compared field, give it one column of missing rows.
   */
  public static Scorer create(ScoreModel model, long memory) {
    return new FastScorer(model, memory);
  }

  /** A scorer that fits beside other work in any task. Its large tiles are slower. */
  public static Scorer create(ScoreModel model) {
    return create(model, SMALL_MEMORY);
  }

  /** Gets the kernels compiled before the first job. Call it once, in the background. */
  public static void warmUp() {
    new ScorerWarmUp().run();
  }

  /**
   * Scores tiles that are larger than a synthetic job's, to compile the code around the kernels.
   */
  public static void warmUpLargeTiles(int round) {
    new ScorerWarmUp().scoreLargeTiles(round);
  }

  private static Stream<String> kernelOptions(String classes) {
    String methods = "org.evenmatch.score." + classes + "::*";
    return Stream.of(
        "-XX:CompileCommand=dontinline," + methods,
        "-XX:CompileCommand=BackgroundCompilation," + methods + ",false",
        "-XX:CompileCommand=CompileThresholdScaling," + methods + ",0.02");
  }
}
