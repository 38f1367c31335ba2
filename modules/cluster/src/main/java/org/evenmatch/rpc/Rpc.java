package org.evenmatch.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Makes and serves blocking calls. An address is {@code host:port}. A handler's {@code Failure}
 * reaches the caller with its kind; a network fault or time-out is NOT_NOW, and the call may have
 * taken effect; so may a call take effect twice, unless it is sent {@linkplain Operation#once
 * once}. Interrupting the caller ends the call. A stream that breaks off never reads as ended: its
 * reads throw a {@code Failure}. A refused connection has a {@code ConnectException} as its cause.
 */
public interface Rpc {
  /** The request or answer of a call that needs none. */
  record Nothing() {}

  record Addressed<Q>(String address, Q request) {}

  /** Serves a request that is followed by bytes. */
  interface UploadHandler<Q, A> {
    A handle(Q request, InputStream body) throws IOException;
  }

  /** Serves a request that is answered with bytes. */
  interface DownloadHandler<Q> {
    void handle(Q request, OutputStream body) throws IOException;
  }

  default <Q, A> A call(String address, Operation<Q, A> operation, Q request, Duration timeout) {
    return upload(address, operation, request, ByteBuffer.allocate(0), timeout);
  }

  /** Sends bytes after the request. It gives up after {@code idle} without progress. */
  <Q, A> A upload(
      String address, Operation<Q, A> operation, Q request, ByteBuffer body, Duration idle);

  /** Streams the answer. It gives up after {@code idle} without progress. */
  <Q> InputStream download(
      String address, Operation<Q, Nothing> operation, Q request, Duration idle);

  /** Has a relay make several downloads. It gives each up after {@code idle} without progress. */
  <Q> RelayedAnswers downloadAll(
      String relay, Operation<Q, Nothing> operation, List<Addressed<Q>> requests, Duration idle);

  /**
   * Says through which relays each address is called, the best first. At the start none has any.
   */
  void setRoutes(Function<String, List<String>> relaysByAddress);

  /**
   * Says when the calls that {@linkplain Operation#viaShortcuts may} skip their relay. That costs a
   * connection to each node that is called often, so at the start none does.
   */
  void takeShortcutsWhile(BooleanSupplier condition);

  /** The relays for an address, with those last that have just failed. A neighbour has none. */
  List<String> relaysTo(String address);

  /**
   * Sees to it that so many connections to a node are open, and stay so for some minutes. That
   * costs no traffic if they are. Zero closes the unused ones.
   *
   * @return whether it had to open any
   */
  boolean keepOpen(String address, int connections);

  /** Has one open connection to a node send empty packets, so that a tunnel to it stays open. */
  default void keepAwake(String address) {}

  default <Q, A> void serve(Operation<Q, A> operation, Function<Q, A> handler) {
    serveUpload(operation, (request, _) -> handler.apply(request));
  }

  /**
   * Serves calls that wait long for their answer. The handler itself must not wait, so that the
   * calls of a gateway's bundle need no thread each.
   */
  <Q, A> void serveAsync(Operation<Q, A> operation, Function<Q, CompletableFuture<A>> handler);

  <Q, A> void serveUpload(Operation<Q, A> operation, UploadHandler<Q, A> handler);

  <Q> void serveDownload(Operation<Q, Nothing> operation, DownloadHandler<Q> handler);

  /** The addresses with which a call hangs now, or has broken since this was last asked. */
  default Set<String> takeTroubled() {
    return Set.of();
  }

  /** The bytes that this node has sent to others since it started. */
  long bytesSent();

  /** The number of nodes that this one has called or been called by since that time. */
  int peersSince(long nanoTime);
}
