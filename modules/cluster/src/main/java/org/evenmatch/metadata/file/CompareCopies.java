package org.evenmatch.metadata.file;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/**
 * Compares the names on a node's disk, given by their {@code FileLocations.digest}, with the table.
 */
public record CompareCopies(String node, long digest) implements Query<CompareCopies.Listing> {
  /**
   * What the table says of the node.
   *
   * @param names the files that it should hold; left empty when they are the same as it has
   * @param boot the start of its process in which it last vouched for its copies
   */
  public record Listing(boolean same, List<String> names, String boot) {}

  @Override
  public Listing read(ClusterState state) {
    String boot = state.files().locations().ledger(node).boot();
    return state.files().locations().digestOf(node) == digest
        ? new Listing(true, List.of(), boot)
        : new Listing(false, state.files().locations().heldBy(node), boot);
  }

  @Override
  public Class<Listing> answerType() {
    return Listing.class;
  }
}
