package org.evenmatch.rpc;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.evenmatch.base.Wire;
import org.evenmatch.security.Credentials;

/** Calls nodes from the command line, with a node's credentials. It needs no port, nor Jetty. */
public final class AdminCalls {
  private static final SocketWatchdog WATCHDOG = new SocketWatchdog();

  private final Calls calls;

  /** The identity is what nodes' {@linkplain Gate gates} see of this caller. */
  public AdminCalls(Credentials credentials, String identity) {
    SSLContext context = credentials.clientContext();
    Supplier<SSLEngine> engines =
        () -> {
          SSLEngine engine = context.createSSLEngine();
          engine.setUseClientMode(true);
          return engine;
        };
    calls = new RemoteCalls("", () -> identity, engines, WATCHDOG, new TrafficStats());
  }

  /** Behaves as {@link Rpc#call}. */
  public <Q, A> A call(String address, Operation<Q, A> operation, Q request, Duration timeout) {
    byte[] encoded = Wire.encode(request);
    return Wire.decode(
        calls.call(address, operation.name(), encoded, ByteBuffer.allocate(0), timeout),
        operation.answer());
  }
}
