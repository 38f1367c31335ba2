package org.evenmatch.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Asks Linux whether a connection's packets go unanswered. Keep-alive rests while there is
 * something to send, and the kernel then tries for a quarter of an hour. {@code TCP_USER_TIMEOUT}
 * would also end an upload that a node only keeps waiting.
 */
final class Retransmissions {
  private static final List<Path> TABLES =
      List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));

  /** So many tries take at least 12 s. */
  private static final int HOPELESS = 6;

  private static final int LOCAL = 1;
  private static final int REMOTE = 2;
  private static final int TIMER = 5;
  private static final int RETRANSMITS = 6;
  private static final int PROBES = 8;
  private static final String WINDOW_PROBE = "04:";

  private Retransmissions() {}

  /** False where the system does not say. */
  static boolean areHopeless(int localPort, int remotePort) {
    for (Path table : TABLES) {
      try (Stream<String> rows = Files.lines(table)) {
        if (areHopeless(rows, localPort, remotePort)) {
          return true;
        }
      } catch (IOException | UncheckedIOException | NumberFormatException _) {
        // Another system.
      }
    }
    return false;
  }

  static boolean areHopeless(Stream<String> rows, int localPort, int remotePort) {
    String local = ":%04X".formatted(localPort);
    String remote = ":%04X".formatted(remotePort);
    return rows.filter(row -> row.contains(local))
        .map(row -> row.strip().split(" +", -1))
        .filter(
            it -> it.length > PROBES && it[LOCAL].endsWith(local) && it[REMOTE].endsWith(remote))
        .anyMatch(
            it ->
                Integer.parseInt(it[RETRANSMITS], 16) >= HOPELESS
                    || (it[TIMER].startsWith(WINDOW_PROBE)
                        && Integer.parseInt(it[PROBES]) >= HOPELESS));
  }
}
