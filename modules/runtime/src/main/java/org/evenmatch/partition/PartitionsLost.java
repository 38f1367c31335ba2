package org.evenmatch.partition;

/** Partitions could not be read from a node, so they must be made again. */
public final class PartitionsLost extends RuntimeException {
  private final String node;

  public PartitionsLost(String node, Throwable cause) {
    super(cause.getMessage(), cause);
    this.node = node;
  }

  /** The id of the node that should have had them. */
  public String node() {
    return node;
  }
}
