package org.evenmatch.rpc;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.evenmatch.base.Wire;

/** What does not depend on the network: encoding, handlers, relaying and counting. */
abstract class AbstractRpc implements Rpc {
  final Handlers handlers = new Handlers();
  final TrafficStats usage = new TrafficStats();
  private final RelayedCalls relayed = new RelayedCalls(this::direct);
  private final Shortcuts shortcuts = new Shortcuts(this::direct);

  AbstractRpc() {
    handlers.add(Relay.OPERATION, new Relay(this::direct));
    handlers.add(RelayedCalls.ECHO, (request, _, out) -> out.write(request));
  }

  /** The way to a node without any relay. */
  abstract Calls direct(String address);

  /** The same, on which no call is sent twice. */
  Calls directOnce(String address) {
    return direct(address);
  }

  @Override
  public <Q, A> A upload(
      String address, Operation<Q, A> operation, Q request, ByteBuffer body, Duration idle) {
    byte[] answer =
        calls(address, operation)
            .call(address, operation.name(), Wire.encode(request), body.slice(), idle);
    return Wire.decode(answer, operation.answer());
  }

  @Override
  public <Q> InputStream download(
      String address, Operation<Q, Nothing> operation, Q request, Duration idle) {
    return calls(address, operation)
        .open(address, operation.name(), Wire.encode(request), ByteBuffer.allocate(0), idle);
  }

  @Override
  public <Q> RelayedAnswers downloadAll(
      String relay, Operation<Q, Nothing> operation, List<Addressed<Q>> requests, Duration idle) {
    List<Relay.Request> encoded =
        requests.stream()
            .map(each -> new Relay.Request(each.address(), Wire.encode(each.request())))
            .toList();
    return relayed.order(relay, operation.name(), encoded, ByteBuffer.allocate(0), idle);
  }

  @Override
  public void setRoutes(Function<String, List<String>> relaysByAddress) {
    relayed.setRoutes(relaysByAddress);
  }

  @Override
  public void takeShortcutsWhile(BooleanSupplier condition) {
    shortcuts.enableWhile(condition);
  }

  @Override
  public List<String> relaysTo(String address) {
    return relayed.relaysTo(address);
  }

  @Override
  public <Q, A> void serveAsync(
      Operation<Q, A> operation, Function<Q, CompletableFuture<A>> handler) {
    handlers.addAsync(operation, handler);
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
    return usage.bytesSent();
  }

  @Override
  public int peersSince(long nanoTime) {
    return usage.peersSince(nanoTime);
  }

  private Calls calls(String address, Operation<?, ?> operation) {
    if (operation.route() == Operation.Route.ONCE) {
      return directOnce(address);
    }
    if (operation.route() == Operation.Route.DIRECT || relaysTo(address).isEmpty()) {
      return direct(address);
    }
    return operation.route() == Operation.Route.SHORTCUT && shortcuts.leadsTo(address)
        ? shortcuts
        : relayed;
  }
}
