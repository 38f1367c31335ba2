package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Mark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old logs and copies of a cluster meet the cluster that has gone on without them. */
final class HistoryIT extends LiveClusterFixture {
  @Test
  void oldVotersYieldToARecoveryAndKeepTheirLogs() {
    create(2);
    start(5);
    int survivor = IntStream.range(0, 5).filter(this::leads).findAny().orElseThrow();
    int[] lost = IntStream.range(0, 5).filter(node -> node != survivor).toArray();
    await("the spare node", () -> node(survivor).peers().stream().filter(p -> p.up()).count() == 6);

    stop(lost);
    assertThat(admin(survivor).recover(false).needed()).as("a leader without voters").isTrue();
    await("two voters", () -> voters(5) == 2);
    metadata(5).submit(Mark.of("recovered"));
    stop(survivor, 5);

    start(lost);
    await("the old voters' leader", () -> IntStream.of(lost).anyMatch(this::leads));
    start(survivor, 5);

    await("five voters", () -> voters(5) == 5);
    assertThat(has(5, "recovered")).isTrue();
    assertThat(has(lost[0], "recovered")).isTrue();
    await(
        "the old logs to be set aside",
        () -> IntStream.of(lost).allMatch(n -> Files.exists(data(n).resolve("raft/superseded"))));
  }

  @Test
  void recoveryFindsVotersThatNoOldLogNames() {
    create(1);
    stop(0);
    start(3, 4, 5);
    await(
        "a vote to move",
        () ->
            node(3).peers().stream()
                .anyMatch(p -> p.voter() && p.member().name().compareTo("n3") >= 0));
    drain(1, 2);
    await("the votes to move", () -> IntStream.of(1, 2).allMatch(n -> node(n).replica().isEmpty()));
    metadata(3).submit(Mark.of("late"));
    stopAll();

    start(0, 3, 4);
    await("the voters to give up", () -> node(3).trouble().contains("2 of 3 voters"));
    admin(0).recover(false);

    assertThat(has(0, "late")).isTrue();
  }

  @Test
  void formerVoterWithARolledBackDiskTakesNobodyWithItAndStops() throws IOException {
    startFormerVoterAlone(false);
    await("the old log's leader", () -> leads(0));
    start(1);

    assertThat(has(1, "late")).isTrue();
    await("the old log's leader to stop", () -> node(0).trouble().contains("old disks"));
    assertThat(node(0).replica()).isEmpty();
  }

  @Test
  void formerVoterAloneWaitsForTheMembersThatItsLogNames() throws IOException {
    startFormerVoterAlone(true);
    await("its decision", () -> leads(0) || node(0).trouble().contains("may have gone on"));
    assertThat(node(0).replica()).isEmpty();
    start(1);

    assertThat(has(1, "late")).isTrue();
  }

  @Test
  @KnownIssue("old voters that miss no more members than the cluster can lose serve an old state")
  void formerVoterThatKnowsNoOtherMemberGivesNoOldAnswer() throws IOException {
    startFormerVoterAlone(false);

    assertThat(has(0, "late")).isTrue();
  }

  @Test
  void voterWithoutItsMembersStartsWithOneOfThemOrByRecovery() {
    create(0);
    start(1, 2);
    await("all nodes", () -> node(0).peers().size() == 3);
    Threads.get(node(1).joined());
    stopAll();
    start(0, 1);
    metadata(0).submit(Mark.of("kept"));
    stopAll();

    start(0);
    assertThat(admin(0).recover(false).safe()).isFalse();
    assertThat(has(0, "kept")).isTrue();
  }

  @Test
  void voterFindsItsMembersOnNewAddresses() throws IOException {
    create(0);
    joinSecondNode();
    metadata(1).submit(Mark.of("kept"));
    stopAll();
    Files.move(data(1), data(COPY + 1));

    start(0, COPY + 1);

    assertThat(has(COPY + 1, "kept")).isTrue();
  }

