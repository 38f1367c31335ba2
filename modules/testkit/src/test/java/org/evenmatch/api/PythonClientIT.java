package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.evenmatch.cli.PageScript;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Python client's tests, if EVENMATCH_PYTHON names a Python with what they need. */
@EnabledIfEnvironmentVariable(named = "EVENMATCH_PYTHON", matches = ".+")
class PythonClientIT {
  @Test
  void itsTestsPassOnARealCluster(@TempDir Path scratch) throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, 3)) {
      ProcessBuilder pytest = cluster.command();
      Path bin = PageScript.launcher(scratch, pytest.command());
      pytest.environment().put("EVENMATCH", bin.resolve("evenmatch").toString());
      pytest
          .command(System.getenv("EVENMATCH_PYTHON"), "-m", "pytest", "-q")
          .directory(new File("python"))
          .redirectErrorStream(true);
      Process process = pytest.start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
    }
  }
}
