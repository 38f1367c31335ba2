package org.evenmatch.files;

import java.util.List;
import java.util.stream.Stream;

/**
 * A stored file.
 *
 * @param name unique for all time
 * @param holders ids of the nodes that held a synced copy when this was written down; only a hint
 */
public record FileRef(String name, int size, List<String> holders) {
  /** Thousands of batches may name one file, and a decoded state must not repeat the name. */
  public FileRef {
    name = name.intern();
    holders = holders.isEmpty() ? List.of() : holders;
  }

  public FileRef heldBy(List<String> nodes) {
    return new FileRef(name, size, nodes);
  }

  public FileRef with(String holder) {
    return heldBy(Stream.concat(holders.stream(), Stream.of(holder)).distinct().toList());
  }

  public FileRef without(String holder) {
    return heldBy(holders.stream().filter(node -> !node.equals(holder)).toList());
  }
}