  @Test
  void votersStartWithoutTheBestLogIfItsDiskFails() throws IOException {
    create(2);
    metadata(0).submit(Mark.of("kept"));
    stopAll();

    // Of equal logs, the first name's is the best.
    start(0);
    await("its log to be read", () -> node(0).trouble().contains("1 of 5 voters"));
    Files.move(data(0), folder.resolve("unmounted"));
    start(1, 2, 3, 4);

    assertThat(has(1, "kept")).isTrue();
  }

  @Test
  void drainedLoneLeaderHandsOver() throws IOException {
    create(0);
    joinSecondNode();
    drain(0);

    await("the vote to move", () -> leads(1) && voters(1) == 1);

    // The entry that ended the old leader's vote is of a later term than that which gave the new.
    RaftLog log = node(1).replica().orElseThrow().division().getRaftLog();
    Map<Integer, Long> firstTermByVoters = new HashMap<>();
    for (long index = log.getStartIndex(); index <= log.getLastCommittedIndex(); index++) {
      LogEntryProto entry = log.get(index);
      if (entry != null && entry.hasConfigurationEntry()) {
        Voters voters = RatisSettings.voters(entry.getConfigurationEntry());
        if (voters.current().stream().anyMatch(voter -> voter.name().equals("n1"))) {
          firstTermByVoters.putIfAbsent(voters.current().size(), entry.getTerm());
        }
      }
    }
    assertThat(firstTermByVoters).containsOnlyKeys(1, 2);
    assertThat(firstTermByVoters.get(1)).isGreaterThan(firstTermByVoters.get(2));
  }

  @Test
  void supersededLogGivesARecoveryASecondTry() throws IOException {
    create(1);
    stop(0);
    metadata(1).submit(Mark.of("late"));
    stopAll();
    start(0);
    admin(0).recover(false);
    assertThat(has(0, "late")).isFalse();
    start(1);
    Path kept = data(1).resolve("raft/superseded");
    await("the log to be set aside", () -> Files.exists(kept) && !logs(kept).isEmpty());
    stopAll();

    for (int node : List.of(0, 1)) {
      for (Path log : logs(data(node).resolve("raft"))) {
        StoredLog.delete(log);
      }
    }
    for (Path log : logs(kept)) {
      Files.move(log, kept.resolveSibling(log.getFileName()));
    }
    start(0, 1);
    admin(0, 1).recover(false);

    assertThat(has(0, "late")).isTrue();
  }

  private static List<Path> logs(Path parent) {
    return Stream.of(Objects.requireNonNull(parent.toFile().list()))
        .filter(name -> LogName.parse(name).isPresent())
        .map(parent::resolve)
        .toList();
  }

  /** Its log is from before the other node joined, unless it {@code knowsOther}. */
  private void startFormerVoterAlone(boolean knowsOther) throws IOException {
    seeds = List.of(address(0), address(1));
    start(0);
    admin(0).create(List.of(address(0)), 0, TIMEOUT);
    metadata(0).submit(Mark.of("early"));
    if (knowsOther) {
      joinSecondNode();
    }
    // A running node replaces files while they are being copied, but not those of its log.
    Path raft = data(0).resolve("raft");
    Path log = raft.resolve(node(0).replica().orElseThrow().name().folder());
    copy(log, folder.resolve("log"));
    if (!knowsOther) {
      joinSecondNode();
    }
    drain(0);
    await("the vote to move", () -> leads(1) && node(0).replica().isEmpty());
    metadata(1).submit(Mark.of("late"));
    stopAll();
    Files.deleteIfExists(data(0).resolve("ancestry"));
    StoredLog.delete(raft);
    Files.createDirectory(raft);
    Files.move(folder.resolve("log"), log);

    start(0);
  }

  private void joinSecondNode() {
    start(1);
    await("both nodes", () -> node(0).peers().size() == 2);
  }

