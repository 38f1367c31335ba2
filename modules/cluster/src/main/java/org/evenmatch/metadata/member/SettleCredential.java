package org.evenmatch.metadata.member;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.CredentialTable;
import org.evenmatch.metadata.reference.DroppedButPublished;
import org.jspecify.annotations.Nullable;

/**
 * Gives a certificate that has no data sets yet its {@link #defaultDatasets}, for good. It is older
 * than format 8, or than the cluster's first data set, and stays as it is until there is one.
 */
public record SettleCredential(String sha256) implements Command<CredentialTable.Entry[]> {
  @Override
  public CredentialTable.Entry[] apply(ClusterState state) {
    var find = new CredentialTable.Find(null, sha256);
    for (CredentialTable.Entry entry : find.read(state)) {
      List<String> names = entry.datasets() == null ? defaultDatasets(state, entry.source()) : null;
      if (names != null) {
        state.credentials().allow(sha256, names);
      }
    }
    return find.read(state);
  }

  /**
   * The data sets that have a source, or else the cluster's only one. Null if the cluster has none.
   * One that is dropped counts while it is published, as it may be loaded again.
   */
  static @Nullable List<String> defaultDatasets(ClusterState state, String source) {
    List<String> all = new ArrayList<>(state.datasets().names());
    List<String> own =
        all.stream()
            .filter(name -> !state.datasets().batches(name).ownOf(source).isEmpty())
            .toList();
    all.addAll(List.of(new DroppedButPublished(null).read(state)));
    if (all.isEmpty()) {
      return null;
    }
    return all.size() == 1 ? List.copyOf(all) : own;
  }

  @Override
  public Class<CredentialTable.Entry[]> answerType() {
    return CredentialTable.Entry[].class;
  }
}
