package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.metadata.legacy.OldKeyHistories;

/** Everything that the voters agree on. A snapshot is its tables, encoded by {@code Wire}. */
public final class ClusterState {
  record Tables(
      MemberTable members,
      FileTable files,
      DatasetTable datasets,
      RunTable runs,
      RequestTable requests,
      CredentialTable credentials,
      BackupTable backups,
      OrderTable orders) {
    Tables {
      if (Stream.of(members, files, datasets, runs).anyMatch(Objects::isNull)) {
        throw new IllegalArgumentException("a table is missing");
      }
      requests =
          Objects.requireNonNullElseGet(requests, () -> OldKeyHistories.migrate(datasets, runs));
      credentials = Objects.requireNonNullElseGet(credentials, CredentialTable::new);
      backups = Objects.requireNonNullElseGet(backups, BackupTable::new);
      orders = Objects.requireNonNullElseGet(orders, OrderTable::new);
    }
  }

  @JsonValue private Tables tables;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  ClusterState(Tables tables) {
    this.tables = tables;
  }

  public MemberTable members() {
    return tables.members;
  }

  public FileTable files() {
    return tables.files;
  }

  public DatasetTable datasets() {
    return tables.datasets;
  }

  public RunTable runs() {
    return tables.runs;
  }

  public RequestTable requests() {
    return tables.requests;
  }

  public CredentialTable credentials() {
    return tables.credentials;
  }

  public BackupTable backups() {
    return tables.backups;
  }

  public OrderTable orders() {
    return tables.orders;
  }

  /** The state of a new cluster that is to survive the loss of so many machines. */
  public static ClusterState tolerating(int machines) {
    ClusterState state = empty();
    state.members().tolerate(machines);
    state.members().raiseClusterVersion(FormatVersion.NEWEST);
    return state;
  }

  /** Makes this the first state of a cluster. */
  public void begin(Ancestry ancestry) {
    members().descend(ancestry);
  }

  /**
   * Makes this the first state of a later generation. Any start may be that of a restored backup,
   * so it gives up the ids and positions that users may remember. After a forced one, nodes may
   * remember more.
   */
  public void resume(Ancestry ancestry) {
    boolean forced = ancestry.forced() != members().ancestry().forced();
    // Older formats noted no more of a forced start than this.
    boolean cutsOff = forced || Objects.equals(runs().recoveredAt, datasets().sequence());
    boolean undoable = cutsOff || recoveryMayBeUndone();
    if (forced) {
      noteGoingBack();
      skipTo(numbers().forced(ancestry.forced()));
      runs().leaveLostRuns(ancestry.forced() / Ancestry.FORCED_STEP);
    } else {
      skipTo(numbers().skipped());
    }
    if (cutsOff) {
      members()
          .lostHistories()
          .add(files().snapshotOwners(), datasets().sequence(), runs().skipped());
      files().closeUploadsBefore(datasets().sequence());
    }
    runs().recoveredAt = null;
    members().lostHistories().undoable = undoable;
    begin(ancestry);
  }

  /** Goes on with a backup's tables, but for those that describe this cluster itself. */
  public void takeOver(ClusterState backup, boolean withCredentials) {
    tables =
        new Tables(
            members(),
            backup.files().withCopiesOf(files()),
            backup.datasets(),
            backup.runs(),
            backup.requests(),
            withCredentials ? backup.credentials() : credentials(),
            backups(),
            new OrderTable());
    files().named().noteRestore();
    keepRecovery();
  }

  /** Notes that users may have seen changes that this state lacks, such as revocations. */
  public void noteGoingBack() {
    backups().noteGoingBack();
    credentials().suspend();
    // A stop or a revert may be among them.
    List.copyOf(orders().all().keySet()).forEach(orders()::end);
  }

  public IdGaps.Numbers numbers() {
    return new IdGaps.Numbers(runs().nextNumber() - 1, datasets().sequence());
  }

  /** Gives up the ids and positions up to these. */
  public void skipTo(IdGaps.Numbers numbers) {
    runs().skipNumbersTo(numbers.run());
    datasets().skipPositionsTo(numbers.position());
  }

  /**
   * Whether users have changed no records, and started or dropped no job, since a forced start. The
   * operator may then still go back to a log that it superseded, so nothing is compacted or
   * checkpointed, and no older file is deleted.
   */
  public boolean recoveryMayBeUndone() {
    return members().lostHistories().undoable;
  }

  /** Notes that users build on this history. */
  public void keepRecovery() {
    members().lostHistories().undoable = false;
  }

  /** Bounds the answers to requests by half of what the state may take. */
  public void trimRequests() {
    requests().trim(() -> Member.smallestHeap(members().all()) / 8);
  }

  public static ClusterState empty() {
    return new ClusterState(
        new Tables(
            new MemberTable(),
            new FileTable(),
            new DatasetTable(),
            new RunTable(),
            new RequestTable(),
            new CredentialTable(),
            new BackupTable(),
            new OrderTable()));
  }
}
