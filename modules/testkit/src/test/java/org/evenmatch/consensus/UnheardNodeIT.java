package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.AdminService.Mode;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.NodeGate;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Mark;
import org.evenmatch.node.AdminRecovery;
import org.evenmatch.rpc.Gate;
import org.junit.jupiter.api.Test;

/** No restart takes a node that has not said what it holds for one that holds nothing. */
final class UnheardNodeIT extends LiveClusterFixture {
  @Test
  void fourVotersWithTwoOldDisksWaitForTheFifth() throws IOException {
    create(2);
    metadata(0).submit(Mark.of("early"));
    stop(3, 4);
    Map<Integer, Path> logs = new HashMap<>();
    for (int node : List.of(1, 2)) {
      Path raft = data(node).resolve("raft");
      logs.put(node, raft.resolve(node(node).replica().orElseThrow().name().folder()));
      copyLiveLog(logs.get(node), folder.resolve("log" + node));
    }
    metadata(0).submit(Mark.of("late"));
    stopAll();
    for (int node : logs.keySet()) {
      Files.delete(data(node).resolve("ancestry"));
      StoredLog.delete(logs.get(node));
      Files.move(folder.resolve("log" + node), logs.get(node));
    }

    start(1, 2, 3, 4);

    await(
        "their decision",
        () -> IntStream.of(1, 2, 3, 4).anyMatch(n -> leads(n) || trouble(n, "4 of 5 voters")));
    assertThat(IntStream.of(1, 2, 3, 4)).allMatch(node -> node(node).replica().isEmpty());
    start(0);
    assertThat(has(1, "late")).isTrue();
  }

  @Test
  void fourVotersThatKeptRunningNeedNoOperator() {
    create(2);
    metadata(0).submit(Mark.of("kept"));
    stop(4);
    await("a leader", () -> IntStream.range(0, 4).anyMatch(this::leads));

    // As in a restart that is cut off. The leader goes first, or it would recruit the others anew.
    Running first = Objects.requireNonNull(running.get(0));
    RaftNodeManager.Seal seal =
        new RaftNodeManager.Seal(first.data().hello(), System.currentTimeMillis() + 1000);
    Map<Boolean, List<Integer>> leading =
        Stream.of(0, 1, 2, 3).collect(Collectors.partitioningBy(this::leads));
    for (List<Integer> nodes : List.of(leading.get(true), leading.get(false))) {
      assertThat(
              Threads.askAll(
                  nodes, n -> first.rpc().call(address(n), RaftNodeManager.SEAL, seal, TIMEOUT)))
          .hasSameSizeAs(nodes);
    }

    await("a new leader", () -> IntStream.range(0, 4).anyMatch(this::leads));
    assertThat(has(0, "kept")).isTrue();
  }

  @Test
  void aForcedRecoveryNamesARunningNodeThatGivesNoReport() throws IOException {
    create(1);
    String old = node(0).id();
    stop(0);
    metadata(1).submit(Mark.of("late"));
    stopAll();
    start(1);
    Running best = Objects.requireNonNull(running.get(1));
    Gate gate = new NodeGate(best.data(), address(1));
    best.rpc().guard(new Unreadable(gate));
    start(0);

    assertThatThrownBy(() -> admin(0).recover(Mode.FORCED))
        .hasMessageContainingAll("n1 is up", "none was made");
    assertThat(node(0).id()).isEqualTo(old);

    best.rpc().guard(gate);
    recover(0);
    assertThat(has(0, "late")).isTrue();
  }

  private record Unreadable(Gate gate) implements Gate {
    @Override
    public String identity() {
      return gate.identity();
    }

    @Override
    public void admit(String caller, String operation) {
      if (operation.equals("seat.search")) {
        throw Failure.notNow("its log cannot be read");
      }
      gate.admit(caller, operation);
    }
  }

  @Test
  void aWorkerThatShowsItselfJustAfterARecoveryIsCheckedToo() throws IOException {
    create(1);
    String old = node(0).id();
    join(3);
    stopAll();
    try (DataFolder worker = DataFolder.open(data(3))) {
      Ancestry known = worker.ancestry().get();
      Ancestry.Position later = new Ancestry.Position(known.last().generation(), 1000);
      worker.ancestry().follow(known.reaching(later));
    }
    start(0);
    List<String> notes = new ArrayList<>();

    new AdminRecovery(admin(0, 3), WAIT_FOR_CALLERS, notes::add)
        .run(
            Mode.FORCED,
            false,
            (_, _) -> {
              start(3);
              await("its advice", () -> trouble(3, "missed a recovery; run"));
            });

    assertThat(notes).anyMatch(note -> note.contains("n3 missed a recovery, but went on"));
    assertThat(node(3).id()).isEqualTo(old);
  }

  private boolean trouble(int node, String words) {
    return node(node).trouble().contains(words);
  }
}
