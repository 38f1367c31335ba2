package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.LogSummary.Health;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a leader's own files while a follower lags, since Ratis tries for ever to send a segment
 * or snapshot that is damaged. Such a leader writes a snapshot from memory, which makes its log
 * whole again, and leaves the lead to another voter. It gives up no log, so a mistake costs only an
 * election.
 */
final class LogScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(LogScrubber.class);

  private final RaftReplica replica;
  private final Duration period;
  private int failedSnapshots;
  private long checkedAt = System.nanoTime();

  /** What was applied at the last check. */
  private long due;

  LogScrubber(RaftReplica replica, Duration period) {
    this.replica = replica;
    this.period = period;
    due = replica.division().getInfo().getLastAppliedIndex();
  }

  /**
   * Returns whether this server has given up the lead.
   *
   * @param running the other voters whose servers run
   */
  boolean step(List<Voter> running) {
    if (!Threads.passed(period, checkedAt)) {
      return false;
    }
    boolean lags = !new Followers(replica).holding(due).containsAll(running);
    // Files come and go meanwhile, and one read may fail, so it takes two looks.
    Optional<String> fault = lags ? fault().flatMap(_ -> fault()) : Optional.empty();
    checkedAt = System.nanoTime();
    due = replica.division().getInfo().getLastAppliedIndex();
    if (fault.isEmpty()) {
      return false;
    }
    LOG.warn(
        "the leader cannot send its log to a voter that lags, so it gives way: {}", fault.get());
    try {
      replica.takeSnapshot();
    } catch (Failure e) {
      LOG.debug("the log stays damaged: {}", e.getMessage());
    }
    return giveWay();
  }

  /**
   * Writes the snapshot that a new voter needs. A leader that fails twice in a row gives way,
   * unless it lacks room, as the others then may too.
   */
  void takeSnapshot() {
    try {
      replica.takeSnapshot();
      failedSnapshots = 0;
    } catch (Failure e) {
      if (e.kind() != Failure.Kind.DISK_FULL && ++failedSnapshots > 1) {
        LOG.warn("the leader has no snapshot for a new voter, so it gives way");
        giveWay();
      }
      // Each try encodes the whole state.
      Threads.sleep(period);
      throw e;
    }
  }

  private boolean giveWay() {
    Optional<Voter> successor = LeadershipTransfer.anyOf(new Followers(replica).caughtUp());
    successor.ifPresent(replica::handOver);
    return successor.isPresent();
  }

  private Optional<String> fault() {
    RaftServer.Division server = replica.division();
    try {
      requireWhole(server.getStateMachine().getLatestSnapshot());
      requireWhole(
          server.getRaftStorage().getStorageDir().getCurrentDir().toPath(),
          server.getRaftLog().getStartIndex());
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }

  private static void requireWhole(SnapshotInfo snapshot) throws IOException {
    for (FileInfo file : snapshot.getFiles()) {
      MD5Hash found = MD5FileUtil.computeMd5ForFile(file.getPath().toFile());
      if (file.getFileDigest() != null && !file.getFileDigest().equals(found)) {
        throw new IOException(file.getPath() + " is damaged");
      }
    }
  }

  /** The open segment is sent from memory. */
  private static void requireWhole(Path folder, long first) throws IOException {
    long next = first;
    for (StoredSegment.Name segment : StoredSegment.list(folder)) {
      if (segment.first() > next && first >= 0) {
        throw new IOException(folder + " lacks entry " + next);
      }
      if (segment.open()) {
        return;
      }
      if (segment.last() >= first && StoredSegment.read(segment, _ -> {}) != Health.WHOLE) {
        throw new IOException(segment.file() + " is damaged");
      }
      next = Math.max(next, segment.last() + 1);
    }
  }
}
