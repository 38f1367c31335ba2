package org.evenmatch.consensus;

import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.Rpc.Nothing;

/** The operator's calls that any node serves even without a leader. */
public final class AdminService {
  /** Creates a cluster with this id, whose first voters are among these nodes. */
  public record Create(String cluster, List<String> addresses, int tolerate) {}

  /** Restarts the voters from the best log on these nodes and on the voters that they name. */
  public record Recover(List<String> addresses, Mode mode) {}

  /** How far a recovery may go. */
  public enum Mode {
    DRY_RUN,
    /** It is refused if it could lose a confirmed change. */
    SAFE,
    FORCED,
    /** As SAFE, on the operator's word that no voter's disk was put back to older contents. */
    NO_OLD_DISKS
  }

  /**
   * What a recovery found.
   *
   * @param needed false if the cluster has a leader, and was left alone
   * @param safe whether enough voters answered to rule out any loss
   * @param safeWithoutOldDisks whether enough did for {@link Mode#NO_OLD_DISKS}
   * @param cluster the cluster's id afterwards, which is new after a forced start
   */
  public record Recovery(
      boolean needed, boolean safe, boolean safeWithoutOldDisks, String findings, String cluster) {}

  public static final String ONE_VOTER_MISSING =
      "start the missing voter. If you cannot, and no other voter's disk was put back to older"
          + " contents, run `evenmatch cluster recover --no-old-disks`";

  public static final Operation<Nothing, NodeStatus> STATUS =
      new Operation<>("admin.status", Nothing.class, NodeStatus.class).underAnyAddress();
  public static final Operation<Create, Nothing> CREATE =
      new Operation<>("admin.create", Create.class, Nothing.class).underAnyAddress().once();
  public static final Operation<Recover, Recovery> RECOVER =
      new Operation<>("admin.recover", Recover.class, Recovery.class).once();

  /** Has a node without a leader pass to the recovered cluster of this id. */
  public static final Operation<String, Nothing> ENTER =
      new Operation<>("admin.enter", String.class, Nothing.class);

  /** Where the node's most advanced log ends, or generation 0 if it has none. */
  public static final Operation<Nothing, Ancestry.Position> LOG_END =
      new Operation<>("admin.logEnd", Nothing.class, Ancestry.Position.class);

  public static final Operation<Nothing, String[]> STORED_FILES =
      new Operation<>("admin.storedFiles", Nothing.class, String[].class);

  private AdminService() {}

  static void serve(
      Rpc rpc,
      Supplier<NodeStatus> status,
      ClusterCreator creator,
      RecoveryService recovery,
      RaftNodeManager raftNode) {
    rpc.serve(RECOVER, recovery::recover);
    rpc.serve(
        ENTER,
        cluster -> {
          raftNode.enter(cluster);
          return new Nothing();
        });
    rpc.serve(
        CREATE,
        create -> {
          creator.create(create);
          return new Nothing();
        });
    rpc.serve(LOG_END, _ -> raftNode.logEnd());
    rpc.serve(STORED_FILES, _ -> recovery.folder().storedFiles().toArray(String[]::new));
    rpc.serve(STATUS, _ -> status.get());
  }
}
