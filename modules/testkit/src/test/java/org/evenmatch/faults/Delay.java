package org.evenmatch.faults;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Leads a machine's link through {@code wirefilter}, which holds each packet for a while. Not every
 * kernel has netem.
 */
final class Delay {
  private final String link;
  private final String bridge;
  private final Path socket;
  private final List<Process> programs = new ArrayList<>();

  /** Takes the link's end on the network's bridge, and the delay each way. */
  Delay(String link, int millis) throws IOException, InterruptedException {
    this.link = link;
    bridge = link + "-d";
    socket = Files.createTempDirectory("delay");
    Commands.tool("ip", "link", "add", bridge, "up", "type", "bridge");
    Commands.tool("ip", "tuntap", "add", link + "-a", "mode", "tap");
    Commands.tool("ip", "tuntap", "add", link + "-b", "mode", "tap");
    start("vde_switch", "--hub", "--tap", link + "-a", "--sock", socket.toString());
    while (Files.notExists(socket.resolve("ctl")) && programs.getFirst().isAlive()) {
      Thread.sleep(10);
    }
    start("wirefilter", "-v", socket + ":tap://" + link + "-b", "-d", String.valueOf(millis));
    Commands.tool("ip", "link", "set", link + "-a", "master", bridge, "up");
    Commands.tool("ip", "link", "set", link + "-b", "master", Testbed.HUB, "up");
    Commands.tool("ip", "link", "set", link, "master", bridge);
  }

  static boolean available() {
    return Stream.of("vde_switch", "wirefilter")
        .allMatch(
            program ->
                Stream.of(System.getenv("PATH").split(File.pathSeparator))
                    .anyMatch(folder -> Files.isExecutable(Path.of(folder, program))));
  }

  /** Returns whether packets came through it. */
  boolean end() throws IOException, InterruptedException {
    String counts = Commands.tool("ip", "-json", "-statistics", "link", "show", link + "-b");
    Commands.tool("ip", "link", "set", link, "master", Testbed.HUB);
    for (Process program : programs) {
      program.destroyForcibly().waitFor();
    }
    for (String device : List.of(link + "-a", link + "-b", bridge)) {
      Commands.tool("ip", "link", "delete", device);
    }
    Commands.tool("rm", "-rf", socket);
    return History.JSON.readTree(counts).at("/0/stats64/rx/packets").asLong() > 0;
  }

  /** Both programs run for as long as their standard input stays open. */
  private void start(String... command) throws IOException {
    programs.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start());
  }
}
