package org.evenmatch.consensus;

import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Notices a Raft log or snapshot whose writes hang while the rest of the disk works. Time is
 * counted in looks, so a pause of the process is no stall. Nor is a wait for other voters, or a new
 * leader would give way before its first commit.
 */
final class LogStall {
  private final Progress syncing;
  private final Progress applying;

  LogStall(long limit) {
    syncing = new Progress(limit);
    applying = new Progress(limit);
  }

  boolean look(RaftReplica replica) {
    if (!replica.voting()) {
      return false;
    }
    RaftLog log = replica.division().getRaftLog();
    long applied = replica.division().getInfo().getLastAppliedIndex();
    boolean unsynced = syncing.look(log.getFlushIndex(), log.getNextIndex() - 1);
    boolean unapplied = applying.look(applied, log.getLastCommittedIndex());
    return unsynced || unapplied;
  }

  static final class Progress {
    private final long limit;
    private long done = -1;
    private long looks;

    Progress(long limit) {
      this.limit = limit;
    }

    /** Whether entries have waited, and none has been done, for so many looks. */
    boolean look(long lastDone, long lastDue) {
      looks = lastDone == done && lastDone < lastDue ? looks + 1 : 0;
      done = lastDone;
      return looks >= limit;
    }
  }
}
