package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.LogSummary.Health;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Reads the log that a real node wrote while it loaded, matched and dropped records. */
final class ReplayIT {
  @TempDir private static Path scratch;
  private static Path raft;
  private static LogName name;

  @BeforeAll
  static void writeLog() throws IOException {
    Files.writeString(
        scratch.resolve("a.csv"),
        IntStream.range(0, 3000)
            .mapToObj(i -> i + ",key" + (i < 1500 ? 0 : i / 3) + "\n")
            .collect(Collectors.joining("", "id,key\n", "")));
    Files.writeString(scratch.resolve("gone.txt"), "7\n");
    Files.writeString(
        scratch.resolve("job.yaml"),
        "{dataset: d, blocking: [[key]], compare: [{field: key, levels: [{exact: true, weight: 1}]}]}");
    try (TestCluster cluster = TestCluster.start(scratch, 1)) {
      cluster.run("load", "d", "a.csv").ok();
      cluster.run("delete", "d", "gone.txt").ok();
      cluster.run("entities", cluster.run("run", "job.yaml").ok().strip()).ok();
      cluster.run("load", "d", "a.csv").ok();
      raft = cluster.node("node1").dir().resolve("raft");
    }
    name =
        Stream.of(raft.toFile().list())
            .flatMap(f -> LogName.parse(f).stream())
            .findAny()
            .orElseThrow();
  }

  @Test
  void snapshotAtAnyEntryLeadsToTheSameAnswersAndState() throws IOException {
    List<byte[]> entries = new ArrayList<>();
    LogSegmentPath segment = LogSegmentPath.matchLogSegment(file(raft, "log_inprogress"));
    LogSegment.readSegmentFile(
        segment.getPath().toFile(),
        segment.getStartEnd(),
        RatisSettings.ENTRY_LIMIT,
        CorruptionPolicy.EXCEPTION,
        null,
        entry -> {
          if (entry.hasStateMachineLogEntry()) {
            entries.add(entry.getStateMachineLogEntry().getLogData().toByteArray());
          }
        });
    assertThat(entries).hasSizeGreaterThan(20);
    byte[] first = RaftSnapshot.read(file(raft, "snapshot.1_1")).state().join();
    LockedState steady = new LockedState();
    steady.restore(first);
    List<LockedState> restored = new ArrayList<>();

    for (byte[] entry : entries) {
      restored.add(new LockedState());
      restored.getLast().restore(steady.encode());
      List<CommandOutcome> outcomes = steady.apply(entry, true);
      assertThat(outcomes).noneMatch(outcome -> outcome.refusal() == Failure.Kind.INTERNAL);
      for (LockedState copy : restored) {
        assertThat(Wire.encode(copy.apply(entry, true))).isEqualTo(Wire.encode(outcomes));
      }
    }

    restored.add(new LockedState());
    assertThat(StoredLog.read(raft, name, restored.getLast()).health()).isEqualTo(Health.WHOLE);
    assertThat(restored).allSatisfy(copy -> assertThat(tree(copy)).isEqualTo(tree(steady)));
  }

  @Test
  void flippedBitIsNeverTakenForAWholeLog() throws IOException {
    for (Path file : List.of(file(raft, "snapshot.1_1"), file(raft, "log_inprogress"))) {
      byte[] good = Files.readAllBytes(file);
      LockedState whole = new LockedState();
      LogSummary expected = StoredLog.read(raft, name, whole);
      try {
        Random random = new Random(16);
        for (int trial = 0; trial < 100; trial++) {
          byte[] bad = good.clone();
          int at = random.nextInt(Math.min(bad.length, 5000));
          bad[at] ^= (byte) (1 << random.nextInt(8));
          Files.write(file, bad);

          LockedState state = new LockedState();
          LogSummary found = StoredLog.read(raft, name, state);
          if (found.health() == Health.WHOLE) {
            assertThat(found).as("byte %d of %s", at, file).isEqualTo(expected);
            assertThat(tree(state)).isEqualTo(tree(whole));
          }
        }
      } finally {
        Files.write(file, good);
      }
    }
  }

  private static JsonNode tree(LockedState state) {
    return Wire.decode(state.encode(), JsonNode.class);
  }

  private static Path file(Path folder, String prefix) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files
          .filter(f -> f.toFile().getName().startsWith(prefix))
          .sorted()
          .findFirst()
          .orElseThrow();
    }
  }
}
