package org.evenmatch.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.evenmatch.membership.Retry;
import org.evenmatch.storage.BucketStore;
import org.evenmatch.storage.BucketUrl;
import org.evenmatch.storage.FakeBucket;
import org.evenmatch.storage.FolderStore;
import org.evenmatch.storage.ObjectStore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Backs up one cluster while it runs, and restores it into others. The cases share that cluster.
 */
class BackupIT {
  private static final BackupWriter.Settings USUAL = new BackupWriter.Settings(2, false, 1);
  private static final String JOB =
      """
      blocking: [[title]]
      threshold: 1
      compare: [{field: title, levels: [{exact: true, weight: 5}]}]
      """;

  @TempDir private static Path scratch;
  private static TestCluster origin;
  private static Client client;
  private static String job;

  /** Two published nights, of which the second builds on the first, whose job is dropped. */
  @BeforeAll
  static void fill() throws IOException {
    origin = TestCluster.start(scratch, 1);
    client = origin.connect("cluster.yaml");
    load(
        origin,
        "d",
        IntStream.range(0, 400)
            .mapToObj(n -> n + ",title " + n / 2 + "\n")
            .collect(Collectors.joining()));
    String first = run(origin, "d");
    origin.run("publish", first).ok();
    load(origin, "d", "400,title 7\n");
    origin.run("override", "d", "--together", "s:0", "s:2").ok();
    job = run(origin, "d");
    origin.run("publish", job).ok();
    client.dropJob(first);
  }

  @AfterAll
  static void stop() {
    client.close();
    origin.close();
  }

  @Test
  void aLargerClusterGoesOnFromABackupAfterAFailedRestoreAndALostLeader(@TempDir Path own)
      throws IOException {
    Path place = own.resolve("backups");
    origin.run("backup", place.toString()).ok();
    assertThat(origin.run("restore", place.toString()))
        .matches(r -> r.exit() == 2 && r.err().contains("not empty"));

    try (TestCluster next = TestCluster.start(own, 3);
        Client reader = next.connect("cluster.yaml")) {
      Path last = files(place).getLast();
      flip(last);
      assertThat(next.run("restore", place.toString(), "--parallel=1"))
          .matches(r -> r.exit() == 1 && r.err().contains(last.getFileName() + " in"));
      assertThat(reader.json(ApiCall.get("datasets")).get("datasets")).isEmpty();
      assertThat(reader.json(ApiCall.get("jobs")).get("jobs")).isEmpty();
      assertThatThrownBy(() -> lines(reader, "datasets/d/published"))
          .hasMessageContaining("no publication");

      flip(last);
      next.kill(next.awaitLeader());
      assertThat(next.run("restore", place.toString(), "--json").json().get("copied_files").asInt())
          .isOne();
      for (String read :
          List.of(
              "jobs/" + job + "/pairs",
              "jobs/" + job + "/entities",
              "datasets/d/records",
              "datasets/d/overrides",
              "datasets/d/publications",
              "datasets/d/published",
              "datasets/d/merged")) {
        assertThat(lines(reader, read)).as(read).isEqualTo(lines(client, read));
      }

      next.run("undo", "d", "--source", "s").ok();
      load(next, "d", "401,a new title\n");
      String later = run(next, "d");
      JsonNode report = next.run("report", later, "--json").json();
      assertThat(report.get("parent").asString()).isEqualTo(job);
      assertThat(report.get("pairs").asInt()).isEqualTo(200);
      assertThat(next.run("publish", later).ok().strip()).hasSizeGreaterThan(10);
      assertThat(lines(reader, "datasets/d/published"))
          .anyMatch(row -> row.matches("s:401,e[0-9]{11,}-.*"));
      load(next, "fresh", "1,title\n");
      assertThat(next.run("publish", run(next, "fresh")).ok().strip())
          .as("a first publication")
          .hasSizeGreaterThan(10);

      List<Path> before = all(place);
      assertThat(next.run("backup", place.toString()))
          .matches(r -> r.exit() == 2 && r.err().contains("a place of its own"));
      assertThat(all(place)).isEqualTo(before);
    }
  }

