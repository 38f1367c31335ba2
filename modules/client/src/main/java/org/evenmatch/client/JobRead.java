package org.evenmatch.client;

import java.util.UUID;
import java.util.stream.Stream;
import org.evenmatch.format.output.TableFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One read of a job, over any number of requests. From its first request until it is closed, the
 * cluster keeps the job's files for it, even if the job is dropped.
 */
public final class JobRead implements AutoCloseable {

  private final Client client;
  private final String job;
  private final String reader = UUID.randomUUID().toString();
  private final ReadHold hold;

  public JobRead(Client client, String job) {
    this.client = client;
    this.job = job;
    hold = new ReadHold(client, "jobs", job, "readers", reader);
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
    JsonNode layout = client.json(get(table, "parts").with("min_score", minScore));
    // Entities that are lost meanwhile come back in other parts. Pairs never do.
    Integer parts = table.equals("entities") ? layout.path("parts").size() : null;
    return new Export(
        client, get(table).with("min_score", minScore).with("parts", parts), format, layout);
  }

  @Override
  public void close() {
    hold.close();
  }
}
