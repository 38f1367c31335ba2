package org.evenmatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;

final class DialerOrderTest {
  private final List<String> nodes = List.of("127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3");

  @Test
  void largeUploadsGoToTheSoundNodeWithTheFewest() {
    SSLSocketFactory tls = (SSLSocketFactory) SSLSocketFactory.getDefault();
    try (Dialer dialer = new Dialer(tls, "", new AddressCache(null, nodes))) {
      assertThat(Stream.generate(dialer::startUpload).limit(3))
          .containsExactlyInAnyOrderElementsOf(nodes);

      dialer.endUpload(nodes.get(1));
      assertThat(dialer.startUpload()).isEqualTo(nodes.get(1));

      dialer.endUpload(nodes.get(2));
      dialer.avoid(nodes.get(2));
      assertThat(dialer.startUpload()).isNotEqualTo(nodes.get(2));
    }
  }
}
