package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs every command of the tutorial, in order, in one shell. */
class TutorialIT {
  @Test
  void theTutorialWorks(@TempDir Path temp) throws IOException, InterruptedException {
    String script =
        Pattern.compile("(?s)```sh\n(.*?)```")
            .matcher(Files.readString(Path.of("docs/tutorial.md")))
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining());
    try (TestCluster cluster = new TestCluster(temp)) {
      ProcessBuilder shell = cluster.command();
      Path bin = launcher(temp, shell.command());
      shell.environment().remove("EVENMATCH_CLUSTER");
      shell.environment().merge("PATH", bin.toString(), (path, first) -> first + ":" + path);
      Path log = temp.resolve("log");
      Process process =
          shell
              .command("bash", "-euxc", script)
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      boolean ended = process.waitFor(10, TimeUnit.MINUTES);
      process.destroyForcibly();
      String output = Files.readString(log);
      assertThat(ended && process.exitValue() == 0).as(output).isTrue();

      assertThat(figure(output, "precision")).isGreaterThan(0.999);
      assertThat(figure(output, "recall")).isGreaterThan(0.94);
    }
    List<String> entities = Files.readAllLines(temp.resolve("merged/entities.csv"));
    assertThat(entities).hasSameSizeAs(Files.readAllLines(temp.resolve("sample/truth.csv")));
    assertThat(sorted(temp.resolve("merged/matches.csv")))
        .isEqualTo(sorted(temp.resolve("matches.csv")));
    assertThat(sorted(temp.resolve("merged/entities.csv")))
        .isEqualTo(sorted(temp.resolve("entities.csv")));
    assertThat(sorted(temp.resolve("entities-2.csv"))).hasSize(entities.size() - 3);
  }

  /** An {@code evenmatch} that runs these classes, and starts small nodes on free ports. */
  private static Path launcher(Path temp, List<String> java) throws IOException {
    Path launcher = Files.createDirectory(temp.resolve("bin")).resolve("evenmatch");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        [ "$1 $2" != "cluster start" ] || set -- "$@" --base-port %d --threads 1 --memory 512m
        exec '%s' "$@"
        """
            .formatted(TestCluster.freePorts(14), String.join("' '", java)));
    return Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"))
        .getParent();
  }

  private static double figure(String output, String name) {
    Matcher line = Pattern.compile("(?m)^" + name + " +([0-9.]+)$").matcher(output);
    assertThat(line.find()).as(output).isTrue();
    return Double.parseDouble(line.group(1));
  }

  private static List<String> sorted(Path table) throws IOException {
    return Files.readAllLines(table).stream().skip(1).sorted().toList();
  }
}
