package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Address;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls that break off while their handlers run. */
final class BrokenCallsTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Operation<String, Integer> CALL =
      new Operation<>("call", String.class, Integer.class);

  private Credentials keys;
  private TlsRpc server;

  @BeforeEach
  void start(@TempDir Path folder) {
    Issuer.create(folder, List.of());
    keys = Credentials.load(folder, Role.NODE);
    server = new TlsRpc(keys, "127.0.0.1", 0, "127.0.0.1");
  }

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aCallThatIsNotSafeToRepeatIsHandledOnce() {
    AtomicInteger handled = new AtomicInteger();
    server.serve(
        CALL,
        request -> {
          if (request.equals("break")) {
            handled.incrementAndGet();
            throw new AssertionError("this ends the connection without an answer");
          }
          return 0;
        });
    try (TlsRpc caller = new TlsRpc(keys, "127.0.0.1", 0, "127.0.0.1")) {
      assertThat(caller.call(server.address(), CALL, "keep the connection", LONG)).isZero();

      assertThatThrownBy(() -> caller.call(server.address(), CALL.once(), "break", LONG))
          .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    }

    assertThat(handled).hasValue(1);
  }

  @Test
  void aCallerThatFallsSilentInItsUploadIsLeft() throws IOException {
    CompletableFuture<Boolean> left = new CompletableFuture<>();
    server.limitStalls(Duration.ofSeconds(1));
    server.serveUpload(
        CALL,
        (_, body) -> {
          try {
            return body.readAllBytes().length;
          } finally {
            left.complete(true);
          }
        });
    try (SocketWatchdog sockets = new SocketWatchdog()) {
      Address address = Address.parse(server.address());
      SocketWatchdog.Socket socket = sockets.watch(SocketChannel.open(), LONG);
      socket.connect(new InetSocketAddress(address.host(), address.port()));
      socket.write(ByteBuffer.wrap(new byte[] {Protocol.PREFACE}));
      TlsConnection caller = new TlsConnection(socket, new TlsEngines(keys).toNode());
      caller.handshake();
      byte[] request = Wire.encode("");
      for (String operation : List.of(Protocol.GREET, CALL.name())) {
        caller.out().writeUTF(operation);
        caller.out().writeInt(request.length);
        caller.out().writeInt(operation.equals(Protocol.GREET) ? 0 : 100);
        caller.out().write(request);
      }
      caller.out().flush();

      assertThat(left).succeedsWithin(LONG);
    }
  }
}
