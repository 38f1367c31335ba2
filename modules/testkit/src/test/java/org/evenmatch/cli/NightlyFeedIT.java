package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.marc4j.MarcStreamReader;
import org.marc4j.marc.Record;

/** A library that applies each export of examples/nightly.sh in order has what is published. */
class NightlyFeedIT {
  private static final String JOB =
      "{dataset: d, blocking: [[title]], threshold: 1, compare: [{field: title, levels: [{exact: true, weight: 5}]}]}";

  @TempDir private Path temp;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, String> ids = new TreeMap<>();
  private final Map<String, String> records = new TreeMap<>();
  private long applied;

  @Test
  void acrossRevertsAndFailedNights() throws IOException, InterruptedException {
    try (TestCluster cluster = start("first")) {
      goodNight(cluster);
      assertThat(night(cluster, "changes", "evenmatch revert d >&2")).isZero();
      goodNight(cluster);
      assertThat(night(cluster, "merged", "exit 3")).isEqualTo(3);
      assertThat(cluster.run("jobs").ok()).containsOnlyOnce("committed");
      cluster.run("revert", "d").ok();

      // What one library sends, and ISO 2709 cannot hold, stops nobody's feed.
      Path table = Files.writeString(temp.resolve("east.csv"), "id,title\n1,Rows\n");
      cluster.run("load", "d", table.toString(), "--source", "east").ok();
      Path contents =
          Files.writeString(
              temp.resolve("west.mrk"),
              book(99).strip() + "\n=505  0\\$a" + "Part. ".repeat(2000) + "End");
      cluster.run("load", "d", contents.toString(), "--source", "west").ok();
      goodNight(cluster);
      assertThat(String.join("", records.values())).contains("(east)1", "Rows", "Part. End");
    }
  }

  @Test
  void theNightStopsIfTheLatestFolderIsOfAnotherHistory() throws IOException, InterruptedException {
    String backup = temp.resolve("backup").toString();
    try (TestCluster cluster = start("first")) {
      goodNight(cluster);
    }
    try (TestCluster cluster = start("rebuilt")) {
      startOver(cluster, "of-first");
      cluster.run("backup", backup).ok();
      goodNight(cluster);
    }
    try (TestCluster cluster = start("restored")) {
      cluster.run("restore", backup).ok();
      startOver(cluster, "of-rebuilt");
    }
  }

  private TestCluster start(String name) throws IOException {
    return TestCluster.start(Files.createDirectory(temp.resolve(name)), 1);
  }

  private void startOver(TestCluster cluster, String aside)
      throws IOException, InterruptedException {
    assertThat(night(cluster, "none", ":")).isEqualTo(2);
    assertThat(temp.resolve("log")).content().contains("Move all folders out of exports");
    Files.move(temp.resolve("exports"), temp.resolve(aside));
    applied = 0;
    goodNight(cluster);
  }

  private void goodNight(TestCluster cluster) throws IOException, InterruptedException {
    int exit = night(cluster, "none", ":");
    assertThat(exit).as(Files.readString(temp.resolve("log"))).isZero();
    for (long number :
        list(temp.resolve("exports")).stream()
            .map(folder -> Long.valueOf(folder.getFileName().toString()))
            .sorted()
            .toList()) {
      if (number > applied) {
        apply(temp.resolve("exports/" + number));
        applied = number;
      }
    }
    assertThat(ids)
        .isEqualTo(
            rows(cluster.run("published", "d").ok())
                .collect(Collectors.toMap(row -> row[0], row -> row[1])));
    Path whole = temp.resolve("whole.mrc");
    cluster.run("merged", "d", "--adapt", "--out", whole.toString()).ok();
    Map<String, String> expected = new TreeMap<>();
    load(whole, expected);
    assertThat(records).isNotEmpty().isEqualTo(expected);
  }

  private void apply(Path folder) throws IOException {
    long since = Long.parseLong(Files.readString(folder.resolve("since")).strip());
    assertThat(since).isEqualTo(applied);
    if (since == 0) {
      ids.clear();
      records.clear();
    }
    for (Path table : list(folder.resolve("changes"))) {
      for (String[] row : rows(Files.readString(table)).toList()) {
        assertThat(ids.getOrDefault(row[0], "")).as(row[0]).isEqualTo(row[1]);
        ids.compute(row[0], (_, _) -> row[2].isEmpty() ? null : row[2]);
      }
    }
    load(folder.resolve("merged.mrc"), records);
  }

  private static void load(Path file, Map<String, String> held) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      for (MarcStreamReader reader = new MarcStreamReader(in); reader.hasNext(); ) {
        Record record = reader.next();
        boolean deleted = record.getLeader().getRecordStatus() == 'd';
        held.compute(record.getControlNumber(), (_, _) -> deleted ? null : record.toString());
      }
    }
  }

  private static Stream<String[]> rows(String table) {
    return table.lines().skip(1).map(line -> line.split(",", -1));
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }

  private String book(int id) {
    return "=LDR  00000nam a2200000 a 4500\n=001  %d\n=245  10$aBook%d\n=852  0\\$bRoom %d\n\n"
        .formatted(id, id + random.nextInt(2), random.nextInt(4) / 3);
  }

  /** Runs a night on new dumps, with a fault just before one of the script's commands. */
  private int night(TestCluster cluster, String before, String fault)
      throws IOException, InterruptedException {
    Files.writeString(temp.resolve("job.yaml"), JOB);
    for (String source : List.of("north", "south")) {
      Files.writeString(
          temp.resolve(source + ".mrk"),
          random
              .ints(0, 12)
              .distinct()
              .limit(10)
              .mapToObj(this::book)
              .collect(Collectors.joining()));
    }
    ProcessBuilder shell = cluster.command();
    Path bin = Files.createDirectories(temp.resolve("bin"));
    Files.setPosixFilePermissions(
        Files.writeString(
            bin.resolve("evenmatch"),
            "#!/bin/sh\n[ \"$1\" != %s ] || %s || exit\nexec '%s' \"$@\"\n"
                .formatted(before, fault, String.join("' '", shell.command()))),
        PosixFilePermissions.fromString("rwx------"));
    shell.environment().merge("PATH", bin.toString(), (rest, first) -> first + ":" + rest);
    shell.environment().putAll(Map.of("EXPORTS", "exports", "KEEP", "1"));
    String script = Path.of("examples/nightly.sh").toAbsolutePath().toString();
    return shell
        .command("bash", script, "d", "job.yaml", "entities.csv", "north.mrk", "south.mrk")
        .directory(temp.toFile())
        .redirectErrorStream(true)
        .redirectOutput(temp.resolve("log").toFile())
        .start()
        .waitFor();
  }
}
