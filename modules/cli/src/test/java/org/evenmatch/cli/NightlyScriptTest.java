package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/nightly.sh with a stand-in for the command. */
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

  @Test
  void itDropsOnlyTheJobsThatItStarted() throws IOException, InterruptedException {
    String program =
        """
        case $1 in
          run) job=job-$(($(wc -l <jobs) + 1))
               echo "$job d $OUTPUT 2027-01-02T03:00:00Z" >>jobs
               echo "$job"
               [ "$OUTPUT" = committed ] ;;
          jobs) cat jobs ;;
          drop) echo "$3" >>dropped ;;
        esac
        """;
    Files.writeString(temp.resolve("entities.csv.jobs"), "job-1 2026-05-05T03:00:00Z\n");
    Files.writeString(
        temp.resolve("jobs"),
        "job-1 d committed 2027-01-01T09:00:00Z\njob-2 d failed 2027-01-01T10:00:00Z\n");
    assertThat(night(program, "committed")).isZero();
    assertThat(night(program, "failed")).isOne();
    assertThat(night(program, "committed")).isZero();
    assertThat(Files.readAllLines(temp.resolve("dropped"))).containsExactly("job-4", "job-3");
  }

  private List<String> commandsAfter(String output) throws IOException, InterruptedException {
    String program =
        """
        echo "$1" >>commands
        if [ "$1" = load ]; then echo "$OUTPUT"; exit 1; fi
        """;
    assertThat(night(program, output)).isOne();
    return Files.readAllLines(temp.resolve("commands"));
  }

  private int night(String standIn, String output) throws IOException, InterruptedException {
    Path program = Files.writeString(temp.resolve("evenmatch"), "#!/bin/sh\n" + standIn);
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    String script = Path.of("examples/nightly.sh").toAbsolutePath().toString();
    ProcessBuilder night =
        new ProcessBuilder("bash", script, "d", "job.yaml", "entities.csv", "a.csv", "b.csv")
            .directory(temp.toFile());
    night.environment().put("OUTPUT", output);
    night.environment().merge("PATH", temp.toString(), (rest, first) -> first + ":" + rest);
    night.environment().put("KEEP", "1");
    return night.start().waitFor();
  }
}
