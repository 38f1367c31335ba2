package org.evenmatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class GatheringSocketTest {
  @Test
  void aPeersLastWordsOutlastWritesThatItRefused() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        GatheringSocket socket = new GatheringSocket()) {
      socket.connect(server.getLocalSocketAddress());
      try (Socket peer = server.accept()) {
        peer.getOutputStream().write(21);
      }
      OutputStream out = socket.getOutputStream();
      for (int write = 0; write < 100; write++) {
        out.write(write);
        out.flush();
      }

      assertThat(socket.getInputStream().read()).isEqualTo(21);
      assertThatIOException().isThrownBy(() -> out.write(new byte[64 << 20]));
    }
  }
}
