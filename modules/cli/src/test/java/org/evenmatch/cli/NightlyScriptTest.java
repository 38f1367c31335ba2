package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs examples/nightly.sh with a stand-in for the command. */
class NightlyScriptTest {
  /** Publishes the last of the publications that OUTPUT lists. */
  private static final String PUBLISHING =
      """
      case $1 in
        publish) echo "$OUTPUT" | awk 'END { print $1 }' ;;
        publications) echo "$OUTPUT" ;;
        changes) echo id,old_entity_id,new_entity_id; echo a:1,,e1 ;;
        merged) for last; do :; done; : >"$last" ;;
      esac
      """;

  @TempDir private Path temp;
  private final Map<String, String> settings = new HashMap<>();

  @Test
  void theNightGoesOnAfterARefusedDump() throws IOException, InterruptedException {
    assertThat(commandsAfter("{\"a\": {}, \"b\": {\"error\": {}}}"))
        .containsExactly("datasets", "load", "run", "entities", "jobs");
  }

  @Test
  void anyOtherFailureOfTheLoadStopsIt() throws IOException, InterruptedException {
    assertThat(commandsAfter("Error occurred during initialization of VM"))
        .containsExactly("datasets", "load");
  }

  @Test
  void aFirstNightThatWasCutOffMayStartItsOtherSources() throws IOException, InterruptedException {
    String program =
        """
        case $1 in
          datasets) [ ! -e loads ] || echo "d  (all)" ;;
          load) echo "$*" >>loads; exit "$OUTPUT" ;;
        esac
        """;

    assertThat(night(program, "3")).isEqualTo(3);
    assertThat(night(program, "0")).isZero();
    assertThat(night(program, "0")).isZero();

    assertThat(Files.readAllLines(temp.resolve("loads")))
        .map(load -> load.contains("--new-sources"))
        .containsExactly(true, true, false);
  }

  @Test
  void anUnreadableRecordIsListedAndStopsNoDump() throws IOException, InterruptedException {
    assertThat(night("[ $1 != load ] || echo \"$*\" >>loads", "")).isZero();
    assertThat(temp.resolve("loads")).content().containsPattern("--rejects \\S+\\.rejects\\.csv ");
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

  @ParameterizedTest
  @CsvSource({"first, job-1", "another, ''"})
  void aJobThatAnOutageCutOffIsDroppedOnItsOwnCluster(String cluster, String dropped)
      throws IOException, InterruptedException {
    String program =
        """
        case $1 in
          run) echo "job-$OUTPUT d committed 2027-01-02T03:00:00Z" >>jobs
               echo "job-$OUTPUT"
               [ "$OUTPUT" != 1 ] || exit 3 ;;
          jobs) [ "$OUTPUT" != 1 ] || exit 3; cat jobs ;;
          drop) echo "$3" >>dropped ;;
        esac
        """;
    Files.createFile(temp.resolve("dropped"));
    settings.put("EVENMATCH_CLUSTER", "cluster.yaml");
    Files.writeString(temp.resolve("cluster.yaml"), "cluster: first\n");
    assertThat(night(program, "1")).isEqualTo(3);
    Files.writeString(temp.resolve("cluster.yaml"), "cluster: " + cluster + "\n");
    assertThat(night(program, "2")).isZero();
    assertThat(temp.resolve("dropped")).hasContent(dropped);
  }

  @Test
  void aFolderIsOnTheDiskBeforeItAppears() throws IOException, InterruptedException {
    settings.put("EXPORTS", "exports");
    standIn("sync", "shift; printf '%s\\n' \"$@\" >>" + temp.resolve("calls"));
    standIn("mv", "echo \"to $4\" >>calls; [ \"$4\" != \"$CUT\" ] && exec /bin/mv \"$@\"");
    settings.put("CUT", "exports/1");
    assertThat(night(PUBLISHING, "1 2001-01-01T03:00:00Z job-1")).isOne();
    assertThat(Files.readAllLines(temp.resolve("calls")))
        .contains(".", "./changes", "./changes/a.csv", "./merged.mrc", "./publication", "./since")
        .endsWith("to exports/.finished", "exports", "to exports/1");

    // A library may have seen the folder whose last renaming was lost.
    settings.remove("CUT");
    assertThat(night(PUBLISHING, "1 2001-01-01T03:00:00Z job-1\n2 2001-01-02T03:00:00Z job-2"))
        .isZero();
    assertThat(temp.resolve("exports/1/since")).hasContent("0");
    assertThat(temp.resolve("exports/2/since")).hasContent("1");
  }

  @Test
  void anUnmarkedFolderIsFollowedUnlessItIsOlderThanItsPublication()
      throws IOException, InterruptedException {
    settings.put("EXPORTS", "exports");
    Files.setLastModifiedTime(
        Files.createDirectories(temp.resolve("exports/1")),
        FileTime.from(Instant.parse("2001-01-01T03:10:00Z")));
    assertThat(night(PUBLISHING, "1 2001-01-02T03:00:00Z job-1")).isEqualTo(2);
    assertThat(night(PUBLISHING, "1 2001-01-01T03:00:00Z job-1\n2 2001-01-02T03:00:00Z job-2"))
        .isZero();
    assertThat(temp.resolve("exports/2/since")).hasContent("1");
  }

  private void standIn(String name, String text) throws IOException {
    Path program = Files.writeString(temp.resolve(name), "#!/bin/sh\n" + text);
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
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
    standIn("evenmatch", standIn);
    String script = Path.of("examples/nightly.sh").toAbsolutePath().toString();
    ProcessBuilder night =
        new ProcessBuilder("bash", script, "d", "job.yaml", "entities.csv", "a.csv", "b.csv")
            .directory(temp.toFile());
    night.environment().put("OUTPUT", output);
    night.environment().merge("PATH", temp.toString(), (rest, first) -> first + ":" + rest);
    night.environment().put("KEEP", "1");
    night.environment().putAll(settings);
    return night.start().waitFor();
  }
}
