package org.evenmatch.metadata.member;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.CredentialTable;
import org.evenmatch.metadata.reference.DroppedButPublished;
import org.jspecify.annotations.Nullable;

/** The data sets of a credential whose operator has named none. */
public final class DefaultDatasets {
  private DefaultDatasets() {}

  /**
   * Gives their default, for good, to the certificates that are older than format 8 or than the
   * first data set. It runs around each command, so the default does not depend on their first use.
   */
  public static void settle(ClusterState state) {
    if (state.credentials().allNameDatasets() || all(state).isEmpty()) {
      return;
    }
    for (CredentialTable.Entry entry : state.credentials().find(null, null)) {
      if (entry.datasets() == null) {
        state
            .credentials()
            .allow(entry.sha256(), Objects.requireNonNull(of(state, entry.source())));
      }
    }
  }

  /** The data sets that have a source, or else the cluster's only one. Null if it has none. */
  static @Nullable List<String> of(ClusterState state, String source) {
    List<String> all = all(state);
    if (all.size() <= 1) {
      return all.isEmpty() ? null : all;
    }
    return state.datasets().names().stream()
        .filter(name -> !state.datasets().batches(name).ownOf(source).isEmpty())
        .toList();
  }

  /** One that is dropped counts while it is published, as it may be loaded again. */
  private static List<String> all(ClusterState state) {
    return Stream.concat(
            state.datasets().names().stream(), Stream.of(new DroppedButPublished(null).read(state)))
        .toList();
  }
}
