package org.evenmatch.rpc;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;

/**
 * Passes other nodes' calls on in bundles. A packet costs a node far more than handling a small
 * call does, so a node that thousands call is better off hearing from a few gateways.
 */
public final class Gateway {
  record Forward(
      String address, String operation, byte[] request, long timeoutMillis, boolean cacheable)
      implements Packed {}

  private record Question(String address, String operation, ByteBuffer request) {}

  static final Operation<Forward, byte[]> FORWARD =
      new Operation<>("rpc.forward", Forward.class, byte[].class);

  /** Workers ask at about the same time, so an answer is of use only briefly. */
  private static final Duration KEEP = Duration.ofSeconds(10);

  private final AbstractRpc rpc;
  private final Map<Question, CompletableFuture<byte[]>> answers = new ConcurrentHashMap<>();
  private final Map<String, BundleChannel> channels = new ConcurrentHashMap<>();

  Gateway(AbstractRpc rpc) {
    this.rpc = rpc;
  }

  /** Like {@link Rpc#call}, by way of the node at {@code gateway}. */
  public static <Q, A> A call(
      Rpc rpc,
      String gateway,
      String address,
      Operation<Q, A> operation,
      Q request,
      Duration timeout) {
    Forward forward =
        new Forward(
            address,
            operation.name(),
            Wire.encode(request),
            timeout.toMillis(),
            operation.cacheable());
    return Wire.decode(rpc.call(gateway, FORWARD, forward, timeout), operation.answer());
  }

  byte[] forward(Forward call) {
    if (call.cacheable) {
      return Waits.result(shared(call));
    }
    return channels
        .computeIfAbsent(call.address, address -> new BundleChannel(rpc, address))
        .call(call.operation, call.request, call.timeoutMillis);
  }

  /** Many wait for this call, so it does not wait for a bundle. A failure is not kept. */
  private CompletableFuture<byte[]> shared(Forward call) {
    Question question = new Question(call.address, call.operation, ByteBuffer.wrap(call.request));
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    CompletableFuture<byte[]> earlier = answers.putIfAbsent(question, answer);
    if (earlier != null) {
      return earlier.copy();
    }
    try {
      Duration timeout = Duration.ofMillis(call.timeoutMillis);
      answer.complete(
          rpc.direct(call.address)
              .call(call.address, call.operation, call.request, ByteBuffer.allocate(0), timeout));
      CompletableFuture.delayedExecutor(KEEP.toMillis(), TimeUnit.MILLISECONDS)
          .execute(() -> answers.remove(question));
    } catch (RuntimeException | Error e) {
      answers.remove(question);
      answer.completeExceptionally(e);
    }
    return answer;
  }
}
