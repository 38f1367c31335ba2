package org.evenmatch.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operations that a node serves, each reduced to bytes in and bytes out. */
final class Handlers {
  private static final Logger LOG = LoggerFactory.getLogger(Handlers.class);

  interface Handler {
    void handle(byte[] request, InputStream in, OutputStream out) throws IOException;
  }

  private final Map<String, Handler> byName = new ConcurrentHashMap<>();

  private final Map<String, Function<byte[], CompletableFuture<?>>> async =
      new ConcurrentHashMap<>();

  private final Set<String> aliased = ConcurrentHashMap.newKeySet();

  void add(String operation, Handler handler) {
    byName.put(operation, handler);
  }

  private void add(Operation<?, ?> operation, Handler handler) {
    if (operation.aliased()) {
      aliased.add(operation.name());
    }
    add(operation.name(), handler);
  }

  boolean isAliased(String operation) {
    return aliased.contains(operation);
  }

  <Q, A> void addUpload(Operation<Q, A> operation, Rpc.UploadHandler<Q, A> handler) {
    add(
        operation,
        (request, in, out) ->
            out.write(Wire.encode(handler.handle(Wire.decode(request, operation.request()), in))));
  }

  <Q, A> void addAsync(Operation<Q, A> operation, Function<Q, CompletableFuture<A>> handler) {
    addUpload(operation, (request, _) -> Waits.result(handler.apply(request)));
    async.put(
        operation.name(), request -> handler.apply(Wire.decode(request, operation.request())));
  }

  boolean isAsync(String operation) {
    return async.containsKey(operation);
  }

  /** Starts an asynchronous operation. Its answer is yet to be encoded. */
  CompletableFuture<?> start(String operation, byte[] request) {
    try {
      return Objects.requireNonNull(async.get(operation)).apply(request);
    } catch (RuntimeException | OutOfMemoryError e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  <Q> void addDownload(Operation<Q, ?> operation, Rpc.DownloadHandler<Q> handler) {
    add(
        operation,
        (request, _, out) -> handler.handle(Wire.decode(request, operation.request()), out));
  }

  /** Runs an operation. Whatever goes wrong is thrown as a {@code Failure}. */
  void handle(String operation, byte[] request, InputStream in, OutputStream out) {
    Handler handler = byName.get(operation);
    if (handler == null) {
      throw Failure.notNow("the node does not serve " + operation + " yet");
    }
    try {
      handler.handle(request, in, out);
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      throw failure(operation, e);
    }
  }

  /** What the caller hears of a handler's exception. */
  static Failure failure(String operation, Throwable thrown) {
    if (thrown instanceof CompletionException && thrown.getCause() != null) {
      return failure(operation, thrown.getCause());
    }
    if (thrown instanceof Failure failure) {
      return failure;
    }
    if (thrown instanceof IOException || thrown instanceof UncheckedIOException) {
      return new Failure(Failure.Kind.NOT_NOW, operation + " broke off: " + thrown, thrown);
    }
    LOG.error("{} failed", operation, thrown);
    return new Failure(Failure.Kind.INTERNAL, operation + " failed: " + thrown, thrown);
  }
}
