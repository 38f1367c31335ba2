package org.evenmatch.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Addresses that nodes have named, one a line, for a later command whose own nodes are all down. It
 * is a cache: a file that cannot be read or written counts as empty.
 */
record AddressCache(@Nullable Path file) {
  List<String> read() {
    try {
      List<String> nodes = file == null ? List.of() : Files.readAllLines(file);
      nodes.forEach(NodeConnection::parse);
      return nodes;
    } catch (IOException | Failure _) {
      return List.of();
    }
  }

  void write(List<String> nodes) {
    if (file == null) {
      return;
    }
    Path draft = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID());
    try {
      try {
        Files.move(Files.write(draft, nodes), file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException _) {
      // This client still knows them.
    }
  }
}
