package org.evenmatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.format.MarcSamples.book;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.marc4j.marc.Record;
import tools.jackson.databind.JsonNode;

/** Faults that matchers commonly have, tried on a real cluster through the command line. */
class MatcherPitfallsIT {
  @TempDir private static Path temp;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(temp, 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String file(String name, String text) throws IOException {
    return Files.writeString(temp.resolve(name), text).toString();
  }

  private static void load(String dataset, int records, IntFunction<String> members)
      throws IOException {
    String lines =
        IntStream.range(0, records)
            .mapToObj(i -> "{\"id\":" + i + members.apply(i) + "}\n")
            .collect(Collectors.joining());
    cluster.run("load", dataset, file(dataset + ".jsonl", lines)).ok();
  }

  private static String run(String jobFile) {
    return cluster.run("run", jobFile).ok().strip();
  }

  private static List<String> rows(String... command) {
    return cluster.run(command).ok().lines().skip(1).sorted().toList();
  }

  private static long entityCount(String job) {
    return rows("entities", job).stream()
        .map(row -> row.substring(row.indexOf(',')))
        .distinct()
        .count();
  }

  @Test
  void blankTitlesFormNoBlock() throws IOException {
    List<String> titles =
        List.of(
            "", ",\"title\":null", ",\"title\":\"\"", ",\"title\":\"  \"", ",\"title\":\"...\"");
    load("blank", 502, i -> i < 500 ? titles.get(i % 5) : ",\"title\":\"Tides\"");
    String job =
        file(
            "blank.yaml",
            "{dataset: blank, fields: {t: {from: title, normalize: [fold]}}, blocking: [[t]]}");
    JsonNode preview = cluster.run("preview", job, "--json").json();
    assertThat(preview.path("pairs_at_most").asLong()).isEqualTo(1);
    assertThat(rows("pairs", run(job))).containsExactly("500,501,0.0");
  }

  @Test
  void numbersThatWithinCannotReadAreNamed() throws IOException {
    String job =
        file(
            "years.yaml",
            "{dataset: years, blocking: [[t]], compare: [{field: year, levels: [{within: 1, weight: 2}]}]}");
    cluster.run("load", "years", file("odd.csv", "id,t,year\n1,a,c1815\n2,a,1816?\n")).ok();
    assertThat(cluster.run("run", job).err()).contains("cannot read 2 values of 'year'");
    cluster.run("load", "years", file("spaced.csv", "id, t, year\n1, a, 1815\n2, a, 1816\n")).ok();
    var spaced = cluster.run("run", job);
    assertThat(spaced.err()).contains("committed").doesNotContain("Warning");
    assertThat(cluster.run("pairs", spaced.ok().strip()).ok()).contains("1,2,2.0");
  }

  @Test
  void listsGiveTheSameCountInPreviewAndRunAndNoSelfPair() throws IOException {
    List<String> lists =
        List.of("[\"A\",\"B\"]", "[\"B\"]", "[\"C\"]", "[\"C\",\"D\"]", "[\"A\",\"A\"]");
    load("lists", 5, i -> ",\"isbn\":" + lists.get(i));
    String job = file("lists.yaml", "{dataset: lists, blocking: [[isbn]]}");
    assertThat(cluster.run("preview", job, "--json").json().path("pairs_at_most").asLong())
        .isEqualTo(3);
    assertThat(rows("pairs", run(job))).containsExactly("0,1,0.0", "0,4,0.0", "2,3,0.0");
  }

  @Test
  void aMisspeltFieldRefusesTheJob() throws IOException {
    load("spelling", 2, _ -> ",\"title\":\"a\"");
    TestCluster.Result refused =
        cluster.run(
            "run", file("spelling.yaml", "{dataset: spelling, blocking: [[title], [titel]]}"));
    assertThat(refused.exit()).isEqualTo(2);
    assertThat(refused.err()).contains("'titel'", "did you mean 'title'");
  }

  @Test
  void twoLibrariesKeepTheirOwnNumbers() throws IOException {
    for (String library : List.of("north", "south")) {
      cluster
          .run(
              "load",
              "two",
              file("two.csv", "id,title\n1,a\n2," + library + "\n"),
              "--source",
              library)
          .ok();
    }
    assertThat(rows("entities", run(file("two.yaml", "{dataset: two, blocking: [[title]]}"))))
        .containsExactly(
            "north:1,north:1", "north:2,north:2", "south:1,north:1", "south:2,south:2");
  }

  @Test
  void oneCommandLoadsManySourcesAndABadOneHoldsUpNoOther() throws IOException {
    String east = file("east.csv", "id,title\n1,a\n");
    String west = file("west.csv", "id,title\n1,a\n");
    String bad = file("bad.csv", "id,title\n1,a\n2,b,c\n");
    assertThat(cluster.run("load", "many", "absent.csv", "--source-per-file").exit()).isEqualTo(2);
    TestCluster.Result missing =
        cluster.run("load", "some", east, "absent.csv", "--source-per-file");
    assertThat(missing.exit()).isEqualTo(1);
    assertThat(missing.err()).contains("no such file", "saved 1 of 2 sources, but not absent");
    assertThat(cluster.run("load", "many", east, east, "--source-per-file").err())
        .contains("would both be the source 'east'");
    assertThat(cluster.run("load", "many", bad, "--source-per-file").exit()).isEqualTo(2);
    assertThat(cluster.run("datasets").ok()).doesNotContain("many");

    TestCluster.Result partly = cluster.run("load", "many", east, bad, west, "--source-per-file");
    assertThat(partly.exit()).isEqualTo(1);
    assertThat(partly.err()).contains("line 3", "saved 2 of 3 sources, but not bad");
    JsonNode receipts =
        cluster
            .run(
                "load",
                "many",
                file("up-1.csv", "id,title\n1,a\n2,b\n"),
                file("up-2.csv", "id,title\n1,b\n"),
                "--source-pattern=([a-z]+)-[0-9].csv",
                "--json")
            .json();
    assertThat(receipts.path("up").path("displaced").asInt()).isEqualTo(1);
    assertThat(rows("pairs", run(file("many.yaml", "{dataset: many, blocking: [[title]]}"))))
        .containsExactly("east:1,west:1,0.0", "up:1,up:2,0.0");
  }

  @Test
  void anEmptyDumpEndsNoHoldingButAWholeHeaderDoes() throws IOException {
    cluster.run("load", "dump", file("all.csv", "id,title\n1,a\n"), "--source=s").ok();
    cluster.run("load", "dump", file("other.csv", "id,title\n1,b\n"), "--source=t").ok();
    String job = file("dump.yaml", "{dataset: dump, blocking: [[title]]}");
    TestCluster.Result refused =
        cluster.run("load", "dump", file("failed.mrc", "\n"), "--source=s", "--replace");
    assertThat(refused.exit()).isEqualTo(2);
    assertThat(refused.err()).contains("failed.mrc is empty");
    assertThat(entityCount(run(job))).isEqualTo(2);
    cluster.run("load", "dump", file("none.csv", "id\n"), "--source=s", "--replace").ok();
    assertThat(entityCount(run(job))).isEqualTo(2);
    cluster
        .run("load", "dump", file("none.csv", "id\n"), "--source=s", "--replace", "--whole")
        .ok();
    assertThat(rows("entities", run(job))).containsExactly("t:1,t:1");
  }

  @Test
  void manyIdenticalRecordsAndALongChainAreOneEntityEach() throws IOException {
    load("big", 105_000, i -> i < 5000 ? ",\"k\":\"same\"" : ",\"k\":[" + i + "," + (i + 1) + "]");
    String job = run(file("big.yaml", "{dataset: big, blocking: [[k]]}"));
    assertThat(cluster.run("report", job, "--json").json().path("pairs").asLong())
        .isEqualTo(5000 * 4999 / 2 + 99_999);
    assertThat(entityCount(job)).isEqualTo(2);
  }

  @Test
  void aDamagedMarcRecordDoesNotLoseTheRestOfItsFile() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    byte[] shortLeader = MarcSamples.utf8(book("1", "245 10$aOne"));
    file.write(shortLeader, 1, shortLeader.length - 1);
    byte[] wrongLength = MarcSamples.utf8(book("2", "245 10$aTwo"));
    wrongLength[4] ^= 1;
    file.writeBytes(wrongLength);
    file.writeBytes("00012nonsense\u001D".getBytes(UTF_8));
    file.writeBytes(MarcSamples.utf8(book("3", "245 10$aThree")));
    String marc = Files.write(temp.resolve("damaged.mrc"), file.toByteArray()).toString();

    TestCluster.Result refused = cluster.run("load", "damaged", marc, "--source", "s");
    assertThat(refused.exit()).isEqualTo(2);
    assertThat(refused.err()).contains("record 3 at byte");
    JsonNode receipt =
        cluster
            .run("load", "damaged", marc, "--source", "s", "--rejects", "rejects.csv", "--json")
            .json();
    assertThat(receipt.path("records").asInt()).isEqualTo(3);
    assertThat(Files.readAllLines(temp.resolve("rejects.csv"))).hasSize(2);
  }

