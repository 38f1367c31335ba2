package org.evenmatch.node;

import java.util.ArrayDeque;
import org.evenmatch.cluster.Cluster;
import org.evenmatch.rpc.JettyRpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The services of one node. They start once it has joined, and stop in reverse order. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final ArrayDeque<AutoCloseable> services = new ArrayDeque<>();

  public Node(NodeConfig config, JettyRpc rpc, Cluster cluster) {
    LOG.info("node {} serves at {}", config.name(), cluster.self().member().address());
  }

  /** Closes the service when the node stops. */
  <S extends AutoCloseable> S own(S service) {
    services.push(service);
    return service;
  }

  @Override
  public void close() {
    for (AutoCloseable service : services) {
      try {
        service.close();
      } catch (Exception e) {
        LOG.warn("a service did not stop cleanly", e);
      }
    }
  }
}