  @Test
  void restoredCopyLeavesTheOriginalAlone() throws IOException {
    create(0);
    start(1);
    Threads.get(node(1).joined());
    stopAll();
    copy(data(0), data(COPY));

    // The copy will run where one of the original's seeds once did.
    seeds = List.of(address(0), address(COPY));
    start(1);
    seeds = List.of(address(COPY));
    start(COPY);
    metadata(COPY).submit(Mark.of("drill"));
    await(
        "the copy's call",
        () -> node(1).trouble().contains("copy") || node(1).leader().isPresent());
    seeds = List.of(address(0));
    start(0);
    metadata(1).submit(Mark.of("work"));

    assertThat(List.of(has(0, "work"), has(0, "drill"), has(1, "drill"), has(COPY, "work")))
        .containsExactly(true, false, false, false);
  }

  /** Leaves only a copy of the voter running, which has moved and has a mark of its own. */
  private void startADrill() throws IOException {
    create(0);
    joinSecondNode();
    Threads.get(node(1).joined());
    stopAll();
    copy(data(0), data(COPY));
    seeds = List.of(address(COPY));
    start(COPY);
    metadata(COPY).submit(Mark.of("drill"));
  }

  @Test
  void memberOfACopyDoesNotCarryItIntoItsOriginal() throws IOException {
    startADrill();
    start(2);
    Threads.get(node(2).joined());
    stop(2);
    seeds = List.of(address(1), address(COPY));
    start(2);
    Threads.get(node(2).joined());
    stop(COPY);

    start(1);
    await("the new node's call", () -> node(1).trouble().contains("copy") || strayed(1));

    assertThat(strayed(1)).isFalse();
  }

  @Test
  void newNodeDoesNotJoinACopyOnAStaleSeed() throws IOException {
    startADrill();
    seeds = List.of(address(1), address(COPY));
    start(2);
    await("the copy's answer", () -> node(2).trouble().contains("copy") || strayed(2));
    assertThat(strayed(2)).isFalse();

    start(1, 0);

    assertThat(List.of(has(2, "drill"), strayed(1), strayed(2))).containsOnly(false);
  }

  @Test
  void recoveryFetchesVotersThatHaveFollowedACopy() {
    create(1);
    stop(0);
    metadata(1).submit(Mark.of("late"));
    stopAll();
    followACopy(1);
    followACopy(2);

    start(0, 1, 2);
    admin(0).recover(false);

    assertThat(List.of(has(0, "late"), has(1, "late"), has(2, "late"))).containsOnly(true);
  }

