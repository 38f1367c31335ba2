package org.evenmatch.partition;

/** Partitions could not be read from a node, so they must be made again. */
public final class PartitionsLost extends RuntimeException {
  private final String node;
  private final boolean late;

  public PartitionsLost(String node, Throwable cause) {
    super(cause.getMessage(), cause);
    this.node = node;
    late = false;
  }

  /** For a node that is far later than all others. */
  public PartitionsLost(String node) {
    super("its partitions are late");
    this.node = node;
    late = true;
  }

  /** Whether the partitions may yet come. */
  public boolean late() {
    return late;
  }

  /** The id of the node that should have had them. */
  public String node() {
    return node;
  }
}
