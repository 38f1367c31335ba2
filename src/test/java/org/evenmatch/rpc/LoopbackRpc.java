package org.evenmatch.rpc;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;

/**
 * Calls between nodes of one process. Messages are encoded as on the wire, and a handler runs on
 * the caller's thread.
 */
public final class LoopbackRpc implements Rpc {
  /** The nodes that can reach each other. */
  public static final class Network {
    private final Map<String, LoopbackRpc> nodes = new ConcurrentHashMap<>();
    private final Set<String> down = ConcurrentHashMap.newKeySet();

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

    public void reconnect(String address) {
      down.remove(address);
    }
  }

  private final Network network;
  private final String self;
  private final Handlers handlers = new Handlers();
  private final AtomicLong sent = new AtomicLong();

  private LoopbackRpc(Network network, String self) {
    this.network = network;
    this.self = self;
  }

  @Override
  public <Q, A> A upload(
      String address, Operation<Q, A> operation, Q request, ByteBuffer body, Duration idle) {
    byte[] bytes = new byte[body.remaining()];
    body.duplicate().get(bytes);
    return Wire.decode(exchange(address, operation, request, bytes), operation.answer());
  }

  @Override
  public <Q> InputStream download(
      String address, Operation<Q, Nothing> operation, Q request, Duration idle) {
    return new ByteArrayInputStream(exchange(address, operation, request, new byte[0]));
  }

  @Override
  public <Q, A> void serveUpload(Operation<Q, A> operation, UploadHandler<Q, A> handler) {
    handlers.addUpload(operation, handler);
  }

  @Override
  public <Q> void serveDownload(Operation<Q, Nothing> operation, DownloadHandler<Q> handler) {
    handlers.addDownload(operation, handler);
  }

  @Override
  public long bytesSent() {
    return sent.get();
  }

  private <Q> byte[] exchange(String address, Operation<Q, ?> operation, Q request, byte[] body) {
    LoopbackRpc target = network.nodes.get(address);
    if (target == null || isCut(address)) {
      throw Failure.notNow(address + " did not answer " + operation.name());
    }
    byte[] encoded = Wire.encode(request);
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    target.handlers.handle(operation.name(), encoded, new ByteArrayInputStream(body), answer);
    if (isCut(address)) {
      throw Failure.notNow("the answer of " + address + " to " + operation.name() + " was lost");
    }
    if (!address.equals(self)) {
      sent.addAndGet((long) encoded.length + body.length);
      target.sent.addAndGet(answer.size());
    }
    return answer.toByteArray();
  }

  private boolean isCut(String address) {
    return !address.equals(self) && (network.down.contains(address) || network.down.contains(self));
  }
}
