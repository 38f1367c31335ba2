package org.evenmatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

final class NodeConnectionTest {
  @Test
  void aRefusedCertificateIsExplained() {
    try (NodeConnection connection = new NodeConnection("127.0.0.1:1")) {
      var alert =
          new SSLHandshakeException("(bad_certificate) Received fatal alert: bad_certificate");

      assertThat(connection.explain(alert)).contains("refuses this client's certificate", "ca.pem");
    }
  }
}
