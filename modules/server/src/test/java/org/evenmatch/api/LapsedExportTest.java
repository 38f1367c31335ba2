package org.evenmatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.RecordsRead;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;

/** The first export of each test is gone by the time that it is read. */
class LapsedExportTest extends RouteFixture {
  private final AtomicInteger begun = new AtomicInteger();

  @Test
  void aFileIsBegunAgain() throws IOException {
    assertThat(read(true)).contains("whole");
    assertThat(begun).hasValue(2);
  }

  @Test
  void aStreamEndsAsAPassingFault() {
    assertFails(
        () -> Uncheck.run(() -> read(false)), Failure.Kind.NOT_NOW, "run the command again");
    assertThat(begun).hasValue(1);
  }

  private String read(boolean repeatable) throws IOException {
    String node =
        serve(
            Route.get(
                    "/v1/parts",
                    Rights.READERS,
                    _ ->
                        Map.of("export", "e" + begun.incrementAndGet(), "parts", List.of(Map.of())))
                .taking("reader", "format"),
            Route.get("/v1/exports/{export}", Rights.READERS, LapsedExportTest::stored)
                .taking("reader", "format"),
            Route.post(
                "/v1/exports/{export}/readers/{reader}",
                Rights.OPERATORS,
                LapsedExportTest::stored));
    Client client =
        own(
            new Client(
                Credentials.load(credentials, Role.CLIENT).clientContext(),
                List.of(node),
                null,
                Duration.ofMinutes(1)));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    RecordsRead.write(
        client,
        ApiCall.get("parts"),
        OutputFormat.named("marc"),
        repeatable,
        export -> export.writeTo(out));
    return out.toString(UTF_8);
  }

  private static Object stored(ApiRequest request) {
    if (request.variable("export").equals("e1")) {
      throw Failure.notFound("there is no job e1");
    }
    return Map.of("whole", true);
  }
}