  @Test
  void aLaterBackupMendsTheEarlierFilesAndDeletesWhatNoneNeeds(@TempDir Path place)
      throws IOException {
    FolderStore store = new FolderStore(place);
    load(origin, "passing", "1,title\n");
    List<String> passing = names(BackupWriter.write(client, store, USUAL).manifest());
    List<Path> results =
        files(place).stream()
            .filter(file -> file.getFileName().toString().startsWith(job))
            .toList();
    flip(results.get(0));
    Files.delete(results.get(1));
    Path draft = Files.createFile(results.getFirst().resolveSibling(".evenmatch-1.incomplete"));
    Path foreign = Files.createFile(place.resolve("files/notes.txt"));
    origin.run("drop", "dataset", "passing").ok();

    assertThat(BackupWriter.write(client, store, USUAL).repaired())
        .containsExactly(
            results.get(0).getFileName().toString(), results.get(1).getFileName().toString());
    assertThat(draft).doesNotExist();
    Files.delete(foreign);
    Retry.call(
        Duration.ofSeconds(30),
        () -> {
          BackupManifest latest =
              Uncheck.get(
                      () ->
                          BackupWriter.write(client, store, new BackupWriter.Settings(1, false, 1)))
                  .manifest();
          if (names(latest).containsAll(passing)) {
            throw Failure.notNow("the dropped files are still kept");
          }
          return latest;
        });
    assertThat(files(place))
        .map(file -> file.getFileName().toString())
        .isEqualTo(names(assertWhole(store)));
    assertThat(store.list("manifests/")).hasSize(1);

    flip(all(place.resolve("manifests")).getFirst());
    assertThatThrownBy(() -> new BackupReader(store, null)).hasMessageContaining("is damaged");
    BackupWriter.write(client, store, USUAL);
    assertWhole(store);
  }

