package org.evenmatch.rpc;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.Threads;

/**
 * Calls between nodes of one process. Messages are encoded as on the wire, and a handler runs on
 * the caller's thread.
 */
public final class LoopbackRpc extends AbstractRpc implements Calls {
  /** The nodes that can reach each other. */
  public static final class Network {
    private final Map<String, LoopbackRpc> nodes = new ConcurrentHashMap<>();
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private final Set<List<String>> slow = ConcurrentHashMap.newKeySet();
    private final Set<List<String>> silent = ConcurrentHashMap.newKeySet();

    /** Starts a node, in place of any earlier one at this address. */
    public LoopbackRpc node(String address) {
      LoopbackRpc node = new LoopbackRpc(this, address);
      nodes.put(address, node);
      down.remove(address);
      return node;
    }

    /** Makes calls from and to a node fail. */
    public void cutOff(String address) {
      down.add(address);
    }

    /** Makes one node's calls to another hang until they are interrupted. */
    public void silence(String from, String to) {
      silent.add(List.of(from, to));
    }

    /** Makes one node's downloads from another yield a hundred bytes a second. */
    public void slowDown(String from, String to) {
      slow.add(List.of(from, to));
    }

    public void reconnect(String address) {
      down.remove(address);
    }
  }

  /** Each call of {@link #keepOpen}. */
  public final BlockingQueue<String> keptOpen = new LinkedBlockingQueue<>();

  private final Network network;
  private final String self;

  private LoopbackRpc(Network network, String self) {
    this.network = network;
    this.self = self;
  }

  @Override
  public boolean keepOpen(String address, int connections) {
    keptOpen.add(address + " " + connections);
    return false;
  }

  @Override
  Calls direct(String address) {
    return this;
  }

  @Override
  public InputStream open(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    return new ByteArrayInputStream(call(address, operation, request, body, idle)) {
      @Override
      public synchronized int read(byte[] bytes, int offset, int length) {
        if (!network.slow.contains(List.of(self, address))) {
          return super.read(bytes, offset, length);
        }
        Threads.sleep(Duration.ofMillis(10));
        return super.read(bytes, offset, Math.min(length, 1));
      }
    };
  }

  @Override
  public byte[] call(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    LoopbackRpc target = network.nodes.get(address);
    if (target == null || isCut(address)) {
      throw unreached(address + " did not answer " + operation);
    }
    if (network.silent.contains(List.of(self, address))) {
      Threads.sleep(Duration.ofDays(1));
    }
    byte[] upload = new byte[body.remaining()];
    body.duplicate().get(upload);
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    target.handlers.handle(operation, request, new ByteArrayInputStream(upload), answer);
    if (isCut(address)) {
      throw unreached("the answer of " + address + " to " + operation + " was lost");
    }
    if (!address.equals(self)) {
      usage.count(address, (long) request.length + upload.length);
      target.usage.count(self, answer.size());
    }
    return answer.toByteArray();
  }

  private static Failure unreached(String message) {
    return new Failure(Failure.Kind.NOT_NOW, message, new IOException(message));
  }

  private boolean isCut(String address) {
    return !address.equals(self) && (network.down.contains(address) || network.down.contains(self));
  }
}
