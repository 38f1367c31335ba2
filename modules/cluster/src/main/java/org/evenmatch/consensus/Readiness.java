package org.evenmatch.consensus;

import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.rpc.Operation;

/**
 * The leader's word on whether the cluster can rely on a node that has started, and so lose
 * another.
 */
final class Readiness {
  /** The {@code voter} is the id of the Raft server that the node runs, or empty. */
  record Question(String node, String boot, String voter) {}

  static final String NO_VOTE = "it does not have its vote back";

  /** Answers with what the node still lacks, or with nothing. */
  static final Operation<Question, String> LACKS =
      new Operation<>("leader.lacks", Question.class, String.class);

  private Readiness() {}

  /**
   * What a node lacks.
   *
   * @param vouched whether it has compared its disk with the table since its start
   * @param seated whether a voter has its name, be it that of its last process
   * @param wanted the number of voters that the cluster should have
   */
  static String lacks(Peer node, boolean vouched, boolean seated, Cluster.Votes votes, int wanted) {
    if (!node.up()) {
      return "the leader counts it as down";
    }
    if (!node.member().stores()) {
      return "";
    }
    // A voter's seat is empty for a moment while it gets its new Raft id.
    boolean toVote = seated || (votes.seats() < wanted && !node.draining());
    if (toVote && !votes.caughtUp().contains(node.member().name())) {
      return NO_VOTE;
    }
    return vouched ? "" : "its copies do not count yet";
  }
}