  @Test
  void aBackupThatFailsAtAnyWriteLeavesAWholeOne() throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      ObjectStore store = bucket.store("b");
      BackupWriter.Settings onlyOne = new BackupWriter.Settings(1, false, 1);
      BackupWriter.write(client, store, onlyOne);
      load(origin, "more", "1,title\n");
      Map<String, byte[]> before = Map.copyOf(bucket.objects);
      int writes = 0;
      for (boolean failed = true; failed; writes++) {
        bucket.objects.clear();
        bucket.objects.putAll(before);
        AtomicInteger left = new AtomicInteger(writes);
        bucket.fault =
            request -> !request.startsWith("GET") && left.getAndDecrement() <= 0 ? 403 : 0;
        failed = catchThrowable(() -> BackupWriter.write(client, store, onlyOne)) != null;
        assertThat(failed).isEqualTo(left.get() < 0);
        assertWhole(store);
      }
      assertThat(writes).isGreaterThan(3);
    }
  }

  @Test
  void aBackupThatAnotherOvertakesWithdraws() throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      ObjectStore store = bucket.store("b");
      AtomicBoolean first = new AtomicBoolean(true);
      AtomicLong later = new AtomicLong();
      bucket.fault =
          request -> {
            if (request.startsWith("PUT") && first.getAndSet(false)) {
              later.set(
                  Uncheck.get(() -> BackupWriter.write(client, store, USUAL)).manifest().number());
            }
            return 0;
          };
      assertThat(BackupWriter.write(client, store, USUAL).manifest().number())
          .isEqualTo(later.get());
      assertThat(assertWhole(store).number()).isEqualTo(later.get());
      assertThat(store.list("manifests/")).hasSize(1);
    }
  }

  @Test
  void aBackupThatALaterOneHasSeenStays() throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      ObjectStore store = bucket.store("b");
      long first = BackupWriter.write(client, store, USUAL).manifest().number();
      String second = "b/" + BackupPlace.manifestKey(client.cluster(), first + 1);
      AtomicBoolean overtaken = new AtomicBoolean();
      bucket.fault =
          _ -> {
            if (bucket.objects.containsKey(second) && !overtaken.getAndSet(true)) {
              Uncheck.run(() -> BackupWriter.write(client, store, USUAL));
            }
            return 0;
          };
      BackupWriter.write(client, store, USUAL);
      assertThat(new BackupPlace(store).manifests())
          .map(BackupPlace.Listed::number)
          .containsExactly(first + 2, first + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b/", "b/manifests/", "b/files/"})
  void aBackupThatListingsDoNotShowFails(String hidden) throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      bucket.unlisted = key -> key.startsWith(hidden);
      assertThatThrownBy(() -> BackupWriter.write(client, bucket.store("b"), USUAL))
          .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noFileGoesWhileAKeptManifestIsUnlistedOrUnreadable(boolean unlisted) throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      ObjectStore store = bucket.store("b");
      long first = BackupWriter.write(client, store, USUAL).manifest().number();
      String manifest = "b/" + BackupPlace.manifestKey(client.cluster(), first);
      String file = "b/" + BackupPlace.filesOf(client.cluster()) + "job-0.old";
      bucket.put(file, "of an unknown backup");
      if (unlisted) {
        bucket.unlisted = manifest::equals;
      } else {
        bucket.put(manifest, "garbled");
      }
      BackupWriter.write(client, store, USUAL);
      assertThat(bucket.objects).containsKeys(manifest, file);

      bucket.unlisted = _ -> false;
      BackupWriter.write(client, store, USUAL);
      assertThat(bucket.objects).doesNotContainKeys(manifest, file);
    }
  }

  @Test
  void aBucketsEarlierFilesAreReadBackUnlessTheCallerTrustsThem() throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      BackupWriter.write(client, bucket.store("b"), USUAL);
      origin.run(bucket.environment(), "backup", "s3://bucket/b").ok();
      assertThat(bucket.requests).anyMatch(request -> request.startsWith("GET /bucket/b/files/"));
      bucket.requests.clear();
      origin.run(bucket.environment(), "backup", "s3://bucket/b", "--no-verify").ok();
      assertThat(bucket.requests).noneMatch(request -> request.startsWith("GET /bucket/b/files/"));
    }
  }

  @Test
  void noNameInARequestLeavesTheStore() {
    String backup = client.json(ApiCall.post("backups")).get("backup").asString();
    assertThatThrownBy(
            () ->
                client.json(ApiCall.get("backups", backup, "file").with("name", "../../identity")))
        .hasMessageContaining("not a file name");
    assertThatThrownBy(
            () ->
                client.json(
                    ApiCall.post("restores", "r", "file")
                        .with("name", "../a.b")
                        .with("size", 0)
                        .with("crc32c", 0)))
        .hasMessageContaining("not a file name");
    assertThatThrownBy(
            () ->
                client.json(
                    ApiCall.post("restores", "r", "file")
                        .with("name", job + ".a")
                        .with("size", 0)
                        .with("crc32c", 0)))
        .hasMessageContaining("not empty");
    client.json(ApiCall.delete("backups", backup));
  }

  @Test
  void aDumpWithAnUnreadableObjectReplacesNothing() throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      bucket.put("dump/1.csv", "id,title\n1,one\n");
      bucket.put("dump/2.csv", "id,title\n2,two\n");
      bucket.fault = request -> request.contains("2.csv") ? 403 : 0;
      List<String> before = lines(client, "datasets/d/records");
      assertThat(
              origin.run(
                  bucket.environment(),
                  "load",
                  "d",
                  "s3://bucket/dump",
                  "--source=s",
                  "--replace",
                  "--max-shrink=100"))
          .matches(r -> r.exit() == 2 && r.err().contains("s3://bucket/dump/2.csv"));
      assertThat(lines(client, "datasets/d/records")).isEqualTo(before);
    }
  }

  @Test
  void noMetadataServiceIsAskedForKeysOrForARegion() throws IOException {
    try (FakeBucket bucket = new FakeBucket()) {
      Map<String, String> variables = new HashMap<>(bucket.environment());
      variables.remove("AWS_ACCESS_KEY_ID");
      variables.put("AWS_DEFAULTS_MODE", "auto");
      assertThat(origin.run(variables, "backup", "s3://bucket/b"))
          .matches(r -> r.exit() == 2 && r.err().contains("no keys"));
      assertThat(bucket.requests).isEmpty();

      variables.putAll(bucket.environment());
      assertThat(origin.run(variables, "restore", "s3://bucket/b").err())
          .contains("no complete backup");
      assertThat(bucket.requests).singleElement().asString().startsWith("GET /bucket?");
    }
  }

  @Test
  void aRealStoreTakesBackupsExportsAndInputs(@TempDir Path own) throws IOException {
    String url = System.getenv("EVENMATCH_TEST_S3");
    assumeTrue(url != null, "no S3 server: run the tests through .ci/with-s3");
    Map<String, String> aws = FakeBucket.environment(url);
    String root = "s3://evenmatch/" + UUID.randomUUID() + " a+b%20/";
    BucketStore store = new BucketStore(BucketUrl.parse(root), aws);

    origin.run(aws, "backup", root + "backup").ok();
    assertThat(
            BackupWriter.write(
                    client, new BucketStore(BucketUrl.parse(root + "backup"), aws), USUAL)
                .repaired())
        .isEmpty();
    origin.run(aws, "records", "d", "--out", root + "records/").ok();
    origin.run(aws, "records", "d", "--out", root + "records.csv.gz").ok();
    try (TestCluster next = TestCluster.start(own, 1);
        Client reader = next.connect("cluster.yaml")) {
      next.run(aws, "restore", root + "backup").ok();
      next.run(aws, "load", "parts", root + "records").ok();
      next.run(aws, "load", "file", root + "records.csv.gz").ok();
      for (String dataset : List.of("d", "parts", "file")) {
        assertThat(lines(reader, "datasets/" + dataset + "/records"))
            .isEqualTo(lines(client, "datasets/d/records"));
      }
    }
    origin
        .run(
            aws,
            "dedupe",
            root + "records/",
            "--job",
            scratch.resolve("d.yaml").toString(),
            "--out",
            root + "result")
        .ok();
    assertThat(store.list("result/"))
        .map(ObjectStore.Entry::key)
        .containsExactlyInAnyOrder(
            "result/matches.csv", "result/entities.csv", "result/report.json", "result/job.yaml");
    assertMultipartUploadsAreWholeOrAbsent(store);
  }

  private static void assertMultipartUploadsAreWholeOrAbsent(BucketStore store) throws IOException {
    // Just over one part.
    byte[] large = new byte[85 << 20];
    new Random(1).nextBytes(large);
    ObjectStore.Entry written = store.write("large/a", out -> out.write(large));
    assertThatThrownBy(
            () ->
                store.write(
                    "large/a",
                    out -> {
                      out.write(new byte[large.length]);
                      assertThat(store.unfinishedWrites("large/")).hasSize(1);
                      throw new IOException("cut off");
                    }))
        .hasMessage("cut off");
    assertThat(store.unfinishedWrites("large/")).isEmpty();
    assertThat(store.list("large/")).containsExactly(written);
    try (InputStream in = store.open(written)) {
      assertThat(Arrays.mismatch(in.readAllBytes(), large)).isEqualTo(-1);
    }
  }

  private static BackupManifest assertWhole(ObjectStore store) throws IOException {
    BackupManifest manifest = new BackupReader(store, null).manifest();
    Map<String, ObjectStore.Entry> present = new BackupPlace(store).files(manifest.cluster());
    assertThat(present.keySet()).containsAll(names(manifest));
    for (BackupManifest.File file : manifest.files()) {
      if (file.tag() != null) {
        assertThat(present.get(file.name()).tag()).isEqualTo(file.tag());
        continue;
      }
      try (InputStream in = store.open(present.get(file.name()))) {
        CRC32C checksum = new CRC32C();
        checksum.update(in.readAllBytes());
        assertThat(checksum.getValue()).isEqualTo(file.crc32c());
      }
    }
    return manifest;
  }

  private static List<String> names(BackupManifest manifest) {
    return manifest.files().stream().map(BackupManifest.File::name).toList();
  }

  private static List<String> lines(Client from, String path) {
    return from.call(
        ApiCall.get(path.split("/", -1)),
        answer ->
            new String(answer.body().readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .sorted()
                .toList());
  }

  private static List<Path> files(Path place) throws IOException {
    return all(place.resolve("files"));
  }

  private static List<Path> all(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Changes a bit, but neither the size nor the time. */
  private static void flip(Path file) throws IOException {
    FileTime time = Files.getLastModifiedTime(file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.setLastModifiedTime(Files.write(file, bytes), time);
  }

  private static void load(TestCluster cluster, String dataset, String rows) throws IOException {
    Path file = Files.writeString(scratch.resolve("rows.csv"), "id,title\n" + rows);
    cluster.run("load", dataset, file.toString(), "--source", "s").ok();
  }

  private static String run(TestCluster cluster, String dataset) throws IOException {
    Path file = Files.writeString(scratch.resolve(dataset + ".yaml"), JOB + "dataset: " + dataset);
    return cluster.run("run", file.toString()).ok().strip();
  }
}
