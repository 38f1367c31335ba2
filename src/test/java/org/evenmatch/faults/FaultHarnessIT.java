package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A short run of {@code bin/fault-test}. It leaves its history and logs under {@code target}. */
class FaultHarnessIT {
  @Test
  void keepsThePromisesUnderFaults() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(Path.of("target"), "faults-");
    var run =
        new ProcessBuilder(
            "bin/fault-test",
            "--dir=" + folder,
            "--seed=1",
            "--seconds=60",
            "--episodes=2",
            "--runners=1",
            "--records=9000");
    Process process = run.redirectErrorStream(true).start();
    process.getInputStream().transferTo(System.out);
    assertThat(process.waitFor()).as("the exit code of the run in %s", folder).isZero();

    JsonNode summary = History.JSON.readTree(folder.resolve("summary.json"));
    assertThat(summary.get("jobs_under_faults").asInt()).isPositive();
    assertThat(summary.get("faults").size()).isGreaterThan(1);
  }
}
