package org.evenmatch.client;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One read of a job, over any number of requests. From its first request until it is closed, the
 * cluster keeps the job's files for it, even if the job is dropped.
 */
public final class JobRead implements AutoCloseable {
  private static final Duration RENEWAL = Duration.ofSeconds(15);

  /** A hold that is not released lapses by itself, so the release is not worth a long wait. */
  private static final Duration LONGEST_RELEASE = Duration.ofSeconds(1);

  private final Client client;
  private final String job;
  private final String reader = UUID.randomUUID().toString();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread holder;

  public JobRead(Client client, String job) {
    this.client = client;
    this.job = job;
    ApiCall renew = ApiCall.post("jobs", job, "readers", reader);
    ApiCall release = ApiCall.delete("jobs", job, "readers", reader);
    holder = Thread.ofPlatform().daemon().start(() -> hold(renew, release));
  }

  /** Fails as a read of its pairs would, unless the job has committed. */
  public double threshold() {
    ApiCall call = ApiCall.get("jobs", job, "report");
    JsonNode report = client.json(call);
    if (!report.path("state").asString("").equals("committed")) {
      client.json(get("pairs", "parts"));
      report = client.json(call);
    }
    return report.path("threshold").asDouble();
  }

  /** A request for something under the job's path, as part of this read. */
  public ApiCall get(String... segments) {
    return ApiCall.get(
            Stream.concat(Stream.of("jobs", job), Stream.of(segments)).toArray(String[]::new))
        .with("reader", reader);
  }

  /** The pairs or the entities. Waits until the cluster has listed the table's parts. */
  public Export export(String table, @Nullable Double minScore, TableFormat format) {
    return new Export(
        client,
        get(table).with("min_score", minScore),
        format,
        client.json(get(table, "parts").with("min_score", minScore)));
  }

  private void hold(ApiCall renew, ApiCall release) {
    try {
      while (!closed.await(RENEWAL.toSeconds(), TimeUnit.SECONDS)) {
        send(renew);
      }
      send(release);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void send(ApiCall call) {
    try {
      client.json(call);
    } catch (Failure _) {
      // The read's own requests report what matters.
    }
  }

  @Override
  public void close() {
    closed.countDown();
    try {
      holder.join(LONGEST_RELEASE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
