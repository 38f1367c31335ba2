package org.evenmatch.local;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Asks a data folder and a backup of release 0.7.0 what that release was asked, and then follows
 * their data sets. The script beside the archive tells what they hold.
 */
final class StoredAnswersIT {
  private static final String ARCHIVE = StoredClusterIT.stored(7);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersAsBeforeAndGoesOn(boolean fromBackup, @TempDir Path scratch) throws IOException {
    TestCluster.system(
        "tar", "-xzf", ARCHIVE, "-C", scratch.toString(), "backup", "inputs", "answers");
    try (TestCluster cluster =
        fromBackup ? TestCluster.start(scratch, 1) : new TestCluster(scratch)) {
      if (fromBackup) {
        cluster.run("restore", "backup", "--source-credentials").ok();
      } else {
        StoredClusterIT.start(cluster, ARCHIVE);
      }
      assertAnswers(cluster, scratch.resolve("answers"));
      assertThat(cluster.run("credentials", "list").ok()).contains("library1");
      assertFollows(cluster);
      assertReverts(cluster);
    }
  }

  private static void assertAnswers(TestCluster cluster, Path folder) throws IOException {
    List<Path> answers;
    try (Stream<Path> files = Files.list(folder)) {
      answers = files.sorted().toList();
    }
    assertThat(answers).hasSize(16);
    for (Path answer : answers) {
      List<String> lines = Files.readAllLines(answer);
      String command = lines.getFirst();
      // A stored "together" keeps its meaning, which now has another name.
      List<String> expected =
          lines.stream().skip(1).map(line -> line.replaceFirst("^together,", "move,")).toList();
      assertThat(cluster.run(command.split(" ", -1)).ok().lines())
          .as(command)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  /** The last dump of "people" lacks s:65 to s:68, and was not published. */
  private static void assertFollows(TestCluster cluster) {
    List<String> before = cluster.run("published", "people").ok().lines().toList();
    cluster.run("follow", "inputs/people.yaml").ok();
    List<String> kept = before.stream().filter(row -> !row.matches("s:6[5-8],.*")).toList();
    assertThat(kept).hasSize(before.size() - 4);
    assertThat(cluster.run("published", "people").ok().lines())
        .containsExactlyInAnyOrderElementsOf(kept);

    cluster.run("load", "people", "inputs/new.csv", "--source", "t", "--published").ok();
    String published = cluster.run("published", "people").ok();
    String full = cluster.run("run", "inputs/people.yaml", "--full").ok().strip();
    assertThat(published).contains("t:2,", "t:45,", "t:900,");
    assertThat(members(published))
        .containsExactlyInAnyOrderElementsOf(members(cluster.run("entities", full).ok()));
  }

  /** The last publication of "books" took two records from library2, and its revert adds them. */
  private static void assertReverts(TestCluster cluster) {
    List<String> first = cluster.run("published", "books", "--publication=1").ok().lines().toList();
    List<String> second = cluster.run("published", "books").ok().lines().toList();
    Set<String> left = heldByLibrary2(first);
    left.removeAll(heldByLibrary2(second));
    assertThat(left).isNotEmpty();

    String revert = cluster.run("revert", "books").ok().strip();
    assertThat(cluster.run("published", "books").ok().lines())
        .containsExactlyInAnyOrderElementsOf(first);
    // This one shares the notes of the first on who has come to or left a set.
    cluster.run("revert", "books", revert).ok();
    assertThat(cluster.run("published", "books").ok().lines())
        .containsExactlyInAnyOrderElementsOf(second);

    try (Client client = cluster.connect("cluster.yaml")) {
      ApiCall harvest = ApiCall.get("datasets", "books", "harvest").with("source", "library2");
      assertThat(
              client
                  .json(harvest)
                  .get("items")
                  .valueStream()
                  .filter(item -> item.get("deleted").asBoolean())
                  .map(item -> item.get("entity_id").asString()))
          .containsExactlyInAnyOrderElementsOf(left);
    }
  }

  private static Set<String> heldByLibrary2(List<String> published) {
    return published.stream()
        .filter(row -> row.startsWith("library2:"))
        .map(row -> row.split(",", -1)[1])
        .collect(toCollection(HashSet::new));
  }

  private static Collection<Set<String>> members(String table) {
    return table
        .lines()
        .skip(1)
        .map(row -> row.split(",", -1))
        .collect(groupingBy(row -> row[1], mapping(row -> row[0], toSet())))
        .values();
  }
}
