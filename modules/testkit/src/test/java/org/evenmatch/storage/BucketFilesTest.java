package org.evenmatch.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.client.feed.Feed;
import org.evenmatch.client.feed.FeedFiles;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.input.InputFolders;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and writes through a store that misbehaves. */
final class BucketFilesTest {
  private static final String TEXT =
      IntStream.range(0, 3_000).mapToObj(String::valueOf).collect(Collectors.joining(" "));

  private FakeBucket bucket;

  @BeforeEach
  void start() throws IOException {
    bucket = new FakeBucket();
    var _ = bucket.environment();
    bucket.put("a.csv", TEXT);
  }

  @AfterEach
  void stop() {
    bucket.close();
  }

  @Test
  void followsEveryPageOfAListingOrGivesNothing() throws IOException {
    List<String> keys = IntStream.range(0, 2_500).mapToObj(n -> "dump/" + n + ".csv").toList();
    keys.forEach(key -> bucket.put(key, "x"));
    assertThat(InputFolders.files(open("dump")))
        .map(Path::toString)
        .isEqualTo(keys.stream().map(key -> "s3://bucket/" + key).toList());

    bucket.fault = request -> request.contains("continuation-token") ? 500 : 0;
    assertThatThrownBy(() -> open("dump"))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
  }

  @Test
  void takesOddKeysAsTheyAreAndLeavesOutNeighboursAndMarkers() throws IOException {
    List<String> odd =
        List.of(
            "dump/a+b.csv", "dump/a b.csv", "dump/100%25 ü?#.csv", "dump/sub/c.csv", "dump//d.csv");
    odd.forEach(key -> bucket.put(key, key));
    bucket.put("dump-old/a.csv", "old");
    List.of("dump", "dump/", "dump/sub", "dump/sub/", "dump/empty/", "dump/_SUCCESS")
        .forEach(key -> bucket.put(key, ""));

    for (String folder : List.of("dump", "dump/")) {
      assertThat(InputFolders.files(open(folder)))
          .map(file -> Files.readString(file))
          .containsExactlyInAnyOrderElementsOf(odd);
    }
    for (String key : odd) {
      assertThat(Files.readString(open(key))).isEqualTo(key);
    }
    assertThatThrownBy(() -> InputFolders.requireReadable(open("dum")))
        .hasMessage("s3://bucket/dum: no such file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_temporary/0/",
        "year=1/_temporary/",
        "_temporary_$folder$",
        "__magic_job-1/",
        ".spark-staging-1/"
      })
  void theMarkerOfAnEmptyFolderShowsThatAWriterHasNotFinished(String marker) {
    bucket.put("dump/part-0.csv", "id\n1\n");
    bucket.put("dump/" + marker, "");

    assertThatThrownBy(() -> InputFolders.files(open("dump")))
        .hasMessageContaining("its writer has not finished");
  }

  @Test
  void aFolderWithoutObjectsIsEmpty() throws IOException {
    try (Stream<Path> inside = Files.list(open("gone/"))) {
      assertThat(inside).isEmpty();
    }
    assertThatThrownBy(() -> InputFolders.files(open("gone/")))
        .hasMessage("s3://bucket/gone is a folder without files of records");
  }

