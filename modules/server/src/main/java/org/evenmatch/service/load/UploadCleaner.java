package org.evenmatch.service.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.PendingRestore;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty to close uploads that their node no longer works on, and to release batches
 * that no snapshot needs. Closing a live upload by mistake only makes its client send it again.
 */
final class UploadCleaner {
  /** The uploads that a node is working on. */
  record Active(Set<String> uploads) {}

  static final Operation<Rpc.Nothing, Active> ACTIVE =
      new Operation<>("dataset.uploads", Rpc.Nothing.class, Active.class).viaRelays();

  private static final Logger LOG = LoggerFactory.getLogger(UploadCleaner.class);
  private static final int ROUNDS_BETWEEN_CHECKS = 15;
  private static final int SILENT_CHECKS = 4;

  private static final int ROUNDS_DOWN = 10;

  private static final int CALLS_AT_ONCE = 32;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Cluster cluster;
  private final Rpc rpc;
  private final Leadership leadership;
  private final Set<String> confirming;

  /**
   * For each upload that the last check saw, how many checks in a row its node has not answered.
   */
  private Map<String, Integer> silences = Map.of();

  /** For each upload whose node is down, for how many rounds in a row it has been. */
  private Map<String, Integer> roundsDown = Map.of();

  /** It takes from the set the uploads that any node has lately been confirming. */
  UploadCleaner(Cluster cluster, Rpc rpc, Leadership leadership, Set<String> confirming) {
    this.confirming = confirming;
    this.cluster = cluster;
    this.rpc = rpc;
    this.leadership = leadership;
  }

  void run(Duration pause) {
    try {
      for (int round = 0; ; round++) {
        Thread.sleep(pause);
        step(round);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void step(int round) throws InterruptedException {
    List<String> abandoned = findOnDownNodes();
    if (abandoned.isEmpty() && round % ROUNDS_BETWEEN_CHECKS == 0) {
      abandoned = findAbandoned();
    }
    if (!abandoned.isEmpty()
        || leadership.read(
            state -> state.datasets().mayRelease() || PendingRestore.isOvertaken(state))) {
      tidy(abandoned);
    }
  }

  private void tidy(List<String> abandoned) throws InterruptedException {
    try {
      leadership.propose(new ReleaseBatches(abandoned)).get();
      abandoned.forEach(upload -> LOG.info("Closed the abandoned upload {}", upload));
    } catch (ExecutionException e) {
      LOG.debug("Tidying data sets failed, and will be tried again", e);
    }
  }

  private List<String> findOnDownNodes() {
    Map<String, Integer> next = new HashMap<>();
    for (DatasetTable.Upload upload : leadership.read(state -> state.datasets().uploads())) {
      if (cluster.peer(upload.node()).filter(Cluster.Peer::up).isEmpty() && !isStaged(upload)) {
        next.put(upload.id(), roundsDown.getOrDefault(upload.id(), 0) + 1);
      }
    }
    roundsDown = next;
    return next.keySet().stream().filter(id -> next.getOrDefault(id, 0) >= ROUNDS_DOWN).toList();
  }

  private List<String> findAbandoned() {
    List<DatasetTable.Upload> uploads = leadership.read(state -> state.datasets().uploads());
    List<String> nodes =
        uploads.stream()
            .filter(upload -> silences.containsKey(upload.id()))
            .map(DatasetTable.Upload::node)
            .distinct()
            .toList();
    List<Optional<Active>> answers = Parallel.map(nodes, CALLS_AT_ONCE, this::ask);
    Set<String> wanted = Set.copyOf(confirming);
    confirming.removeAll(wanted);
    Map<String, Integer> next = new HashMap<>();
    List<String> abandoned = new ArrayList<>();
    for (DatasetTable.Upload upload : uploads) {
      Integer before = silences.get(upload.id());
      int silence =
          before == null || wanted.contains(upload.id())
              ? 0
              : answers
                  .get(nodes.indexOf(upload.node()))
                  .filter(active -> active.uploads().contains(upload.id()) || !isStaged(upload))
                  .map(active -> active.uploads().contains(upload.id()) ? 0 : SILENT_CHECKS)
                  .orElse(before + 1);
      next.put(upload.id(), silence);
      if (silence >= SILENT_CHECKS) {
        abandoned.add(upload.id());
      }
    }
    silences = next;
    return abandoned;
  }

  /** A staged upload needs no node. Its client gets as long as a silent node does. */
  private boolean isStaged(DatasetTable.Upload upload) {
    return leadership.read(state -> state.datasets().staged(upload.id()) != null);
  }

  private Optional<Active> ask(String node) {
    try {
      return cluster
          .peer(node)
          .filter(Cluster.Peer::up)
          .map(peer -> rpc.call(peer.member().address(), ACTIVE, new Rpc.Nothing(), TIMEOUT));
    } catch (Failure unreachable) {
      return Optional.empty();
    }
  }
}
