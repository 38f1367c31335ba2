package org.evenmatch.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.local.TestCluster;
import org.evenmatch.match.StoredAnalysis;
import org.evenmatch.metadata.reference.ListReferences;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What a change of the catalogue may not undo, and what may not stop it. Each test has a data set.
 */
class CatalogueChangesIT {
  private static final String BOOKS = "1,emma\n2,emma\n3,dune\n";

  private static final FileSource DISK =
      (file, offset, length) -> {
        byte[] stored = Uncheck.get(() -> Files.readAllBytes(store().resolve(file.name())));
        int start = stored.length - file.size() + offset;
        return Arrays.copyOfRange(stored, start, start + length);
      };

  @TempDir static Path scratch;
  private static TestCluster cluster;
  private String dataset;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(scratch, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void nameTheDataSet(TestInfo test) {
    dataset = "d" + Integer.toHexString(test.getDisplayName().hashCode());
  }

  @Test
  void anOlderJobWithOtherOverridesOrRulesIsRefused() throws IOException {
    load("a", BOOKS);
    String undecided = run(1);
    ok("override", dataset, "--apart", "a:1", "a:2");
    String stricter = run(9);
    ok("publish", run(1));

    refused("started before", "publish", undecided);
    refused("started before", "publish", stricter);
  }

  @Test
  void anOlderTwinLetsInNoJobFromBetweenTheTwo() throws IOException {
    load("a", BOOKS);
    String twin = run(1);
    String between = run(9);
    ok("publish", run(1));
    ok("publish", twin);

    refused("started before", "publish", between);
  }

  @Test
  void aDroppedJobIsRefusedWhileItIsStillRead() throws IOException {
    load("a", BOOKS);
    String job = run(1);
    try (Client client = cluster.connect("cluster.yaml")) {
      client.json(ApiCall.get("jobs", job, "entities", "parts"));
    }
    ok("drop", "job", job);

    assertThatThrownBy(() -> change(ApiCall.post("jobs", job, "publish")))
        .hasMessageContaining("there is no job");
  }

  @Test
  void aRevertIsUndoneOnlyByWhoeverKnowsOfIt() throws IOException {
    load("a", BOOKS);
    ok("publish", run(1));
    String bad = run(9);
    ok("publish", bad);
    assertThat(ok("revert", dataset)).isEqualTo("3");

    refused("has taken back 2 already", "revert", dataset);
    refused("not 2 but 3", "revert", dataset, "2");
    assertThatThrownBy(() -> change(ApiCall.post("jobs", bad, "publish").with("seen", 1)))
        .hasMessageContaining("were reverted");
    assertThat(ok("revert", dataset, "3")).isEqualTo("4");
    ok("publish", run(1));
    assertThatThrownBy(() -> change(ApiCall.post("datasets", dataset, "revert").with("seen", 4)))
        .hasMessageContaining("not 4 but 5");
  }

  @Test
  void aKeyKeepsItsRefusal() throws IOException {
    load("a", BOOKS);
    ok("publish", run(1));
    refused("the only one", "revert", dataset, "--idempotency-key", "k");
    ok("publish", run(9));

    refused("the only one", "revert", dataset, "--idempotency-key", "k");
  }

  @Test
  void aKeyKeepsTheRefusalOfAJobThatDidNotExistYet() throws IOException {
    load("a", BOOKS);
    String next = "job-" + (Long.parseLong(run(1).substring("job-".length())) + 1);
    ApiCall publish = ApiCall.post("jobs", next, "publish");
    assertThatThrownBy(() -> change(publish)).hasMessageContaining("there is no job");
    assertThat(run(1)).isEqualTo(next);

    assertThatThrownBy(() -> change(publish)).hasMessageContaining("there is no job");
  }

  @Test
  void eachKindOfChangeHasItsOwnKeys() throws IOException {
    load("a", BOOKS);
    ok("publish", run(1));
    List<ApiCall> night =
        List.of(
            ApiCall.post("jobs", run(9), "publish").withKey("night"),
            ApiCall.post("datasets", dataset, "revert").withKey("night"),
            ApiCall.post("datasets", dataset, "trim").with("before", 2).withKey("night"));

    List<JsonNode> first = night.stream().map(CatalogueChangesIT::change).toList();

    assertThat(night.stream().map(CatalogueChangesIT::change)).containsExactlyElementsOf(first);
    refused("was used to revert", "revert", dataset, "3", "--idempotency-key", "night");
  }

  @Test
  void aKeyKeepsItsWholeAnswerAndItsOptions() throws IOException {
    load("a", BOOKS);
    ApiCall publish = ApiCall.post("jobs", run(1), "publish").withKey("k");
    JsonNode first = change(publish);
    ok("drop", "publications", dataset);

    assertThat(change(publish)).isEqualTo(first);
    assertThatThrownBy(() -> change(publish.with("max_churn", 50)))
        .hasMessageContaining("was used to publish");
  }

  @Test
  void aJobsKeyIsRefusedForAFullJob() throws IOException {
    load("a", BOOKS);
    String job = ok("run", jobFile(1), "--idempotency-key", dataset);

    refused("other options", "run", jobFile(1), "--idempotency-key", dataset, "--full");
    assertThat(ok("run", jobFile(1), "--idempotency-key", dataset)).isEqualTo(job);
  }

  @Test
  void anOverrideOfADroppedDataSetCanBeForgotten() throws IOException {
    load("a", BOOKS);
    ok("override", dataset, "--apart", "a:1", "a:2");
    ok("publish", run(1));
    ok("drop", "dataset", dataset);

    ok("override", dataset, "--forget", "a:1", "a:2");

    assertThat(ok("overrides", dataset)).doesNotContain("apart");
    refused("no data set", "override", "unknown", "--forget", "a:1", "a:2");
  }

  @Test
  void overridesLastAsLongAsTheDataSetOrItsIds() throws IOException {
    load("a", BOOKS);
    ok("override", dataset, "--apart", "a:1", "a:2");
    ok("publish", run(1));
    ok("drop", "publications", dataset);
    ok("publish", run(1));
    String ids = ok("published", dataset);

    ok("drop", "dataset", dataset);
    assertThat(ok("overrides", dataset)).contains("apart");
    load("a", BOOKS);
    ok("publish", run(1));
    assertThat(ok("published", dataset)).isEqualTo(ids);

    ok("drop", "dataset", dataset);
    ok("drop", "publications", dataset);
    load("a", BOOKS);
    assertThat(ok("overrides", dataset)).doesNotContain("apart");
  }

  @Test
  void lostRecordsCostNoIdAndNoEdit() throws IOException {
    List<Path> earlier = stored();
    load("a", BOOKS);
    List<Path> lost = storedSince(earlier);
    load("b", "1,ulysses\n");
    ok("publish", run(1));
    damage(lost);

    load("a", "1,emma\n3,dune messiah\n");
    ok("publish", run(1));

    assertThat(ok("changes", dataset, "--since", "1").lines().skip(1))
        .singleElement()
        .asString()
        .matches("a:2,.+,");
    assertThat(ok("merged", dataset, "--since", "1")).contains("messiah").doesNotContain("ulysses");
  }

  @Test
  void lostRecordsStopNoNightThatRegroups() throws IOException {
    List<Path> earlier = stored();
    load("a", BOOKS);
    List<Path> lost = storedSince(earlier);
    load("b", "1,x\n2,x\n3,x\n4,y\n5,y\n6,y\n");
    ok("publish", run(1));
    damage(lost);
    load("a", BOOKS + "4,kim\n");
    Files.writeString(scratch.resolve("rows.csv"), "id,title\n4,x\n5,x\n");
    ok("load", dataset, "rows.csv", "--source", "b");

    assertThat(ok("publish", run(1))).isEqualTo("2");
  }

  @Test
  void aLostSearchIndexIsMadeAgain() throws IOException {
    load("a", BOOKS);
    ok("publish", run(1));
    FileRef postings = PublishedEntities.open(DISK, latestEdition()).index().getLast();
    damage(List.of(store().resolve(postings.name())));

    ok("publish", run(1));

    assertThat(ok("find", dataset, "title=dune")).contains("a:3");
  }

  @Test
  void noPublicationBuildsOnLostLastingIds() throws IOException {
    load("a", BOOKS);
    ok("publish", run(1));
    List<FileRef> ids = FileRefs.in(PublishedEntities.open(DISK, latestEdition()).tables());
    String job = run(1);
    damage(ids.stream().map(file -> store().resolve(file.name())).toList());

    TestCluster.Result refused = cluster.run("publish", job);

    assertThat(refused.exit()).isEqualTo(Failure.Kind.DAMAGED.exitCode());
    assertThat(refused.err()).contains("lost or damaged");
  }

  @Test
  void aJobWhoseTablesAreLostIsStillPublishedAndMatchedAgainst() throws IOException {
    load("a", BOOKS);
    ok("publish", run(1));
    load("b", "1,dune\n");
    String second = run(1);
    FileRef analysis = Objects.requireNonNull(latestEdition().job().keys()).analysis();
    JobTables tables = StoredAnalysis.read(DISK, analysis).orElseThrow().tables();
    damage(FileRefs.in(tables).stream().map(file -> store().resolve(file.name())).toList());

    assertThat(ok("match", dataset, "rows.csv")).contains("a:3").doesNotContain("b:1");
    ok("publish", second);
    assertThat(ok("match", dataset, "rows.csv")).contains("a:3", "b:1");
  }

  private Catalogue.Kept latestEdition() {
    record Head(String cluster, Catalogue catalogue) {}
    ListReferences.Answer head =
        cluster
            .metadataAt("node1")
            .query(new ListReferences("catalogue/" + dataset + "/head", false));
    Catalogue catalogue = Wire.decode(head.references().getFirst().value(), Head.class).catalogue();
    return catalogue.editions().getFirst();
  }

  @ParameterizedTest
  @ValueSource(strings = {"entities", "publish"})
  void lostEntitiesAreComputedAgain(String command) throws IOException {
    load("a", BOOKS);
    String job = run(1);
    List<Path> earlier = stored();
    List<String> entities = ok("entities", job).lines().toList();
    damage(storedSince(earlier));

    ok(command, job);

    assertThat(ok("entities", job).lines()).containsExactlyInAnyOrderElementsOf(entities);
    try (Client client = cluster.connect("cluster.yaml")) {
      assertThatThrownBy(() -> client.json(ApiCall.get("jobs", job, "entities").with("part", 0)))
          .hasMessageContaining("read all again");
    }
  }

  @Test
  void lostEntitiesGoOnceTheyAreComputedAgain() throws IOException {
    load("a", BOOKS);
    String job = run(1);
    List<Path> earlier = stored();
    ok("entities", job);
    long runs = storedEntities();
    assertThat(runs).isPositive();
    damage(storedSince(earlier));

    ok("entities", job);

    assertThat(storedEntities()).as("the runs").isEqualTo(runs);
  }

  @Test
  void aDroppedDataSetIsNamedToTheOperatorAndClosedToLibraries() throws IOException {
    load("a", BOOKS);
    ok("publish", run(1));
    String library = ok("credentials", "add", "--source", "b", "--dataset", dataset);
    assertThat(ok("merged", dataset, "--cluster", library)).contains("dune");

    TestCluster.Result drop = cluster.run("drop", "dataset", dataset);

    refused("has been dropped", "merged", dataset, "--cluster", library);
    refused("has been dropped", "load", dataset, "rows.csv", "--source", "b", "--cluster", library);
    assertThat(drop.err()).contains("drop publications " + dataset);
    assertThat(cluster.run("datasets").err()).contains("drop publications " + dataset);
  }

  private long storedEntities() {
    return ok("jobs", "--all").lines().filter(line -> line.contains("entities-")).count();
  }

  private static Path store() {
    return cluster.dir().resolve("node1/store/files");
  }

  private static List<Path> stored() throws IOException {
    try (Stream<Path> all = Files.list(store())) {
      return all.toList();
    }
  }

  private static List<Path> storedSince(List<Path> earlier) throws IOException {
    return stored().stream().filter(file -> !earlier.contains(file)).toList();
  }

  private static void damage(List<Path> files) throws IOException {
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      Files.write(file, new byte[20]);
    }
  }

  private void load(String source, String rows) throws IOException {
    Files.writeString(scratch.resolve("rows.csv"), "id,title\n" + rows);
    ok("load", dataset, "rows.csv", "--source", source, "--replace", "--max-shrink", "100");
  }

  private String jobFile(int threshold) throws IOException {
    String yaml =
        """
        dataset: %s
        blocking: [[title]]
        threshold: %d
        compare: [{field: title, levels: [{exact: true, weight: 5}]}]
        """
            .formatted(dataset, threshold);
    return Files.writeString(scratch.resolve("job.yaml"), yaml).toString();
  }

  private String run(int threshold) throws IOException {
    return ok("run", jobFile(threshold));
  }

  private static JsonNode change(ApiCall call) {
    try (Client client = cluster.connect("cluster.yaml")) {
      return new ChangeSender(client).apply(call);
    }
  }

  private static String ok(String... command) {
    return cluster.run(command).ok().strip();
  }

  private static void refused(String why, String... command) {
    TestCluster.Result result = cluster.run(command);
    assertThat(result.exit()).as(result.err()).isEqualTo(2);
    assertThat(result.err()).contains(why);
  }
}
