package org.evenmatch.metadata;

import java.util.List;

/** Compares the names on a node's disk, given by their {@link FileTable#digest}, with the table. */
public record CompareCopies(String node, long digest) implements Query<CompareCopies.Listing> {
  /** The files that the node should hold; left empty when they are the same as it has. */
  public record Listing(boolean same, List<String> names) {}

  @Override
  public Listing read(ClusterState state) {
    return state.files().digestOf(node) == digest
        ? new Listing(true, List.of())
        : new Listing(false, state.files().heldBy(node));
  }

  @Override
  public Class<Listing> answerType() {
    return Listing.class;
  }
}
