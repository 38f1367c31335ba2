package org.evenmatch.api;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.client.UploadBody;

/** A valid call of each operation that the API describes, with the data that the calls need. */
final class ExampleCalls {
  static final String MARKUP = "<img src=x onerror=alert(1)>";
  static final String BOOKS =
      """
      id,title,year
      a,Poems,1920
      "b,""2",Poems,1920
      %1$s,Poems,1995
      c,<b>Bold</b>,2000
      d,<b>Bold</b>,2000
      lone,Alone,
      """
          .formatted(MARKUP);
  static final String JOB =
      """
      dataset: books
      blocking: [[title]]
      threshold: 1
      compare:
        - {field: year, levels: [{exact: true, weight: 2.5}], else: -4}
      """;
  private static final String LABELS = "id_l,id_r\nc,d\n";
  private static final Map<String, List<String>> PARTS =
      Map.of(
          "bundles",
          List.of(BOOKS),
          "trainings",
          List.of(
              JOB.replace("books", "spare") + "entities: {one_per_source: false}\n",
              thirty("id_l,id_r\n", "x%1$d,y%1$d\n")),
          "suggestions",
          List.of(thirty("id_l,id_r\n", "x%1$d,y%1$d\n")),
          "evaluations",
          List.of(LABELS));
  private static final String CATALOGUE_PATHS =
      ".*/(merged|revert|review|sources|trim|publi|find|harvest|search|match|changes|entity).*";

  private ExampleCalls() {}

  /** An order has a data set of its own, as it would refuse the examples that publish. */
  static ApiCall following(String method, String path, Client client) {
    ChangeSender changes = new ChangeSender(client);
    changes.apply(
        ApiCall.post("datasets", "followed", "batches")
            .with("file", "a.csv")
            .sending("text/csv", BOOKS.getBytes(StandardCharsets.UTF_8)));
    byte[] job = JOB.replace("books", "followed").getBytes(StandardCharsets.UTF_8);
    ApiCall place = ApiCall.post("follow").sending("application/yaml", job);
    String order = changes.apply(place).get("order").asString();
    client.json(ApiCall.get("datasets", "followed", "follow", order).with("wait", 60));
    String position = client.json(ApiCall.get("position")).get("position").asString();
    String own = path.replace("spare", "followed").replace("{order}", order);
    ApiCall call =
        new ApiCall(method, own, List.of(), method.equals("POST") ? place.body() : null, "");
    return method.equals("GET") ? call : call.with("position", position);
  }

  /** Old ids need a data set that has no publication yet. */
  static ApiCall importing(Description.Operation operation, Client client) {
    String dataset = "old" + client.json(ApiCall.get("position")).get("position").asString();
    ChangeSender changes = new ChangeSender(client);
    changes.apply(
        ApiCall.post("datasets", dataset, "batches")
            .with("file", "a.csv")
            .sending("text/csv", BOOKS.getBytes(StandardCharsets.UTF_8)));
    ApiCall store =
        ApiCall.post("datasets", dataset, "old-ids")
            .sending("text/csv", "id,entity_id\na,1\n".getBytes(StandardCharsets.UTF_8));
    if (operation.name().startsWith("POST /v1/datasets")) {
      return store;
    }
    byte[] rules = JOB.replace("books", dataset).getBytes(StandardCharsets.UTF_8);
    String job =
        client.json(ApiCall.post("jobs").sending("application/yaml", rules)).get("job").asString();
    client.json(ApiCall.get("jobs", job).with("wait", 120));
    String ids = client.json(store).get("ids").asString();
    if (operation.method().equals("POST")) {
      return ApiCall.post("jobs", job, "old-ids").with("ids", ids);
    }
    changes.apply(ApiCall.post("jobs", job, "publish").with("ids", ids));
    return ApiCall.get("datasets", dataset, "old-ids");
  }

  /** A table with enough rows for training. */
  static String thirty(String header, String rows) {
    return IntStream.range(10, 40)
        .mapToObj(rows::formatted)
        .collect(Collectors.joining("", header, ""));
  }

  static ApiCall example(
      Description description,
      Description.Operation operation,
      String spareJob,
      UploadBody books,
      Client client) {
    String path =
        operation
            .path()
            .replace("{job}", spareJob)
            .replace("{dataset}", operation.path().matches(CATALOGUE_PATHS) ? "books" : "spare")
            .replace("{reader}", "me")
            .replace("{publication}", "1")
            .replace("{file}", "main.js");
    if (path.contains("{export}")) {
      ApiCall begin = ApiCall.get("datasets", "books", "records", "parts").with("reader", "me");
      path = path.replace("{export}", client.json(begin).get("export").asString());
    }
    if (path.contains("/follow")) {
      return following(operation.method(), path, client);
    }
    if (path.endsWith("/old-ids")) {
      return importing(operation, client);
    }
    ApiCall call = new ApiCall(operation.method(), path, List.of(), null, "");
    String position = client.json(ApiCall.get("position")).get("position").asString();
    Map<String, String> values = new HashMap<>(Map.of("record", "a", "id_l", "c", "id_r", "d"));
    values.put("sweep", "true");
    values.putAll(Map.of("rejects", "true", "position", position, "since", "1", "before", "1"));
    for (String name : description.parameters(operation, "query")) {
      call = call.with(name, values.get(name));
    }
    if (path.endsWith("/harvest")) {
      return ApiCall.get("datasets", "books", "harvest");
    }
    if (path.endsWith("/search")) {
      return ApiCall.get("datasets", "books", "search").with("q", "title=a").asForm();
    }
    if (path.endsWith("/find")) {
      return call.with("where", "id=a");
    }
    if (path.endsWith("/undo") || path.endsWith("/progress")) {
      return call.with("source", "lib");
    }
    if (path.endsWith("/credentials") && !operation.method().equals("GET")) {
      return call.with("source", "lib")
          .with("sha256", "0".repeat(64))
          .with("dataset", operation.method().equals("POST") ? "d" : null);
    }
    if (path.endsWith("/overrides") && operation.method().equals("POST")) {
      String apart = "{\"action\": \"apart\", \"ids\": [\"s:a\", \"s:c\"]}";
      return call.sending("application/json", apart.getBytes(StandardCharsets.UTF_8));
    }
    if (path.endsWith("/overrides/table")) {
      String table = "decision,id_l,id_r\napart,s:a,s:d\n";
      return call.sending("text/csv", table.getBytes(StandardCharsets.UTF_8));
    }
    List<String> files = PARTS.get(path.substring(path.lastIndexOf('/') + 1));
    if (files != null) {
      String part = "--b\r\nContent-Disposition: form-data; name=s; filename=a.csv\r\n\r\n";
      String all = part + String.join("\r\n" + part, files) + "\r\n--b--\r\n";
      return call.sending("multipart/form-data; boundary=b", all.getBytes(StandardCharsets.UTF_8));
    }
    String body = operation.body().at("/requestBody/$ref").asString("");
    if (body.endsWith("JobFile")) {
      return call.sending("application/yaml", JOB.getBytes(StandardCharsets.UTF_8));
    }
    return body.endsWith("Files") ? books.in(call) : call;
  }
}
