package org.evenmatch.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What nodes have told of their cluster, for a later command whose own nodes are all down. It holds
 * only for the addresses from which it was learned. A file that cannot be read or written counts as
 * empty.
 *
 * @param given the addresses that the connection file lists
 */
public record AddressCache(@Nullable Path file, List<String> given) {
  private static final String CLUSTER = "cluster ";

  /**
   * Some nodes of a cluster.
   *
   * @param cluster its id, or empty if unknown
   */
  public record Learned(String cluster, List<String> nodes) {
    static final Learned NOTHING = new Learned("", List.of());
  }

  public Learned read() {
    try {
      List<String> lines = file == null ? List.of() : Files.readAllLines(file);
      if (lines.size() < 2
          || !lines.getFirst().matches(CLUSTER + "\\p{XDigit}+")
          || !lines.get(1).equals(origin())) {
        return Learned.NOTHING;
      }
      List<String> nodes = lines.subList(2, lines.size());
      nodes.forEach(NodeConnection::parse);
      return new Learned(lines.getFirst().substring(CLUSTER.length()), nodes);
    } catch (IOException | Failure _) {
      return Learned.NOTHING;
    }
  }

  void write(Learned learned) {
    if (file == null) {
      return;
    }
    List<String> lines = new ArrayList<>(List.of(CLUSTER + learned.cluster(), origin()));
    lines.addAll(learned.nodes());
    Path draft = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID());
    try {
      try {
        Files.move(Files.write(draft, lines), file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException _) {
      // This client still knows them.
    }
  }

  private String origin() {
    return "from " + String.join(" ", new TreeSet<>(given));
  }
}
