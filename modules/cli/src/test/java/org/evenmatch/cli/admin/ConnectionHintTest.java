package org.evenmatch.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionHintTest {
  @Test
  void shellReadsThePathAsItIs() throws IOException {
    for (String path : List.of("/a/cluster.yaml", "/my books/c.yaml", "/it's/$HOME;*\"\\/c.yaml")) {
      String script = ConnectionHint.of(Path.of(path)) + "\nprintf %s \"$EVENMATCH_CLUSTER\"";
      Process shell = new ProcessBuilder("sh", "-c", script).start();

      assertThat(new String(shell.getInputStream().readAllBytes(), UTF_8)).isEqualTo(path);
    }
  }
}
