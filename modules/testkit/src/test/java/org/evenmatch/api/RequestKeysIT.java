package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.local.TestCluster;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends each keyed request of {@code openapi.yaml}, and repeats it with each parameter changed. A
 * new parameter fails here until it has a place in one of the tables.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RequestKeysIT {
  private static final Description API = new Description();
  private static final String TABLE = "id,v\n1,x\n2,x\n";
  private static final String JOB =
      """
      {dataset: %s, blocking: [[v]], threshold: 1,
       compare: [{field: v, levels: [{exact: true, weight: 2}], else: 0}]}
      """;

  /** The first request has these, as far as its route takes them. */
  private static final Map<String, String> FIRST =
      query(
          "source=s&file=a.csv&replace=true&before=1&publication=1&dataset=d&sha256="
              + "a".repeat(64));

  /** Each makes another request of it. */
  private static final Map<String, String> OTHER =
      query(
          "source=t&file=b.csv&format=csv&id=v&encoding=latin1&delimiter=,&skip_rows=1"
              + "&oai_prefix=x&partitions=text&replace=false&max_shrink=11&whole=true"
              + "&allow_lost_fields=true&prefixed_ids=true&later_wins=true&full=true&max_churn=6"
              + "&suppressed=942$n=1&unfinished=true&settled=true&pad=9&after=0&mark=a=b"
              + "&dataset=e&ids=x&to=1&keep=3&renamed=true&publication=2&before=2&sha256="
              + "b".repeat(64));

  /** Defaults, other spellings, and what may differ between attempts. */
  private static final Map<String, String> SAME =
      query(
          "skip_rows=0&max_shrink=1e1&whole=false&allow_lost_fields=false&prefixed_ids=false"
              + "&unfinished=false&later_wins=false&full=false&max_churn=5.0&publication=01&before=01&rejects=true"
              + "&keep=9e1&settled=false&renamed=false&footer_bytes=0&seen=7&sha256="
              + "A".repeat(64));

  /** These need another option or file, so they are refused before the key is looked at. */
  private static final Set<String> NEED_ANOTHER = Set.of("oai_prefix", "renamed", "to", "mark");

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static HttpClient http;
  private static int sent;

  private record Answer(int status, String body) {}

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, 2);
    Credentials client = Credentials.load(cluster.dir().resolve("credentials"), Role.CLIENT);
    http = HttpClient.newBuilder().sslContext(client.clientContext()).build();
  }

  @AfterAll
  static void stop() {
    http.close();
    cluster.close();
  }

  /**
   * Previews, trainings and suggestions save nothing. Their key only finds the run while it lasts.
   */
  static Stream<String> keyed() {
    return API.operations().stream()
        .filter(each -> API.parameters(each, "header").contains("Idempotency-Key"))
        .map(Description.Operation::name)
        .filter(name -> !name.matches("POST .*/(previews|trainings|suggestions)"));
  }

  @ParameterizedTest
  @MethodSource("keyed")
  void aKeyTakesItsOwnRequestInAnySpellingAndNoOther(String name) throws Exception {
    Description.Operation operation =
        API.operations().stream().filter(each -> each.name().equals(name)).findAny().orElseThrow();
    Set<String> parameters = new HashSet<>(API.parameters(operation, "query"));
    boolean placed = parameters.remove("position");
    assertThat(parameters).allMatch(each -> OTHER.containsKey(each) || SAME.containsKey(each));
    String dataset = "d" + sent;
    String path = operation.path().replace("{dataset}", dataset).replace("{job}", ready(dataset));
    Map<String, String> first = new LinkedHashMap<>(FIRST);
    first.keySet().retainAll(parameters);
    Call call = new Call(operation.method(), path, placed, dataset);
    Answer answer = call.send(first);
    assertThat(answer.body()).doesNotContain("Idempotency-Key");

    List<String> wrong = new ArrayList<>();
    for (String parameter : parameters) {
      if (SAME.containsKey(parameter)) {
        Answer again = call.send(with(first, parameter, SAME));
        if (!answer.body().equals(again.body().replace(",\"rejects\":[]", ""))) {
          wrong.add(parameter + " in another spelling: " + again);
        }
      }
      if (OTHER.containsKey(parameter)) {
        Answer other = call.send(with(first, parameter, OTHER));
        if (!isRefused(other, path, parameter)) {
          wrong.add(parameter + " changed: " + other);
        }
      }
    }
    assertThat(wrong).as(answer.toString()).isEmpty();
    assertThat(call.send(first)).isEqualTo(answer);
  }

  private static boolean isRefused(Answer answer, String path, String parameter) {
    // Only MARC can be suppressed.
    if (NEED_ANOTHER.contains(parameter)
        || (parameter.equals("suppressed") && !path.endsWith("/bundles"))) {
      return answer.status() == 400;
    }
    // A bundle passes over a source that it cannot take.
    return path.endsWith("/bundles")
        ? answer.body().equals("{\"receipts\":{}}")
        : answer.status() == 400 && answer.body().contains("Idempotency-Key");
  }

  /**
   * One request under one key. Its attempts go to alternate nodes, with boundaries of their own.
   */
  private record Call(String method, String path, boolean placed, String dataset) {
    Answer send(Map<String, String> parameters) throws Exception {
      Map<String, String> all = new LinkedHashMap<>(parameters);
      if (placed) {
        all.put("position", field(call("GET", "/v1/position", ""), "position"));
      }
      String query =
          all.entrySet().stream().map(Object::toString).collect(Collectors.joining("&", "?", ""));
      String boundary = "b" + sent;
      HttpRequest.Builder request = to(path + query).header("Idempotency-Key", "key-" + dataset);
      if (path.endsWith("/bundles")) {
        request.header("Content-Type", "multipart/form-data; boundary=" + boundary);
      }
      return answer(request, method, body(boundary));
    }

    private String body(String boundary) {
      return switch (path.substring(path.lastIndexOf('/') + 1)) {
        case "batches", "deletions" -> "id,v\nid,v\n1,x\n2,y\n";
        case "bundles" ->
            """
            --%s\r
            Content-Disposition: form-data; name="u"; filename="a.csv"\r
            \r
            %s\r
            --%1$s--\r
            """
                .formatted(boundary, TABLE);
        case "jobs", "follow" -> method.equals("DELETE") ? "" : JOB.formatted(dataset);
        case "overrides" -> "{\"action\": \"apart\", \"ids\": [\"s:1\", \"s:2\"]}";
        case "table" -> "decision,id_l,id_r\napart,s:1,s:2\n";
        default -> "";
      };
    }
  }

  /** Loads a data set, publishes a job of it, and returns that job. */
  private static String ready(String dataset) throws Exception {
    call("POST", "/v1/datasets/" + dataset + "/batches?source=s&file=a.csv", TABLE);
    String job = field(call("POST", "/v1/jobs", JOB.formatted(dataset)), "job");
    call("GET", "/v1/jobs/" + job + "?wait=120", "");
    String position = field(call("GET", "/v1/position", ""), "position");
    call("POST", "/v1/jobs/" + job + "/publish?position=" + position, "");
    return job;
  }

  private static Answer call(String method, String path, String body) throws Exception {
    Answer answer = answer(to(path), method, body);
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return answer;
  }

  private static HttpRequest.Builder to(String path) {
    return HttpRequest.newBuilder(
        URI.create("https://" + cluster.node("node" + (1 + sent++ / 3 % 2)).address() + path));
  }

  private static Answer answer(HttpRequest.Builder request, String method, String body)
      throws Exception {
    HttpResponse<String> response =
        http.send(
            request.method(method, HttpRequest.BodyPublishers.ofString(body)).build(),
            HttpResponse.BodyHandlers.ofString());
    return new Answer(response.statusCode(), response.body().strip());
  }

  private static String field(Answer answer, String name) {
    return JsonMapper.shared().readTree(answer.body()).get(name).asString();
  }

  private static Map<String, String> with(
      Map<String, String> first, String name, Map<String, String> values) {
    Map<String, String> changed = new LinkedHashMap<>(first);
    changed.put(name, values.get(name));
    return changed;
  }

  private static Map<String, String> query(String text) {
    return Stream.of(text.split("&"))
        .map(each -> each.split("=", 2))
        .collect(Collectors.toMap(each -> each[0], each -> each[1]));
  }
}
