package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/nightly.sh with a stand-in for the command, whose load exits 1. */
class NightlyScriptTest {
  @TempDir private Path temp;

  @Test
  void theNightGoesOnAfterARefusedDump() throws IOException, InterruptedException {
    assertThat(commandsAfter("{\"a\": {}, \"b\": {\"error\": {}}}"))
        .containsExactly("load", "run", "entities", "jobs");
  }

  @Test
  void anyOtherFailureOfTheLoadStopsIt() throws IOException, InterruptedException {
    assertThat(commandsAfter("Error occurred during initialization of VM")).containsExactly("load");
  }

  private List<String> commandsAfter(String output) throws IOException, InterruptedException {
    Path program = temp.resolve("evenmatch");
    Files.writeString(
        program,
        """
        #!/bin/sh
        echo "$1" >>commands
        if [ "$1" = load ]; then echo "$OUTPUT"; exit 1; fi
        """);
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    String script = Path.of("examples/nightly.sh").toAbsolutePath().toString();
    ProcessBuilder night =
        new ProcessBuilder("bash", script, "d", "job.yaml", "entities.csv", "a.csv", "b.csv")
            .directory(temp.toFile());
    night.environment().put("OUTPUT", output);
    night.environment().merge("PATH", temp.toString(), (rest, first) -> first + ":" + rest);

    assertThat(night.start().waitFor()).isOne();
    return Files.readAllLines(temp.resolve("commands"));
  }
}
