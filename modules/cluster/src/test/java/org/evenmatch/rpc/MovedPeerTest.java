package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class MovedPeerTest {
  @Test
  void aWaitForASilentAddressEndsOnceItsNameLeadsElsewhere() throws Exception {
    InetAddress old = InetAddress.getByAddress("peer", new byte[] {127, 0, 0, 1});
    InetAddress moved = InetAddress.getByAddress("peer", new byte[] {127, 0, 0, 2});
    AtomicInteger lookUps = new AtomicInteger();
    try (ServerSocket silent = new ServerSocket(0, 1, old);
        SocketWatchdog watchdog =
            new SocketWatchdog(
                _ -> new InetAddress[] {lookUps.incrementAndGet() == 1 ? old : moved})) {
      SocketWatchdog.Socket socket = watchdog.watch(SocketChannel.open(), Duration.ofMinutes(1));
      socket.connect(new InetSocketAddress(old, silent.getLocalPort()));

      assertThatThrownBy(() -> socket.read(ByteBuffer.allocate(1)))
          .isInstanceOf(ClosedChannelException.class);
      assertThat(lookUps).hasValue(2);
    }
  }
}
