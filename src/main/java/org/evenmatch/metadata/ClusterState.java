package org.evenmatch.metadata;

/** Everything that the voters agree on. A snapshot is this record, encoded by {@code Wire}. */
public record ClusterState(
    MemberTable members, FileTable files, DatasetTable datasets, RunTable runs) {
  public static ClusterState empty() {
    return new ClusterState(new MemberTable(), new FileTable(), new DatasetTable(), new RunTable());
  }
}
