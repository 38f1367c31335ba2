package org.evenmatch.node;

import java.time.Duration;
import org.evenmatch.api.ProbeServer;
import org.evenmatch.api.StartupApi;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.consensus.LiveCluster;
import org.evenmatch.consensus.StateReservation;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.FolderPlace;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Member;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node from its first step to its last: it locks its folder, listens, joins, and serves. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

  private static final Duration STAND_IN_AFTER = Duration.ofSeconds(5);

  private NodeProcess() {}

  /** Returns only if the node is removed or replaced. Killing it at any moment is safe. */
  public static String run(NodeConfig config) {
    NodeLog.neverBlock();
    OutOfMemoryHandler.haltsThisProcess();
    NativeLibraries.load();
    FormatVersion.awaitCluster();
    Credentials credentials = Credentials.load(config.credentials(), Role.NODE);
    Address listen = Address.parse(config.listen());
    String host = Address.parse(config.advertise()).host();
    try (Shutdown shutdown = new Shutdown();
        DataFolder folder = DataFolder.open(config.data());
        TlsRpc rpc = new TlsRpc(credentials, listen.host(), listen.port(), host);
        LiveCluster cluster =
            new LiveCluster(
                rpc, folder, member(config, folder), listen, config.seeds(), credentials);
        ProbeServer _ =
            config.probePort() == 0
                ? null
                : new ProbeServer(listen.host(), config.probePort(), cluster)) {
      NodeWatchdog.start(folder, cluster);
      LOG.info("node {} listens on {}", config.name(), listen);
      if (!Threads.await(cluster.joined(), STAND_IN_AFTER)) {
        rpc.mount(new StartupApi(config.name(), cluster::trouble));
      }
      while (!Threads.await(cluster.joined(), REPORT_EVERY)) {
        LOG.info("not joined yet: {}", cluster.trouble());
      }
      Threads.get(cluster.joined());
      try (Node node = new Node(config, folder, rpc, cluster)) {
        node.own(StateReservation.start(cluster, node.budget));
        shutdown.serving(node, cluster);
        cluster.serve();
        return Threads.get(cluster.expelled());
      }
    }
  }

  /** Refuses a place or a role that the folder cannot take, before the cluster hears of it. */
  static Member member(NodeConfig config, DataFolder folder) {
    FolderPlace.take(folder, config.advertise(), config.seeds(), config.zone(), config.moved());
    if (config.role() != null) {
      folder.assume(config.role());
    }
    return new Member(
        folder.nodeId(),
        config.name(),
        config.advertise(),
        config.zone(),
        config.threads(),
        Runtime.getRuntime().maxMemory(),
        folder.stores() ? Member.Role.STORAGE : Member.Role.COMPUTE);
  }
}
