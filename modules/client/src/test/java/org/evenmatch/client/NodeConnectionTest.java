package org.evenmatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodeConnectionTest {
  @Test
  void aRefusedCertificateIsExplained() {
    try (NodeConnection connection = new NodeConnection("127.0.0.1:1")) {
      var alert =
          new SSLHandshakeException("(bad_certificate) Received fatal alert: bad_certificate");

      assertThat(connection.explain(alert)).contains("refuses this client's certificate", "ca.pem");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aQuietConnectionIsProbedWithinSeconds() throws IOException {
    try (Socket socket = new GatheringSocket()) {
      NodeConnection.keepAlive(socket);

      assertThat(socket.getKeepAlive()).isTrue();
      assertThat(
              socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)
                  + socket.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)
                      * socket.getOption(ExtendedSocketOptions.TCP_KEEPCOUNT))
          .isLessThan(30);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1000, 01:00000100, 00000006, 0, true",
    "1000, 01:00000100, 00000002, 0, false",
    "1001, 01:00000100, 0000000A, 0, false",
    "1000, 04:00000100, 00000000, 6, true",
    "1000, 04:00000100, 00000000, 0, false",
    "1000, 02:00000100, 00000000, 6, false"
  })
  void aConnectionIsLostOnlyIfItsOwnPacketsGoUnanswered(
      String port, String timer, String retransmits, int probes, boolean lost) {
    String row =
        "  7: 0100007F:%s 0100007F:2000 01 00001000:00000000 %s %s     0        %d 123 2"
            .formatted(port, timer, retransmits, probes);

    assertThat(Retransmissions.areHopeless(Stream.of(row), 0x1000, 0x2000)).isEqualTo(lost);
  }
}
