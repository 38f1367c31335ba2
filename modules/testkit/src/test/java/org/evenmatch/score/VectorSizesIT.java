package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.score.measure.SlicedJaroTest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A JVM has one size of vector, so each size gets its own, with the JIT options of a node. */
class VectorSizesIT {
  public static void main(String[] arguments) {
    FastScorerTest.main(arguments);
    SlicedJaroTest.runAll();
  }

  /** A processor without a size uses its largest. */
  @ParameterizedTest
  @ValueSource(ints = {16, 32, 64})
  void theFastScorerAgreesWithTheReference(int vectorBytes) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(Scorers.JVM_OPTIONS);
    command.addAll(
        List.of(
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "-XX:MaxVectorSize=" + vectorBytes,
            "-Xmx256m",
            "-ea",
            "-XX:+PrintCompilation",
            "-cp",
            System.getProperty("java.class.path"),
            VectorSizesIT.class.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    // A kernel that is too large for the profiling compiler may never reach the optimizing one.
    assertThat(output.lines().filter(line -> line.contains("org.evenmatch.score")))
        .isNotEmpty()
        .noneMatch(line -> line.contains("out of virtual registers"));
  }
}
