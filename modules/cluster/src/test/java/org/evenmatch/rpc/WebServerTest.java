package org.evenmatch.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import org.apache.commons.io.function.Uncheck;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebServerTest {
  /** Jetty then tells no listener of the handshake, and its deadline would cut the connection. */
  @Test
  void aHandshakeCountsAsDoneAlsoIfTheRequestComesLater(@TempDir Path folder) throws Exception {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    Handler api =
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            callback.succeeded();
            return true;
          }
        };
    TlsEngines tls = new TlsEngines(Credentials.load(keys, Role.NODE));
    InetAddress here = InetAddress.getLoopbackAddress();
    try (WebServer server = new WebServer(api, tls, Thread::startVirtualThread);
        ServerSocketChannel port = ServerSocketChannel.open().bind(new InetSocketAddress(here, 0));
        SSLSocket client =
            (SSLSocket)
                Credentials.load(keys, Role.CLIENT)
                    .clientContext()
                    .getSocketFactory()
                    .createSocket(here, port.socket().getLocalPort())) {
      CompletableFuture<Boolean> handshake = new CompletableFuture<>();
      Thread.startVirtualThread(
          () ->
              Uncheck.run(
                  () -> {
                    SocketChannel channel = port.accept();
                    channel.read(ByteBuffer.allocate(1));
                    server.adopt(channel, handshake);
                  }));
      client.startHandshake();
      Thread.sleep(500);
      client.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));

      assertThat(new String(client.getInputStream().readNBytes(12), UTF_8)).endsWith("200");
      assertThat(handshake).isCompletedWithValue(true);
    }
  }
}
