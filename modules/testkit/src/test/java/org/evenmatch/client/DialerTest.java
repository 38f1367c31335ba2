package org.evenmatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DialerTest {
  /** Its thread is held up after the last byte. */
  private record LateBody(CompletableFuture<Boolean> goOn) implements ApiCall.Body {
    @Override
    public String contentType() {
      return "text/plain";
    }

    @Override
    public void writeTo(OutputStream out) throws IOException {
      out.flush();
      var _ = goOn.join();
    }
  }

  @Test
  void aConnectionThatIsStillSendingTakesNoOtherRequest(@TempDir Path keys) throws Exception {
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    SSLContext tls = SSLContext.getInstance(Credentials.PROTOCOL);
    tls.init(new KeyManager[] {Credentials.load(keys, Role.NODE).keyManager()}, null, null);
    LateBody late = new LateBody(new CompletableFuture<>());
    try (ServerSocket node =
            tls.getServerSocketFactory()
                .createServerSocket(0, 5, InetAddress.getLoopbackAddress());
        Client client = connect(keys, node)) {
      Thread.startVirtualThread(() -> serve(node));

      int first = client.json(ApiCall.post("a").sending(late)).asInt();
      int second = client.json(ApiCall.get("b")).asInt();

      assertThat(second).isNotEqualTo(first);
      assertThat(client.json(ApiCall.get("c")).asInt()).isEqualTo(second);
    } finally {
      late.goOn.complete(true);
    }
  }

  private static Client connect(Path keys, ServerSocket node) {
    return new Client(
        Credentials.load(keys, Role.CLIENT).clientContext(),
        List.of("127.0.0.1:" + node.getLocalPort()),
        null,
        Duration.ofSeconds(30));
  }

  /** Answers each request at once, with its caller's port. */
  private static void serve(ServerSocket node) {
    try (Socket caller = node.accept()) {
      Thread.startVirtualThread(() -> serve(node));
      var lines = new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8));
      String answer = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n%5d".formatted(caller.getPort());
      for (String line; (line = lines.readLine()) != null; ) {
        if (line.endsWith("HTTP/1.1")) {
          caller.getOutputStream().write(answer.getBytes(UTF_8));
        }
      }
    } catch (IOException _) {
      // The test or its client has hung up.
    }
  }
}
