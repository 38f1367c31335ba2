package org.evenmatch.metadata.file;

import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.FileLocations;
import org.evenmatch.metadata.Query;

/**
 * Compares the names on a node's disk, given by their {@code FileLocations.digest}, with the table.
 */
public record CompareCopies(String node, long digest) implements Query<CompareCopies.Listing> {
  /**
   * What the table says of the node.
   *
   * @param names the files that it should hold, in no order; left empty when they are the same as
   *     it has
   * @param boot the start of its process in which it last vouched for its copies
   */
  public record Listing(boolean same, List<String> names, String boot) {}

  @Override
  public Listing read(ClusterState state) {
    FileLocations table = state.files().locations();
    String boot = table.ledger(node).boot();
    return table.digestOf(node) == digest
        ? new Listing(true, List.of(), boot)
        : new Listing(false, table.filesOn(node).map(FileRef::name).toList(), boot);
  }

  @Override
  public Class<Listing> answerType() {
    return Listing.class;
  }
}
