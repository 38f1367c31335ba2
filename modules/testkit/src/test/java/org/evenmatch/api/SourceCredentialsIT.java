package org.evenmatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.local.TestCluster;
import org.evenmatch.security.Credentials;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a library can and cannot do with a credential of its own. */
class SourceCredentialsIT {
  private static final String REFUSED = "may only load, delete and undo with --source lib";
  private static final String REVOKED = "has been revoked";

  /** The operations that are open to a source that names itself. */
  private static final String OPEN =
      "GET /(health|ready|openapi.yaml|v1/position)"
          + "|GET /v1/datasets/[^/]+/(publications.*|(published|changes|merged)(/parts)?|entity|find|follow)"
          + "|POST /v1/datasets/[^/]+/(batches|deletions|undo|find|match|uploads/.*)";

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static String file;
  private static Client client;
  private static Client library;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(folder, 3);
    file = add("lib", "1", "books", "rare", "keys", "waiting");
    client = cluster.connect("cluster.yaml");
    library = cluster.connect(file);
  }

  @AfterAll
  static void stop() {
    try (var _ = cluster;
        var _ = client) {
      library.close();
    }
  }

  @Test
  void everyOtherOperationIsClosed() throws IOException {
    for (Description.Operation operation : new Description().operations()) {
      ApiCall call = example(operation);
      boolean changes = operation.body().has("x-changes");
      String answer = answer(library, call.with("source", changes ? "lib" : null));
      assertThat(answer.contains(REFUSED))
          .as("%s: %s", operation.name(), answer)
          .isEqualTo(!operation.name().matches(OPEN));
      if (changes && !operation.path().endsWith("{upload}")) {
        assertThat(answer(library, call)).contains(REFUSED);
        assertThat(answer(library, call.with("source", "Lib"))).contains(REFUSED);
        assertThat(answer(library, call.with("source", List.of("lib", "other"))))
            .containsAnyOf(REFUSED, "more than once");
      }
    }
  }

  @Test
  void libraryChangesOnlyItsSourceAndReadsWhatIsPublished() throws IOException {
    new ChangeSender(client).apply(load("books", "other", "1"));
    Files.writeString(folder.resolve("lib.csv"), "id,title\n1,Poems\n2,Poems\n");
    cluster.run("load", "books", "lib.csv", "--source-per-file", "--cluster", file).ok();
    ChangeSender changes = new ChangeSender(library);
    changes.apply(load("books", "lib", "3"));
    changes.apply(ApiCall.post("datasets", "books", "undo").with("source", "lib"));
    changes.apply(
        ApiCall.post("datasets", "books", "deletions")
            .with("source", "lib")
            .sending("text/plain", "2\nother:1\n".getBytes(UTF_8)));
    Files.writeString(
        folder.resolve("job.yaml"),
        """
        dataset: books
        blocking: [[title]]
        threshold: 1
        compare: [{field: title, levels: [{exact: true, weight: 2}], else: -4}]
        """);
    cluster.run("publish", cluster.run("run", "job.yaml").ok().strip()).ok();
    for (String command : List.of("published", "merged")) {
      assertThat(cluster.run(command, "books", "--cluster", file).ok())
          .contains("lib:1", "other:1")
          .doesNotContain("lib:2", "lib:3");
    }
    assertThat(
            answer(library, ApiCall.get("datasets", "books", "find").with("where", "title=poems")))
        .contains("other:1");
    assertThat(cluster.run("match", "books", "lib.csv", "--cluster", file).ok())
        .contains("other:1");
    TestCluster.Result refused = cluster.run("load", "books", "lib.csv", "--cluster", file);
    assertThat(refused.err()).contains(REFUSED);
    assertThat(refused.exit()).isEqualTo(2);
  }

  @Test
  void aLibraryReadsOnlyItsOwnPrivateNotes() throws IOException {
    for (String source : List.of("lib", "other")) {
      Files.writeString(
          folder.resolve("rare.mrk"),
          "=LDR  00000nam a2200000 a 4500\n=001  1\n=245  10$aAtlas\n=541  0\\$aDonor of "
              + source);
      cluster.run("load", "rare", "rare.mrk", "--source", source).ok();
    }
    Files.writeString(
        folder.resolve("rare.yaml"),
        "{dataset: rare, blocking: [[title]], threshold: 1, compare: [{field: title, levels: [{exact: true, weight: 5}]}]}");
    cluster.run("publish", cluster.run("run", "rare.yaml").ok().strip()).ok();
    ApiCall merged = ApiCall.get("datasets", "rare", "merged").with("format", "marc");
    assertThat(answer(client, merged)).contains("Donor of lib", "Donor of other");
    assertThat(answer(library, merged)).contains("Donor of lib").doesNotContain("Donor of other");
    String begun =
        client
            .json(ApiCall.get("datasets", "rare", "merged", "parts").with("format", "marc"))
            .get("export")
            .asString();
    assertThat(answer(library, ApiCall.get("exports", begun))).contains("there is no export");
  }

  @Test
  void aLibraryUsesOnlyTheDataSetsOfItsCredential() throws IOException {
    new ChangeSender(client).apply(load("staff", "office", "1"));
    Files.writeString(
        folder.resolve("staff.yaml"),
        "{dataset: staff, blocking: [[title]], threshold: 1, compare: [{field: title, levels: [{exact: true, weight: 5}]}]}");
    cluster.run("publish", cluster.run("run", "staff.yaml").ok().strip()).ok();
    ApiCall table = ApiCall.get("datasets", "staff", "published");
    String export =
        client
            .json(ApiCall.get("datasets", "staff", "published", "parts").with("reader", "r"))
            .get("export")
            .asString();

    assertThat(answer(library, table)).contains("not for the data set staff");
    assertThat(answer(library, load("staff", "lib", "1"))).contains("not for the data set staff");
    assertThat(
            answer(
                library,
                ApiCall.get("datasets", "books", "published")
                    .with("export", export)
                    .with("publication", 1)))
        .contains("there is no export");
    assertThat(cluster.run("credentials", "add", "--source=new").err()).contains("--dataset");

    try (Client office = cluster.connect(add("office"))) {
      assertThat(answer(office, table)).contains("office:1");
      assertThat(answer(office, load("books", "office", "1"))).contains("not for the data set");
    } finally {
      cluster.run("credentials", "revoke", "--source=office").ok();
    }
  }

  @Test
  void eachSourceHasKeysOfItsOwn() {
    ApiCall own = load("keys", "lib", "1").withKey("night-1");
    JsonNode first = new ChangeSender(library).apply(own);
    JsonNode other = new ChangeSender(client).apply(load("keys", "other", "2").withKey("night-1"));
    assertThat(other.get("batch")).isNotEqualTo(first.get("batch"));
    assertThat(new ChangeSender(library).apply(own)).isEqualTo(first);
  }

  @Test
  void libraryConfirmsOnlyItsOwnWaitingUpload() {
    assertThat(answer(library, confirmation(library, "lib"))).contains("\"batch\"");
    ApiCall others = confirmation(client, "other");
    assertThat(answer(library, others)).contains("no longer waits");
    assertThat(answer(client, others)).contains("\"batch\"");
  }

  @Test
  void revocationEndsARunningLoadAndHoldsOnOpenConnections() throws Exception {
    String leaked = add("gone", "late");
    assertThat(cluster.run("credentials", "list").ok()).matches("\\w{64}  gone\n\\w{64}  lib\n");
    // Client would notice the revocation by itself, and give the load up.
    ConnectionFile keys = ConnectionFile.read(Path.of(leaked));
    String target = "/v1/datasets/late/batches?source=gone&format=csv";
    var load =
        (HttpsURLConnection)
            URI.create("https://" + keys.addresses().getFirst() + target).toURL().openConnection();
    load.setSSLSocketFactory(
        Credentials.load(keys.authority(), keys.certificate(), keys.key())
            .clientContext()
            .getSocketFactory());
    load.setDoOutput(true);
    load.setChunkedStreamingMode(0);
    try (Client idle = cluster.connect(leaked)) {
      idle.json(ApiCall.get("position"));
      try (OutputStream out = load.getOutputStream()) {
        out.write("id,title\n1,Poems\n".getBytes(UTF_8));
        out.flush();
        Thread.sleep(1100);
        cluster.run("credentials", "revoke", "--source", "gone").ok();
      }
      assertThat(load.getResponseCode()).isEqualTo(403);
      for (Description.Operation operation : new Description().operations()) {
        assertThat(answer(idle, example(operation))).as(operation.name()).contains(REVOKED);
      }
    }
    assertThatThrownBy(() -> client.json(ApiCall.get("datasets", "late")))
        .hasMessageContaining("no data set");
  }

  private static String add(String source, String... datasets) {
    String[] command =
        Stream.concat(
                Stream.of("credentials", "add", "--source", source),
                Stream.of(datasets).map(name -> "--dataset=" + name))
            .toArray(String[]::new);
    return folder.resolve(cluster.run(command).ok().strip()).toString();
  }

  /** Has a load overtaken, and returns the call that confirms it. */
  private static ApiCall confirmation(Client sender, String source) {
    long past = sender.json(ApiCall.get("position")).get("position").asLong();
    new ChangeSender(sender).apply(load("waiting", source, "1"));
    ApiCall late = load("waiting", source, "1").with("replace", true).with("position", past);
    JsonNode overtaken = JsonMapper.shared().readTree(answer(sender, late));
    return ApiCall.post("datasets", "waiting", "uploads", overtaken.get("upload").asString())
        .with("position", overtaken.get("position").asLong());
  }

  private static ApiCall load(String dataset, String source, String id) {
    return ApiCall.post("datasets", dataset, "batches")
        .with("source", source)
        .with("format", "csv")
        .sending("text/csv", ("id,title\n" + id + ",Poems\n").getBytes(UTF_8));
  }

  private static ApiCall example(Description.Operation operation) {
    String path = operation.path().replace("{export}", "records-1").replaceAll("\\{\\w+}", "1");
    return new ApiCall(operation.method(), path, List.of(), null, "");
  }

  /** The answer's body, or the message of its refusal. */
  private static String answer(Client caller, ApiCall call) {
    try {
      return caller.call(call, response -> new String(response.body().readAllBytes(), UTF_8));
    } catch (Failure refusal) {
      return refusal.getMessage();
    }
  }
}