  /** With a third node, the voter has a witness and starts by itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryFetchesWorkersThatHaveFollowedACopy(boolean led) throws IOException {
    create(0);
    int[] workers = led ? new int[] {1, 2} : new int[] {1};
    start(workers);
    IntStream.of(workers).forEach(worker -> Threads.get(node(worker).joined()));
    metadata(0).submit(Mark.of("work"));
    stopAll();
    long move = followACopy(1);
    byte[] copysState = Wire.compress(ClusterState.empty());
    byte[] checkpoint = Wire.encode(new Checkpoints.Checkpoint(move, 1, copysState));
    Files.write(data(1).resolve("checkpoint"), new RaftSnapshot(Voters.NONE, checkpoint).toFile());

    start(workers);
    start(0);
    if (led) {
      await("the worker's call", () -> node(1).trouble().contains("copy"));
      metadata(0).submit(Mark.of("more"));
    }
    AdminService.Recovery recovery = admin(1, 0).recover(false);

    assertThat(recovery.findings()).contains("a copy was followed by n1");
    assertThat(List.of(has(1, "work"), has(1, "more"))).containsExactly(true, led);
  }

  @Test
  void recoveryUnderALeaderCutsOffNoWorkerWithOtherSeeds() {
    create(0);
    start(1, 2);
    IntStream.of(1, 2).forEach(worker -> Threads.get(node(worker).joined()));
    stopAll();
    followACopy(1);
    start(0, 1);
    seeds = List.of(address(0), address(2), address(3));
    start(2);
    Threads.get(node(2).joined());
    await("the worker's call", () -> node(1).trouble().contains("copy"));
    await(
        "the leader's word that the other is up",
        () ->
            admin(0).report().members().stream()
                .anyMatch(peer -> peer.up() && peer.member().name().equals("n2")));

    assertThatThrownBy(() -> admin(1, 0).recover(false))
        .hasMessageContaining("n2 could not follow");
    assertThat(has(2, "none")).isFalse();
  }

  @Test
  void recoveryNamesAStrayWorkerThatStillHasTheCopysSeeds() {
    create(0);
    start(1, 2);
    IntStream.of(1, 2).forEach(worker -> Threads.get(node(worker).joined()));
    stopAll();
    followACopy(1);
    start(0, 2);
    seeds = List.of(address(COPY));
    start(1);
    metadata(0).submit(Mark.of("work"));

    assertThat(admin(1, 0).recover(true).findings()).contains("a copy was followed by n1");
  }

  @Test
  void recoveryOfAMovedClusterFindsTheLogsBehindAnEmptyNode() throws IOException {
    create(1);
    metadata(0).submit(Mark.of("before"));
    stopAll();
    for (int node = 0; node < 3; node++) {
      Files.move(data(node), data(COPY + node));
    }
    seeds = List.of(address(COPY), address(COPY + 1), address(COPY + 2));
    start(COPY, COPY + 1, COPY + 2);
    assertThat(has(COPY + 2, "before")).isTrue();
    stopAll();
    Files.move(data(COPY), folder.resolve("lost"));
    start(COPY, COPY + 2);

    admin(COPY, COPY + 2).recover(false);

    assertThat(has(COPY + 2, "before")).isTrue();
  }

  @Test
  void recoveryDoesNotPutACopysLogInPlaceOfTheOriginals() throws IOException {
    create(1);
    stopAll();
    copy(data(0), data(COPY));
    List<String> own = seeds;
    seeds = List.of(address(COPY));
    start(COPY);
    admin(COPY).recover(false);
    metadata(COPY).submit(Mark.of("drill"));
    stopAll();
    // As if the copy had made this node a voter.
    StoredLog.delete(data(0));
    Files.move(data(COPY), data(0));

    seeds = own;
    start(0, 1, 2);
    for (int asked : List.of(0, 1)) {
      assertThatThrownBy(() -> admin(asked).recover(true))
          .hasMessageContaining("n0 has followed a move or a restored copy");
    }
  }

  /** Returns the copy's generation. */
  private long followACopy(int node) {
    try (DataFolder data = DataFolder.open(data(node))) {
      Ancestry own = data.ancestry().get();
      long move = own.last().generation() + 1;
      data.ancestry().follow(own.child(own.last(), move, false, true), true);
      return move;
    }
  }

  private boolean strayed(int node) {
    return Objects.requireNonNull(running.get(node)).data().ancestry().get().moved() > 0;
  }

  @Test
  void copyWithNewNamesStartsApartFromItsRunningOriginal() throws IOException {
    namedByAddress = true;
    create(0);
    metadata(0).submit(Mark.of("before"));
    stopAll();
    copy(data(0), data(COPY));
    start(0);
    metadata(0).submit(Mark.of("work"));

    seeds = List.of(address(COPY));
    start(COPY);
    metadata(COPY).submit(Mark.of("drill"));

    assertThat(List.of(has(COPY, "before"), has(COPY, "work"), has(0, "work"), has(0, "drill")))
        .containsExactly(true, false, true, false);
  }

  @Test
  void clusterMovesToNewAddressesAndSeeds() throws IOException {
    create(0);
    start(1);
    metadata(1).submit(Mark.of("before"));
    Threads.get(node(1).joined());
    stopAll();
    Files.move(data(0), data(COPY));

    // The only seed does not vote, and has stayed where it was.
    seeds = List.of(address(1));
    start(1, COPY);

    assertThat(has(1, "before")).isTrue();
  }
}
