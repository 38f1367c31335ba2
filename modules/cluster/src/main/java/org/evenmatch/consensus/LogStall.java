package org.evenmatch.consensus;

import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Notices a Raft log or snapshot whose writes hang while the rest of the disk works. Time is
 * counted in looks, so a pause of the process is no stall.
 */
final class LogStall {
  private final long limit;
  private long done = -1;
  private long looks;

  LogStall(long limit) {
    this.limit = limit;
  }

  boolean look(RaftReplica replica) {
    RaftLog log = replica.division().getRaftLog();
    long applied = replica.division().getInfo().getLastAppliedIndex();
    return replica.voting() && look(Math.min(log.getFlushIndex(), applied), log.getNextIndex() - 1);
  }

  /** Whether entries have waited, and none has been synced and applied, for so many looks. */
  boolean look(long lastDone, long lastAppended) {
    looks = lastDone == done && lastDone < lastAppended ? looks + 1 : 0;
    done = lastDone;
    return looks >= limit;
  }
}
