package org.evenmatch.metadata;

import java.util.Objects;
import java.util.stream.Stream;

/** Everything that the voters agree on. A snapshot is this record, encoded by {@code Wire}. */
public record ClusterState(
    MemberTable members,
    FileTable files,
    DatasetTable datasets,
    RunTable runs,
    RequestTable requests,
    CredentialTable credentials) {
  public ClusterState {
    if (Stream.of(members, files, datasets, runs).anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("a table is missing");
    }
    requests =
        Objects.requireNonNullElseGet(requests, () -> OldKeyHistories.migrate(datasets, runs));
    credentials = Objects.requireNonNullElseGet(credentials, CredentialTable::new);
  }

  /** The state of a new cluster that is to survive the loss of so many machines. */
  public static ClusterState tolerating(int machines) {
    ClusterState state = empty();
    state.members().tolerate(machines);
    return state;
  }

  /** Makes this the first state of a cluster. */
  public void begin(Ancestry ancestry) {
    members.descend(ancestry);
  }

  /**
   * Makes this the first state of a later generation. Any start may be that of a restored backup,
   * so it gives up the ids and positions that users may remember. After a forced one, nodes may
   * remember more.
   */
  public void resume(Ancestry ancestry, long epochSecond) {
    boolean forced = ancestry.forced() != members.ancestry().forced();
    boolean undoable = forced || recoveryMayBeUndone();
    if (forced) {
      runs.skipTo(ancestry.forced() / Ancestry.FORCED_STEP);
    }
    runs.skipNumbersTo(epochSecond);
    datasets.skipPositionsTo(epochSecond);
    runs.recoveredAt = undoable ? Long.valueOf(datasets.sequence()) : null;
    begin(ancestry);
  }

  /**
   * Whether users have changed nothing since a forced start. The operator may then still go back to
   * a log that it superseded, so nothing is compacted, checkpointed or deleted.
   */
  public boolean recoveryMayBeUndone() {
    return Objects.equals(runs.recoveredAt, datasets.sequence());
  }

  /** Bounds the answers to requests by half of what the state may take. */
  public void trimRequests() {
    requests.trim(() -> Member.smallestHeap(members.all()) / 8);
  }

  public static ClusterState empty() {
    return new ClusterState(
        new MemberTable(),
        new FileTable(),
        new DatasetTable(),
        new RunTable(),
        new RequestTable(),
        new CredentialTable());
  }
}
