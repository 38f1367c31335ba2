package org.evenmatch.consensus;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.AdminService.Mode;
import org.evenmatch.consensus.AdminService.Recover;
import org.evenmatch.consensus.AdminService.Recovery;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.LeaderClient;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.batch.DatasetPosition;
import org.evenmatch.rpc.Rpc;

/** A node's side of {@code cluster recover}: a restart from the best log in reach. */
record RecoveryService(Rpc rpc, DataFolder folder, LeaderClient link, GroupBootstrap bootstrap) {
  private static final Duration ANSWER = Duration.ofSeconds(3);
  private static final Duration WAIT_FOR_VERDICT = Duration.ofSeconds(40);
  private static final Duration VERDICT_CHECK = Duration.ofMillis(200);
  private static final int SILENT_NAMED = 10;

  Recovery recover(Recover request) {
    LogSearch.Found found = findLeaderless(request.addresses()).orElse(null);
    if (found == null) {
      return new Recovery(false, true, true, "the cluster has a leader", folder.hello().cluster());
    }
    RestartVerdict verdict = bootstrap.judge(found, requireOneHistory(found));
    RaftNodeReport holder = verdict.quorum().holder();
    if (!verdict.safeWithoutOldDisks() && !verdict.quorum().displaced().isEmpty()) {
      // These may be a copy's folders, whose recovery would take in the nodes of its original.
      throw Failure.badInput(verdict.advise());
    }
    if (!bootstrap.holdsBestLog(verdict.quorum())) {
      // The holder must also ask the nodes that gave this one no report.
      return rpc.call(
          holder.address(),
          AdminService.RECOVER,
          new Recover(found.reached(), request.mode()),
          RaftNodeManager.TIMEOUT.multipliedBy(3));
    }
    String findings = verdict.describe() + "; the most advanced log is on " + holder.name();
    if (!verdict.allows(request.mode())) {
      throw Failure.badInput(
          "a restart could lose confirmed changes, so none was made; "
              + (verdict.safeWithoutOldDisks()
                  ? AdminService.ONE_VOTER_MISSING
                  : "start more nodes, or accept the risks with `evenmatch cluster recover --force`"));
    }
    if (request.mode() != Mode.DRY_RUN) {
      Mode mode = verdict.safe() ? Mode.SAFE : request.mode();
      if (mode == Mode.FORCED) {
        verdict.requireNoneLeftOut();
      }
      Optional<GroupBootstrap.Started> started = bootstrap.restart(verdict, mode);
      if (started.isEmpty()) {
        return recover(request);
      }
      findings += describe(started.get());
    }
    return new Recovery(
        true, verdict.safe(), verdict.safeWithoutOldDisks(), findings, folder.hello().cluster());
  }

  private static String describe(GroupBootstrap.Started start) {
    List<String> silent = start.silent();
    List<String> named = silent.stream().limit(SILENT_NAMED).toList();
    return (start.fromCheckpoint() ? "; a later checkpoint was used instead of that log" : "")
        + (silent.isEmpty() ? "" : "; silent members: " + String.join(", ", named))
        + (silent.size() > named.size() ? " and " + (silent.size() - named.size()) + " more" : "");
  }

  /** Empty if a leader works. Nodes believe in one for a while after it has lost its majority. */
  private Optional<LogSearch.Found> findLeaderless(List<String> addresses) {
    long start = System.nanoTime();
    while (true) {
      LogSearch.Found found = bootstrap.find(addresses, true);
      if (found.led().isEmpty()) {
        return Optional.of(found);
      }
      if (commits(found)) {
        return Optional.empty();
      }
      if (Threads.passed(WAIT_FOR_VERDICT, start)) {
        throw Failure.notNow("some nodes have a leader, but it confirms nothing; try again");
      }
      Threads.sleep(VERDICT_CHECK);
    }
  }

  /** Whether a leader answers a read, for which it needs a majority. */
  private boolean commits(LogSearch.Found found) {
    Set<String> candidates = new HashSet<>(found.led());
    if (!link.known().equals(LeaderRef.NONE)) {
      candidates.add(link.known().address());
    }
    RemoteMetadata.Question read = new RemoteMetadata.Question(new DatasetPosition());
    return !Threads.askAll(candidates, node -> rpc.call(node, RemoteMetadata.QUERY, read, ANSWER))
        .isEmpty();
  }

  /** Only the operator can choose between two histories. */
  private static RecoveryQuorum requireOneHistory(LogSearch.Found found) {
    if (!found.rivals().isEmpty()) {
      throw Failure.badInput(
          ("%s went on from another log than the other nodes; stop the side that is wrong, and"
                  + " empty its data folders")
              .formatted(String.join(", ", found.rivals())));
    }
    if (found.quorum().isEmpty()) {
      found.requireAllReported();
    }
    return found
        .quorum()
        .orElseThrow(() -> Failure.notNow("none of the nodes that answer has a Raft log"));
  }
}
