package org.evenmatch.rpc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Ports for the servers that tests start. */
public final class FreePorts {
  private FreePorts() {}

  /** The first of so many free loopback ports in a row, below those that the kernel hands out. */
  public static int find(int count) {
    return find(count, Set.of());
  }

  /** The same, without touching ports that other threads are about to bind. */
  public static int find(int count, Set<Integer> taken) {
    // A killed node's ports look free, so test JVMs that run side by side keep to their own.
    int lowest = 10_000 + 750 * (Integer.getInteger("evenmatch.fork", 0) % 16);
    while (true) {
      int first = ThreadLocalRandom.current().nextInt(lowest, lowest + 750 - count);
      if (IntStream.range(first, first + count)
          .allMatch(port -> !taken.contains(port) && free(port))) {
        return first;
      }
    }
  }

  private static boolean free(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
