package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.evenmatch.local.TestCluster;
import org.evenmatch.rpc.FreePorts;

/** Runs the shell commands of a page of the manual. */
public final class PageScript {
  private PageScript() {}

  /** The page's blocks of commands, in order. */
  static List<String> blocks(String page) throws IOException {
    return Pattern.compile("(?s)```sh\n(.*?)```")
        .matcher(Files.readString(Path.of(page)))
        .results()
        .map(block -> block.group(1))
        .toList();
  }

  /** Runs the script in one shell, in which every command must succeed, and gives its output. */
  static String run(Path temp, String script) throws IOException, InterruptedException {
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
      return output;
    }
  }

  /** An {@code evenmatch} that runs these classes, and starts small nodes on free ports. */
  public static Path launcher(Path temp, List<String> java) throws IOException {
    Path launcher = Files.createDirectory(temp.resolve("bin")).resolve("evenmatch");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        [ "$1 $2" != "cluster start" ] || set -- "$@" --base-port %d --threads 1 --memory 512m
        exec '%s' "$@"
        """
            .formatted(FreePorts.find(14), String.join("' '", java)));
    return Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"))
        .getParent();
  }
}
