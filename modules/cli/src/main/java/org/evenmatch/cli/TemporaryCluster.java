package org.evenmatch.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.local.LocalCluster;
import org.evenmatch.local.LocalSettings;

/** A temporary folder and a local cluster in it, both removed however the command ends. */
final class TemporaryCluster {
  private final Path folder = Files.createTempDirectory("evenmatch-");

  TemporaryCluster() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::remove));
  }

  Path folder() {
    return folder;
  }

  LocalCluster start(int nodes, int tolerate) throws IOException {
    return LocalCluster.start(
        folder.resolve("cluster"),
        new LocalSettings.Requested(nodes, freePorts(nodes), tolerate, null, null, null),
        Display::note);
  }

  private static int freePorts(int nodes) {
    for (int attempt = 0; attempt < 100; attempt++) {
      int base = ThreadLocalRandom.current().nextInt(20_000, 32_000);
      if (IntStream.rangeClosed(base, base + 4 * nodes).allMatch(TemporaryCluster::isFree)) {
        return base;
      }
    }
    throw Failure.notNow("there are no free ports for the nodes");
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void remove() {
    try {
      if (LocalCluster.exists(folder.resolve("cluster"))) {
        LocalCluster.open(folder.resolve("cluster")).stop();
        Display.note("Stopped the nodes.");
      }
      PathUtils.deleteDirectory(folder);
    } catch (IOException e) {
      Display.note("evenmatch: could not remove " + folder + ": " + e.getMessage());
    }
  }
}
