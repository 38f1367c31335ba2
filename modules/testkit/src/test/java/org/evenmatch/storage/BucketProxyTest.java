package org.evenmatch.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The store and the proxy are both on loopback. */
final class BucketProxyTest {
  @AutoClose private final FakeBucket bucket = new FakeBucket();
  private final Map<String, String> variables = new HashMap<>(bucket.environment());
  private final String address = bucket.url().substring("http://".length());

  BucketProxyTest() throws IOException {
    bucket.put("a", "direct");
  }

  @Test
  void anHttpsStoreIsCalledThroughATunnel() throws IOException {
    ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    FutureTask<String> request =
        new FutureTask<>(
            () -> {
              try (proxy;
                  Socket call = proxy.accept()) {
                return new BufferedReader(new InputStreamReader(call.getInputStream(), US_ASCII))
                    .readLine();
              }
            });
    try (proxy) {
      Thread.startVirtualThread(request);
      variables.put("AWS_ENDPOINT_URL_S3", "https://" + address);
      variables.put("HTTPS_PROXY", "127.0.0.1:" + proxy.getLocalPort());
      assertThatThrownBy(this::read).hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    }

    assertThat(request)
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo("CONNECT " + address + " HTTP/1.1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "*; direct",
        "example.org, 127.0.0.1; direct",
        ".0.1; direct",
        "127.*; direct",
        "ADDRESS; direct",
        "127.0.0.1:1; proxied",
        "27.0.0.1,[::1],(; proxied"
      })
  void noProxyNamesHostsAndDomains(String noProxy, String way) throws IOException {
    try (FakeBucket proxy = new FakeBucket()) {
      proxy.put("a", "proxied");
      variables.put("http_proxy", proxy.url());
      variables.put("NO_PROXY", noProxy.replace("ADDRESS", address));

      assertThat(read()).isEqualTo(way);
    }
  }

  @Test
  void anotherKindOfProxyIsRefusedOnlyIfItIsNeeded() throws IOException {
    variables.put("HTTP_PROXY", "socks5://me:secret@" + address);
    assertThatThrownBy(this::read)
        .hasMessageContaining("HTTP_PROXY")
        .hasMessageNotContaining("secret");

    variables.put("NO_PROXY", address);
    assertThat(read()).isEqualTo("direct");
  }

  private String read() throws IOException {
    BucketStore store =
        new BucketStore(new BucketUrl("bucket", ""), variables, Duration.ofSeconds(5), 8 << 20);
    return Files.readString(BucketFiles.open(store, new BucketUrl("bucket", "a")));
  }
}
