package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.metadata.Mark;
import org.evenmatch.metadata.Metadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Five real voters under faults. After each test all come back, and no confirmed mark is lost. */
final class VoterFailureIT {
  private static final String[] ALL = {"node1", "node2", "node3", "node4", "node5"};
  private static final List<String> CONFIRMED = new ArrayList<>();

  @TempDir private static Path scratch;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(scratch, 5);
    mark();
  }

  @AfterEach
  void everythingHeals() {
    cluster.cluster("start").ok();
    assertThat(cluster.admin().report().answers().values())
        .hasSize(5)
        .allMatch(node -> node.voting() && node.tolerate() == 2);
    mark();
    assertNothingLost();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void threeCarryOnWhenTheLeaderAndAnotherAreWiped() {
    List<String> nodes = leaderFirst();
    cluster.wipe(nodes.get(0), nodes.get(1));

    mark();
    assertNothingLost();
    assertThat(cluster.nodes("up")).containsExactlyInAnyOrderElementsOf(nodes.subList(2, 5));
  }

  @Test
  void deposedLeaderNeverAnswers() {
    List<String> nodes = leaderFirst();
    Metadata old = cluster.metadataAt(nodes.getFirst());
    assertThat(old.query(new Mark.Find(CONFIRMED.getFirst()))).isTrue();

    // For all that it knows, the others have elected a leader and gone on.
    nodes.subList(1, 5).forEach(cluster::pause);
    try {
      assertNotNow(() -> old.query(new Mark.Find(CONFIRMED.getFirst())));
    } finally {
      nodes.subList(1, 5).forEach(cluster::resume);
    }
  }

  @Test
  void pausedLeaderIsReplacedAndRejoins() {
    String leader = leaderFirst().getFirst();
    cluster.pause(leader);
    try {
      mark();
    } finally {
      cluster.resume(leader);
    }
  }

  @Test
  void rolledBackVoterCannotOutvoteAnEntryOfABareMajority() {
    List<String> nodes = leaderFirst();
    Runnable rollBack = cluster.backUp(nodes.get(2));
    cluster.kill(nodes.get(3), nodes.get(4));
    mark();
    cluster.kill(nodes.get(0), nodes.get(1));
    rollBack.run();

    cluster.startOnly(nodes.subList(2, 5));
    awaitBlocked(3);
    assertThat(cluster.cluster("recover", "--no-old-disks").exit()).isEqualTo(2);
    TestCluster.Result dryRun = cluster.cluster("recover", "--dry-run");
    assertThat(dryRun.err()).contains("3 of 5 voters", "lost for good", nodes.get(0), nodes.get(1));
    assertThat(cluster.status().get("under_replicated").asInt()).isEqualTo(-1);
    assertThat(cluster.nodes("leader")).isEmpty();

    cluster.startOnly(nodes.subList(1, 2));
    awaitBlocked(4);
    assertThat(cluster.cluster("recover").err()).contains("none was made", "--no-old-disks");
    // The operator's word may be wrong about one disk.
    String id = cluster.admin().report().cluster();
    cluster.cluster("recover", "--no-old-disks").ok();
    assertThat(cluster.admin().report().cluster()).isEqualTo(id);
    cluster.awaitLeader();
    assertNothingLost();
  }

  @Test
  void voterThatRestartsWhileTwoAreDownWaits() {
    List<String> nodes = leaderFirst();
    cluster.kill(nodes.get(3), nodes.get(4));
    mark();
    cluster.kill(nodes.get(2));
    cluster.startOnly(nodes.subList(2, 3));
    awaitBlocked(3);
  }

  @Test
  void voterRolledBackUnderALiveLeaderCatchesUp() {
    List<String> nodes = leaderFirst();
    Runnable rollBack = cluster.backUp(nodes.get(1));
    mark();
    rollBack.run();
    cluster.cluster("start").ok();

    // It is now needed for a majority.
    cluster.kill(nodes.get(0), nodes.get(2));
    mark();
    assertNothingLost();
  }

  @Test
  void coldStartSurvivesAWipedAndADamagedVoter() throws IOException {
    mark();
    cluster.kill(ALL);
    cluster.wipe("node1");
    try (Stream<Path> files = Files.walk(cluster.node("node2").dir().resolve("raft"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 40) {
          bytes[40] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
  }

  @Test
  void majorityOfEmptyVotersWaitsForRecover() {
    mark();
    cluster.kill(ALL);
    cluster.wipe("node1", "node2", "node3");

    TestCluster.Result start = cluster.cluster("start");
    assertThat(start.exit()).isEqualTo(3);
    assertThat(start.err()).contains("2 of 5 voters", "cluster recover");

    for (TestCluster.Result refused :
        List.of(cluster.cluster("recover"), cluster.cluster("recover", "--discard"))) {
      assertThat(refused.exit()).isEqualTo(2);
      assertThat(refused.err()).contains("2 of 5 voters", "lost for good", "--force");
    }
    assertThat(cluster.nodes("leader")).isEmpty();

    TestCluster.Result recover = cluster.cluster("recover", "--force");
    recover.ok();
    assertThat(recover.err()).contains("lost for good");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void fullDisksConfirmNothingAndDamageNothing() {
    List<String> nodes = leaderFirst();
    try {
      nodes.subList(0, 2).forEach(name -> cluster.failWrites(name, true));
      mark();
      String leader = cluster.awaitLeader();
      nodes.subList(2, 5).forEach(name -> cluster.failWrites(name, true));
      assertNotNow(() -> cluster.metadataAt(leader).submit(Mark.of("unconfirmed")));
    } finally {
      nodes.forEach(name -> cluster.failWrites(name, false));
    }
  }

  @Test
  void largeCommandsPassAndRefusalsKeepTheirKind() {
    Metadata metadata = cluster.admin().metadata();
    assertThat(metadata.submit(new Mark("large", new byte[15 << 20]))).isTrue();
    CONFIRMED.add("large");
    // A long command is compressed, so this one must not shrink.
    byte[] huge = new byte[17 << 20];
    new Random(1).nextBytes(huge);
    assertThatThrownBy(() -> metadata.submit(new Mark("huge", huge)))
        .hasMessageContaining("over the limit");
    assertNotNow(() -> metadata.submit(Mark.of("")));
    assertThat(metadata.query(new Mark.Find("huge"))).isFalse();
  }

  private static void mark() {
    String name = "mark" + CONFIRMED.size();
    cluster.admin().metadata().submit(Mark.of(name));
    CONFIRMED.add(name);
  }

  private static void assertNothingLost() {
    Metadata metadata = cluster.admin().metadata();
    assertThat(CONFIRMED).allMatch(name -> metadata.query(new Mark.Find(name)));
  }

  private static void assertNotNow(Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.NOT_NOW));
  }

  private static void awaitBlocked(int voters) {
    cluster
        .admin()
        .await(
            Duration.ofMinutes(1),
            report ->
                report.answers().size() == voters
                        && report.answers().values().stream().allMatch(NodeStatus::blocked)
                    ? ""
                    : report.toString());
  }

  private static List<String> leaderFirst() {
    String leader = cluster.awaitLeader();
    return Stream.of(ALL).sorted(Comparator.comparing(name -> !name.equals(leader))).toList();
  }
}
