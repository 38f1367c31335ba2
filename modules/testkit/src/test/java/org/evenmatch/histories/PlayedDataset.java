package org.evenmatch.histories;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One data set, as the HTTP API shows it. */
final class PlayedDataset {
  /** A published job, with its sorted rows. */
  record Round(JsonNode report, List<String> pairs, List<String> entities, JsonNode publication) {
    String job() {
      return report.get("job").asString();
    }
  }

  private final Client client;
  private final ChangeSender changes;
  private final String name;
  private final boolean full;
  private final List<String> jobs = new ArrayList<>();

  /** With {@code full}, no job builds on another. */
  PlayedDataset(Client client, String name, boolean full) {
    this.client = client;
    this.changes = new ChangeSender(client);
    this.name = name;
    this.full = full;
  }

  /** The answer, or nothing if the change is refused. */
  Optional<JsonNode> change(String target, Map<String, String> query, String body) {
    ApiCall call = ApiCall.post("datasets", name, target);
    for (Map.Entry<String, String> parameter : query.entrySet()) {
      String key = parameter.getKey();
      call = call.with(key, key.equals("renamed") ? "true" : parameter.getValue());
    }
    String type = target.equals("overrides") ? "application/json" : "application/octet-stream";
    String sent = body;
    if (query.containsKey("renamed")) {
      type = "multipart/form-data; boundary=part";
      sent =
          part("t.csv", "old_id,new_id\n" + query.get("renamed"))
              + part("a.jsonl", body)
              + "--part--\r\n";
    }
    try {
      return Optional.of(
          changes.apply(sent.isEmpty() ? call : call.sending(type, sent.getBytes(UTF_8))));
    } catch (Failure failure) {
      return refused(failure);
    }
  }

  private static String part(String file, String text) {
    return "--part\r\nContent-Disposition: form-data; name=\"file\"; filename=\"%s\"\r\n\r\n%s\r\n"
        .formatted(file, text);
  }

  /** Keeps the job before the new one, and drops those that both may have built on. */
  Round round(String jobFile) {
    byte[] yaml = ("dataset: " + name + "\n" + jobFile).getBytes(UTF_8);
    ApiCall submit = ApiCall.post("jobs").with("full", full).sending("application/yaml", yaml);
    String job = client.json(submit).get("job").asString();
    JsonNode status = client.json(ApiCall.get("jobs", job).with("wait", 300));
    assertThat(status.get("state").asString()).as("%s", status).isEqualTo("committed");
    JsonNode publication =
        changes.apply(ApiCall.post("jobs", job, "publish").with("max_churn", 100));
    jobs.add(job);
    if (jobs.size() > 2) {
      client.dropJob(jobs.removeFirst());
    }
    return new Round(
        client.json(ApiCall.get("jobs", job, "report")),
        rows(ApiCall.get("jobs", job, "pairs")),
        rows(ApiCall.get("jobs", job, "entities")),
        publication);
  }

  /** The lasting id of each published record. */
  Map<String, String> published() {
    Map<String, String> ids = new TreeMap<>();
    for (String row : rows(get("published"))) {
      String[] cells = row.split(",", -1);
      assertThat(ids.put(cells[0], cells[1])).as("a second row for %s", cells[0]).isNull();
    }
    return ids;
  }

  /** The answer to {@code entity}, or nothing if there is no such entity. */
  Optional<JsonNode> entity(String by, String id) {
    try {
      return Optional.of(client.json(get("entity").with(by, id)));
    } catch (Failure failure) {
      return refused(failure);
    }
  }

  /** The pairs that a record would have, whatever they score. */
  List<String> match(String source, JsonNode record) {
    return rows(
        ApiCall.post("datasets", name, "match")
            .with("input_format", "jsonl")
            .with("source", source.isEmpty() ? null : source)
            .with("min_score", -1000)
            .sending("application/octet-stream", (record + "\n").getBytes(UTF_8)));
  }

  ApiCall get(String... segments) {
    List<String> path = new ArrayList<>(List.of("datasets", name));
    path.addAll(List.of(segments));
    return ApiCall.get(path.toArray(String[]::new));
  }

  JsonNode json(ApiCall call) {
    return client.json(call);
  }

  /** The rows of a table as JSON objects. */
  List<ObjectNode> objects(ApiCall call) {
    return text(call.with("format", "jsonl"))
        .lines()
        .map(line -> (ObjectNode) JsonMapper.shared().readTree(line))
        .toList();
  }

  /** The sorted rows of a CSV table. */
  List<String> rows(ApiCall call) {
    return text(call).lines().skip(1).sorted().toList();
  }

  private String text(ApiCall call) {
    ByteArrayOutputStream table = new ByteArrayOutputStream();
    client.download(call, List.of(), Client.Sink.of(table));
    return table.toString(UTF_8);
  }

  /** Leaves nothing for the cluster to compact. */
  void drop() {
    jobs.forEach(client::dropJob);
    changes.apply(ApiCall.delete("datasets", name, "publications"));
    changes.apply(ApiCall.delete("datasets", name));
  }

  private static Optional<JsonNode> refused(Failure failure) {
    if (failure.kind() != Failure.Kind.BAD_INPUT && failure.kind() != Failure.Kind.NOT_FOUND) {
      throw failure;
    }
    return Optional.empty();
  }
}
