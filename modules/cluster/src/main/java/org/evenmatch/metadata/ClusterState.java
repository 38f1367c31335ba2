package org.evenmatch.metadata;

import java.util.Objects;
import java.util.stream.Stream;

/** Everything that the voters agree on. A snapshot is this record, encoded by {@code Wire}. */
public record ClusterState(
    MemberTable members, FileTable files, DatasetTable datasets, RunTable runs) {
  public ClusterState {
    if (Stream.of(members, files, datasets, runs).anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("a table is missing");
    }
  }

  /** The state of a new cluster that is to survive the loss of so many machines. */
  public static ClusterState tolerating(int machines) {
    ClusterState state = empty();
    state.members().tolerate(machines);
    return state;
  }

  /**
   * Makes this the first state of a generation. Nodes and users may remember runs that a forced
   * start has lost, so it gives up their names.
   */
  public void begin(Ancestry ancestry) {
    if (ancestry.forced() != members.ancestry().forced()) {
      runs.skipTo(ancestry.forced() / Ancestry.FORCED_STEP);
    }
    members.descend(ancestry);
  }

  public static ClusterState empty() {
    return new ClusterState(new MemberTable(), new FileTable(), new DatasetTable(), new RunTable());
  }
}
