package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalPathsTest {
  @Test
  void aUrlIsNeverWrittenAsAFolder(@TempDir Path temp) throws IOException {
    String people = Files.writeString(temp.resolve("a.csv"), "id,name\n1,ann\n").toString();
    String job =
        Files.writeString(temp.resolve("job.yaml"), "dataset: d\nblocking: [[name]]\n").toString();
    assertThat(Main.run("dedupe", people, "--job", job, "--out", "lake://bucket/a")).isEqualTo(2);
    assertThat(Path.of("lake:")).doesNotExist();
  }

  @Test
  void aPathMayHoldAColon() {
    assertThat(LocalPaths.of("./lake://a")).hasToString("./lake:/a");
  }
}
