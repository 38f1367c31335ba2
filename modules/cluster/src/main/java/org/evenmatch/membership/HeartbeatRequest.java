package org.evenmatch.membership;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Packed;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;
import org.evenmatch.rpc.Operation;

/**
 * A node's heartbeat. The leader holds its answer for about one period, or until the view changes.
 *
 * @param movedFrom the id that its folder had before it was copied here, or nothing
 * @param returning whether its folder had joined before this start
 * @param serving whether the node's services have started
 * @param holdsLog whether it has a Raft log on its disk
 * @param draining whether it was when it last heard, as the cluster forgets silent compute nodes
 * @param diskFault what is wrong with its disk, or nothing
 * @param unreached by a peer's boot, the milliseconds for which it has answered no echo
 * @param doubted the id of a member that the leader should probe, or nothing
 * @param quiet whether its link has carried little since its last heartbeat
 * @param urgent whether its last heartbeat failed, so that it wants the answer at once
 * @param view the digest of the view that it has
 */
public record HeartbeatRequest(
    Hello hello,
    Member member,
    String movedFrom,
    boolean returning,
    String boot,
    boolean serving,
    Phase phase,
    boolean holdsLog,
    boolean draining,
    long freeBytes,
    String diskFault,
    Vitals.Readings readings,
    Map<String, Integer> unreached,
    String doubted,
    boolean quiet,
    boolean urgent,
    long view)
    implements Packed {
  public static final Operation<HeartbeatRequest, Answer> OPERATION =
      new Operation<>("leader.beat", HeartbeatRequest.class, Answer.class);

  /** A second, and up to 2.5 s where there are gateways. The leader hears 400 a second at most. */
  public static Duration period(int members) {
    return Duration.ofMillis(Math.max(Math.clamp(5L * members, 1000, 2500), members * 1000L / 400));
  }

  /** The longest round trip of a sound link: around the world, or in a large cluster's rush. */
  public static int promptMillis(int members) {
    return (int) period(members).toMillis() * 2 / 5;
  }

  /**
   * The leader's answer.
   *
   * @param version the cluster's
   * @param lastChange the index of the latest change that this leader has confirmed, or 0
   * @param whole whether the difference is from the empty view, not from the node's
   * @param formerAddresses those from before a restore; they come only with a whole view
   * @param difference empty if the node's view is current
   */
  public record Answer(
      MemberTable.Standing standing,
      LeaderRef leader,
      int tolerate,
      int version,
      long lastChange,
      boolean whole,
      List<String> formerAddresses,
      byte[] difference)
      implements Packed {}
}
