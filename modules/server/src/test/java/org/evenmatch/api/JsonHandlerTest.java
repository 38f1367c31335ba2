package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.Test;

class JsonHandlerTest {
  @Test
  void aRequestThatJettyBreaksOffMayBeRepeated() throws Exception {
    assertThat(answerAfter(new EofException())).startsWith("HTTP/1.1 503").contains("not_now");
  }

  @Test
  void aBugStaysAnInternalError() throws Exception {
    assertThat(answerAfter(new IllegalStateException("planted")))
        .startsWith("HTTP/1.1 500")
        .contains("internal");
  }

  private static String answerAfter(Throwable cause) throws Exception {
    Server server = new Server();
    LocalConnector connector = new LocalConnector(server);
    server.addConnector(connector);
    server.setHandler(
        new JsonHandler() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            callback.failed(cause);
            return true;
          }
        });
    server.start();
    try {
      return connector.getResponse("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n");
    } finally {
      server.stop();
    }
  }
}
