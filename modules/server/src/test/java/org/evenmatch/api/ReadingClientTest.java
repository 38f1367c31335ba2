package org.evenmatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Export;
import org.evenmatch.client.JobRead;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.api.Test;

/** What a client makes of a job's answers when they come at a bad moment. */
class ReadingClientTest extends RouteFixture {
  @Test
  void aJobHasNoThresholdBeforeItsCommit() {
    String node =
        serve(
            Route.get(
                "/v1/jobs/j/report",
                Rights.READERS,
                _ ->
                    first.getAndSet(false)
                        ? Map.of("state", "running", "threshold", 0)
                        : Map.of("state", "committed", "threshold", 7)),
            Route.get("/v1/jobs/j/pairs/parts", Rights.READERS, _ -> Map.of()).taking("reader"));
    try (JobRead read = new JobRead(client(node), "j")) {
      assertThat(read.threshold()).isEqualTo(7);
    }
  }

  @Test
  void aJsonTableThatBreaksOffEndsAfterARow() {
    byte[] rows =
        ("[\n" + "{\"id\":\"abcdefg\"},\n".repeat(10_000) + "{\"id\":\"ab").getBytes(UTF_8);
    Route table =
        Route.get(
                "/v1/x",
                Rights.READERS,
                _ -> {
                  if (!first.getAndSet(false)) {
                    throw Failure.notFound("gone");
                  }
                  return new Download(
                      "application/json",
                      out -> {
                        out.write(rows);
                        throw Failure.notNow("broke");
                      });
                })
            .taking("format", "resume");
    Export export = new Export(client(serve(table)), ApiCall.get("x"), TableFormat.JSON, null);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    assertFails(() -> export.writeTo(out), Failure.Kind.NOT_FOUND, "gone");
    assertThat(out.toString(UTF_8)).endsWith("},\n");
  }
}