  @Test
  void genericTitlesDoNotFuse() throws IOException {
    List<Record> records = new ArrayList<>();
    records.add(book("smith", "100 1 $aSmith, Ann", "245 10$aPoems", "260   $c1920"));
    records.add(book("jones", "100 1 $aJones, Bo", "245 10$aPoems", "260   $c1995"));
    records.add(book("bare", "245 10$aPoems"));
    for (int i = 0; i <= 3000; i++) {
      int edition = i % 3000;
      records.add(
          book(
              "w" + i,
              "100 0 $aAnonymous",
              "245 10$aCollected works",
              "260   $bHouse " + edition % 10 + ",$c" + (1900 + edition / 10 % 10),
              "300   $a" + (100 + edition / 100) + " p."));
    }
    Path marc =
        Files.write(temp.resolve("generic.mrc"), MarcSamples.utf8(records.toArray(Record[]::new)));
    cluster.run("load", "generic", marc.toString(), "--source", "s").ok();
    String job =
        run(file("generic.yaml", cluster.run("preset", "marc21", "--dataset", "generic").ok()));
    assertThat(rows("pairs", job, "--min-score", "0"))
        .singleElement()
        .asString()
        .startsWith("s:w0,s:w3000,");
    assertThat(cluster.run("verify", job).exit()).isZero();
  }
}
