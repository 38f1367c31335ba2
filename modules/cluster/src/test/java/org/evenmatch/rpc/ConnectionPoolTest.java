package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class ConnectionPoolTest {
  @Test
  @Timeout(120)
  void onlyAFewConnectionsOutlastABurst()
      throws IOException, NoSuchAlgorithmException, InterruptedException {
    ConnectionPool pool = new ConnectionPool(Duration.ZERO);
    try (SocketWatchdog watchdog = new SocketWatchdog()) {
      for (int i = 0; i < 50; i++) {
        SocketWatchdog.Socket socket = watchdog.watch(SocketChannel.open(), Duration.ofHours(1));
        pool.add(socket);
        pool.giveBack(new TlsConnection(socket, SSLContext.getDefault().createSSLEngine()));
      }

      while (pool.open() > ConnectionPool.KEPT) {
        Thread.sleep(20);
      }

      assertThat(pool.open()).isEqualTo(ConnectionPool.KEPT);
      assertThat(pool.take()).isNotNull();
    }
  }
}
