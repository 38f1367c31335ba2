package org.evenmatch.rpc;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.evenmatch.base.Wire;

/**
 * Passes other nodes' calls on in bundles. A packet costs a node far more than handling a small
 * call does, so a node that thousands call is better off hearing from a few gateways.
 */
public final class Gateway {
  record Forward(String address, String operation, byte[] request, long timeoutMillis) {}

  static final Operation<Forward, byte[]> FORWARD =
      new Operation<>("rpc.forward", Forward.class, byte[].class);

  private final Rpc rpc;
  private final Map<String, Trunk> trunks = new ConcurrentHashMap<>();

  Gateway(Rpc rpc) {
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
        new Forward(address, operation.name(), Wire.encode(request), timeout.toMillis());
    return Wire.decode(rpc.call(gateway, FORWARD, forward, timeout), operation.answer());
  }

  byte[] forward(Forward call) {
    return trunks
        .computeIfAbsent(call.address, address -> new Trunk(rpc, address))
        .call(call.operation, call.request, call.timeoutMillis);
  }
}