  @Test
  void goesOnAfterBreaks() throws IOException {
    bucket.breaksAfter = 2_000;
    assertThat(Files.readString(open("a.csv"))).isEqualTo(TEXT);
    assertThat(bucket.requests).hasSizeGreaterThan(6);

    bucket.breaksAfter = 0;
    assertThatThrownBy(() -> Files.readString(open("a.csv")))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void neverJoinsTwoVersions(boolean ignoresIfMatch) throws IOException {
    bucket.ignoresIfMatch = ignoresIfMatch;
    bucket.breaksAfter = 2_000;
    try (InputStream in = Files.newInputStream(open("a.csv"))) {
      assertThat(in.readNBytes(100)).hasSize(100);
      bucket.put("a.csv", TEXT.replace('1', '2'));
      assertThatThrownBy(in::readAllBytes).hasMessageContaining("changed while it was read");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsFromTheRightPlace(boolean ignoresRange) throws IOException {
    bucket.ignoresRange = ignoresRange;
    try (InputStream in =
        Channels.newInputStream(Files.newByteChannel(open("a.csv")).position(5_000))) {
      assertThat(in).hasContent(TEXT.substring(5_000));
    }
  }

  @Test
  void refusesAnAnswerThatTheStoreHasGzipped() {
    bucket.gzips = true;
    assertThatThrownBy(() -> Files.readString(open("a.csv"))).hasMessageContaining("encoding gzip");
  }

  @Test
  void aFolderOfResultsIsMarkedUntilItIsWholeAndGoesIfItFails() throws IOException {
    try (BucketFolder folder = new BucketFolder(bucket.store("out"))) {
      folder.write("part.csv", out -> out.write('x'));
      assertThatThrownBy(() -> InputFolders.files(open("out")))
          .hasMessageContaining("has not finished");
    }
    assertThat(bucket.objects).containsOnlyKeys("a.csv");

    try (BucketFolder folder = new BucketFolder(bucket.store("out"))) {
      folder.write("part.csv", out -> out.write('x'));
      folder.publish();
    }
    assertThat(bucket.objects).containsOnlyKeys("a.csv", "out/part.csv");
    assertThatThrownBy(() -> new BucketFolder(bucket.store("out")))
        .hasMessageContaining("not an empty folder");
  }

  @Test
  void ofTwoWritersThatBothFoundAFolderEmptyOnlyOneEntersIt() throws IOException {
    AtomicBoolean first = new AtomicBoolean(true);
    CompletableFuture<BucketFolder> rival = new CompletableFuture<>();
    bucket.fault =
        request -> {
          if (request.startsWith("PUT") && first.getAndSet(false)) {
            rival.complete(Uncheck.get(() -> new BucketFolder(bucket.store("out"))));
          }
          return 0;
        };

    assertThatThrownBy(() -> new BucketFolder(bucket.store("out")))
        .hasMessageContaining("not an empty folder");

    assertThat(bucket.objects).containsKey("out/_temporary");
    rival.join().write("part.csv", out -> out.write('x'));
    rival.join().publish();
    assertThat(bucket.objects).containsOnlyKeys("a.csv", "out/part.csv");
  }

  @Test
  void takesTheEndpointAndKeysOfAProfile(@TempDir Path home) throws IOException {
    Path aws = Files.createDirectory(home.resolve(".aws"));
    Files.writeString(
        aws.resolve("config"),
        "[profile p]\nendpoint_url = %s/wrong\nservices = s\n[services s]\ns3 =\n  endpoint_url = %s\n"
            .formatted(bucket.url(), bucket.url()));
    Files.writeString(
        aws.resolve("credentials"), "[p]\naws_access_key_id = k\naws_secret_access_key = s\n");
    var settings =
        new BucketSettings(Map.of("HOME", home.toString(), "AWS_PROFILE", "p"))
            .client()
            .serviceClientConfiguration();
    assertThat(settings.endpointOverride()).contains(URI.create(bucket.url()));
    assertThat(settings.credentialsProvider().resolveIdentity().join().accessKeyId())
        .isEqualTo("k");
  }

  /** No provider is called here. */
  @Test
  void aMetadataServiceIsChosenOnlyIfTheUserSaysSo() {
    Map<String, String> variables = new HashMap<>(bucket.environment());
    variables.remove("AWS_ACCESS_KEY_ID");
    Supplier<String> chosen = () -> new BucketSettings(variables).keys().getClass().getSimpleName();
    assertThatThrownBy(chosen::get).hasMessageContaining("no keys");
    variables.put("AWS_EC2_METADATA_DISABLED", "false");
    assertThat(chosen.get()).isEqualTo("ContainerCredentialsProvider");
    variables.remove("AWS_CONTAINER_CREDENTIALS_FULL_URI");
    assertThat(chosen.get()).isEqualTo("InstanceProfileCredentialsProvider");
    variables.put("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "");
    assertThatThrownBy(chosen::get).hasMessageContaining("is empty");
  }

  private Path open(String key) throws IOException {
    return BucketFiles.open(bucket.store(""), new BucketUrl("bucket", key));
  }

  @Test
  void aFeedTellsAnEmptiedFolderFromAMisspelledOne() throws IOException {
    Map<String, String> marks = new HashMap<>();
    bucket.put("changes/1.csv", "id\n1\n");
    marks.putAll(feed("changes/", "changes/").next(marks).orElseThrow().marks());

    assertThat(feed("changes/", "emptied/").next(marks)).isEmpty();
    assertThatThrownBy(() -> feed("chagnes/", "chagnes/").next(marks))
        .hasMessageContaining("s3://bucket/chagnes/: no such folder");
    bucket.put("new/.keep", "");
    assertThat(feed("new/", "new/").next(marks)).isEmpty();
  }

  /** The feed of one key, with the objects that lie under another. */
  private FeedFiles feed(String key, String listed) throws IOException {
    Map<Feed.Kind, String> folders = Map.of(Feed.Kind.CHANGES, "s3://bucket/" + key);
    Path folder = open(listed);
    return new FeedFiles(
            new Feed("s", folders, null, null, ReadOptions.DEFAULT, Map.of(), null, null, null))
        .list(_ -> folder);
  }
}
