package org.evenmatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.evenmatch.local.TestCluster;
import org.evenmatch.membership.Address;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What commands do to users' files and sources in awkward but ordinary use. */
class CommandsIT {
  @TempDir private static Path temp;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(temp, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void trainGivesTheSameJobOnAClusterAndOnFiles() throws IOException {
    StringBuilder records = new StringBuilder("id,name,town,born\n");
    StringBuilder entities = new StringBuilder("id,entity_id\n");
    for (int id = 0; id < 900; id++) {
      int person = id % 600;
      records.append("%d,n%d,t%d,%d\n".formatted(id, person % 401, person % 37, person % 211));
      entities.append("%d,e%d\n".formatted(id, person));
    }
    String people = file("people.csv", records.toString());
    String labels = "--labels=" + file("truth.csv", entities.toString());
    String job =
        file(
            "untrained.yaml",
            """
        dataset: people # für alle
        blocking: [[town]]
        compare:
          - {field: name, levels: [{exact: true, weight: 0}]}
          - {field: born, levels: [{exact: true, weight: 0}]}
        """);
    assertThat(cluster.run("train", job).exit()).isEqualTo(2);
    cluster.run("load", "people", people, "--source", "people").ok();

    for (TestCluster.Result untrained :
        List.of(
            cluster.run("run", job),
            cluster.run("dedupe", people, "--job", job, "--out", people + ".out"))) {
      assertThat(untrained.exit()).isEqualTo(2);
      assertThat(untrained.err()).contains("all weights of the job are 0");
    }
    TestCluster.Result trained = cluster.run("train", job);
    assertThat(trained.err()).contains("300 are estimated to be matches", "OF RANDOM PAIRS");
    assertThat(trained.ok())
        .contains("# für alle")
        .isEqualTo(cluster.run("train", job, people).ok());
    assertThat(cluster.run("train", job, labels).ok())
        .isEqualTo(cluster.run("train", job, people, labels).ok());
    assertThat(cluster.run("suggest", "--dataset=people").ok())
        .contains("blocking:")
        .isEqualTo(cluster.run("suggest", people, "--dataset=people").ok());
    assertThat(cluster.run("suggest", "--dataset=people", labels).ok())
        .isEqualTo(cluster.run("suggest", people, "--dataset=people", labels).ok());
    assertThat(cluster.run("jobs", "--all").ok()).doesNotContain("training");
    assertThat(cluster.run("preview", job).ok()).containsPattern("To store.*likely .*B to .*B");
    String run = cluster.run("run", file("trained.yaml", trained.ok())).ok().strip();
    assertThat(
            cluster
                .run("evaluate", run, "truth.csv", "--json")
                .json()
                .at("/entities/f1")
                .asDouble())
        .isOne();
  }

  @Test
  void aBundleKeepsEverySourcesName() throws IOException {
    List<String> names =
        List.of("The \"Annex\"", "a\\b", "=?UTF-8?Q?x?=", "100%22", "a+b; c", "e*'", "g", "h");
    List<String> command = new ArrayList<>(List.of("load", "named", "--source-per-file", "--json"));
    for (String name : names) {
      command.add(file("named/" + name + ".csv", "id\n1\n"));
    }
    JsonNode receipts = cluster.run(command.toArray(String[]::new)).json();
    assertThat(receipts.propertyNames()).containsExactlyElementsOf(names);
    assertThat(cluster.run("datasets", "--json").json().findValuesAsString("source"))
        .containsAll(names);
  }

  @Test
  void aRenamedDumpStartsNoSourceUnlessThatIsMeant() throws IOException {
    String renamed = file("later/North.csv", "id\n1\n");
    cluster.run("load", "renamed", file("north.csv", "id\n1\n"), "--source-per-file").ok();
    for (String naming : List.of("--source-per-file", "--source-pattern=(North)")) {
      assertThat(cluster.run("load", "renamed", renamed, naming, "--replace").exit()).isEqualTo(2);
    }
    cluster.run("load", "renamed", renamed, "--source-per-file", "--new-sources").ok();
    cluster.run("undo", "renamed", "--source=North").ok();
    assertThat(cluster.run("load", "renamed", renamed, "--source-per-file").exit()).isEqualTo(2);
    String prefixed = file("prefixed.csv", "id\nnorth:2\n");
    assertThat(cluster.run("load", "renamed", prefixed).exit()).isEqualTo(2);
    cluster.run("load", "renamed", prefixed, "--prefixed-ids").ok();
  }

  @Test
  void aMissingDumpCostsOnlyItsOwnSource() throws IOException {
    String good = file("feeds/a/dump.csv", "id\n1\n");
    Files.createDirectory(temp.resolve("feeds/b"));
    for (TestCluster.Result night :
        List.of(
            cluster.run("load", "night", "--source-per-file", good, "feeds/b", "feeds/c.csv"),
            cluster.run(
                "load", "night", "--source-pattern", "feeds/(.+?)/", "feeds/a", "feeds/b"))) {
      assertThat(night.exit()).as(night.err()).isOne();
      assertThat(night.err()).contains("saved 1 of", "feeds/b is a folder without files");
    }
  }

  @Test
  void deleteReadsATableAsLoadDoes() throws IOException {
    cluster.run("load", "gone", file("all.csv", "id\n1\n2\n3\n4\n5\n")).ok();
    for (String table :
        List.of(
            file("gone.ndjson", "{\"id\": 1}\n"),
            file("bars.csv", "id|reason\n2|lost\n"),
            file("gone.tab", "reason, if known\tid\nlost\t3\n"),
            file("list.csv", "4\n"))) {
      assertThat(cluster.run("delete", "gone", table).err()).contains("Deleted 1 from");
    }
    TestCluster.Result unclear = cluster.run("delete", "gone", file("no.csv", "no,why\n5,lost\n"));
    assertThat(unclear.exit()).as(unclear.err()).isEqualTo(2);
  }

  @Test
  void noOutputReplacesAnInput() throws IOException {
    String books = file("dump/books.csv", "id\n1\n");
    String job = file("job.yaml", "dataset: kept\nblocking: [[id]]\n");
    assertThat(cluster.run("load", "kept", "dump", "--rejects", books).err())
        .contains("would overwrite the input");

    assertThat(cluster.run("preview", job, "--matrix", job).err())
        .contains("would overwrite the input");
    assertThat(temp.resolve(books)).hasContent("id\n1\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/dev/stderr", "/dev/fd/1", "night.log"})
  void rejectsOfAPipeAreAddedToTheLog(String rejects) throws IOException, InterruptedException {
    File log = temp.resolve(file("night.log", "yesterday\n")).toFile();
    Process load =
        cluster
            .command("load", "piped", "-", "--format=csv", "--rejects", rejects)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log))
            .redirectErrorStream(true)
            .start();
    try (Writer pipe = load.outputWriter(UTF_8)) {
      pipe.write("id,title\n1,Emma\n,Nobody\n");
    }
    assertThat(load.waitFor()).as(Files.readString(log.toPath())).isZero();
    assertThat(log).content(UTF_8).startsWith("yesterday\n").contains("Saved 1 record", "line 3");
  }

  @Test
  void theWorkingFolderIsNotReplaced() throws IOException, InterruptedException {
    file("here.csv", "id,k\n1,a\n");
    file("here.yaml", "dataset: d\nblocking: [[k]]\n");
    Process dedupe =
        cluster
            .command("dedupe", "../here.csv", "--job=../here.yaml", "--out=.")
            .directory(Files.createDirectory(temp.resolve("here")).toFile())
            .redirectErrorStream(true)
            .start();
    assertThat(dedupe.inputReader(UTF_8).readAllAsString()).contains("is the working folder");
    assertThat(dedupe.waitFor()).isEqualTo(2);
  }

  @Test
  void stopFindsTheNodesOfAMovedFolderAndLeavesThoseOfItsCopy(@TempDir Path other)
      throws IOException, InterruptedException {
    try (TestCluster running = TestCluster.start(other, 1)) {
      Address node = Address.parse(running.node("node1").address());
      Files.move(running.dir(), other.resolve("moved"));
      try {
        new ProcessBuilder("cp", "-a", "moved", "copy").directory(other.toFile()).start().waitFor();
        assertThat(running.run("cluster", "status", "--dir=copy").err()).contains("another folder");
        running.run("cluster", "stop", "--dir=copy").ok();
        assertThat(node.refuses()).isFalse();

        Files.writeString(other.resolve("a.csv"), "id\n1\n");
        TestCluster.Result load =
            running.run("load", "d", "a.csv", "--cluster=moved/cluster.yaml", "--patience=1");
        assertThat(load.exit()).as("a load that the next start would not find").isNotZero();
        assertThat(running.run("cluster", "start", "--dir=moved").err()).contains("was moved");
        running.run("cluster", "stop", "--dir=moved").ok();
        assertThat(node.refuses()).isTrue();
      } finally {
        PathUtils.deleteDirectory(Files.createDirectories(running.dir()));
        Files.move(other.resolve("moved"), running.dir());
      }
    }
  }

  @Test
  void stopFindsTheNodesWhoseFolderABackupHasReplaced(@TempDir Path other)
      throws IOException, InterruptedException {
    try (TestCluster running = TestCluster.start(other, 1)) {
      Address node = Address.parse(running.node("node1").address());
      String dir = running.dir().toString();
      Files.move(running.dir(), other.resolve("moved"));
      try {
        new ProcessBuilder("cp", "-a", "moved", dir).directory(other.toFile()).start().waitFor();
        Files.delete(running.dir().resolve("run/node1.pid"));

        assertThat(running.run("cluster", "start", "--dir=" + dir).err()).contains("was moved");
        running.run("cluster", "stop", "--dir=" + dir).ok();
        assertThat(node.refuses()).isTrue();
      } finally {
        running.run("cluster", "stop", "--dir=moved").ok();
      }
    }
  }

  private static String file(String name, String content) throws IOException {
    Files.createDirectories(temp.resolve(name).getParent());
    Files.writeString(temp.resolve(name), content);
    return name;
  }
}
