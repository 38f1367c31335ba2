package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.evenmatch.membership.Ids;
import org.evenmatch.metadata.Mark;
import org.evenmatch.node.AdminClient;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters change their addresses only by a restore, which makes a cluster apart from the old. */
final class RestoreIT extends LiveClusterFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedVotersWaitForARestore(boolean newNames) throws IOException {
    namedByAddress = newNames;
    create(1);
    join(3);
    metadata(3).submit(Mark.of("before"));
    stopAll();
    int[] moved = {COPY, COPY + 1, COPY + 2, COPY + 3};
    for (int node : moved) {
      Files.move(data(node - COPY), data(node));
    }
    seeds = List.of(address(COPY), address(COPY + 1));

    start(moved);
    await("their decision", () -> node(COPY).trouble().contains("`evenmatch cluster restore`"));
    assertThatThrownBy(() -> recover(moved)).hasMessageContaining("`evenmatch cluster restore`");
    assertThat(IntStream.of(moved)).allMatch(node -> node(node).replica().isEmpty());
    stopAll();
    String cluster = restore(moved);
    start(moved);

    assertThat(has(COPY + 3, "before")).isTrue();
    assertThat(node(COPY + 3).id()).isEqualTo(cluster);
  }

  @Test
  void aCopysNewMemberTakesNoEmptyNodeOfTheOriginal() throws IOException {
    create(0);
    stopAll();
    copy(data(0), data(COPY));
    restore(COPY);
    seeds = List.of(address(COPY));
    join(COPY, 1);

    seeds = List.of(address(0), address(1));
    start(2);
    await(
        "its decision",
        () -> node(2).joined().isDone() || node(2).trouble().contains("restored from"));
    assertThat(node(2).id()).isEmpty();

    // This silent seed never was the original's.
    seeds = List.of(address(1), address(4));
    start(3);
    assertThat(node(3).joined()).succeedsWithin(TIMEOUT);
  }

  @Test
  void aRestoreAllowsOneMoveOnly() throws IOException {
    create(0);
    stopAll();
    restore(0);
    start(0);
    metadata(0).submit(Mark.of("after"));
    await("its old log to go", () -> logs(data(0).resolve("raft")).size() == 1);
    stopAll();
    Files.move(data(0), data(COPY));

    start(COPY);

    await("its decision", () -> leads(COPY) || node(COPY).trouble().contains("cluster restore"));
    assertThat(node(COPY).replica()).isEmpty();
  }

  @Test
  void aCopyOnOneOfTheOriginalsAddressesStaysApart() throws IOException {
    create(1);
    join(3);
    List<String> original = seeds;
    stopAll();
    for (int node = 0; node < 3; node++) {
      copy(data(node), node == 2 ? folder.resolve("backup") : data(COPY + node));
    }
    start(0, 1, 2, 3);
    admin(0).await(TIMEOUT, report -> report.shortfall(4));
    stop(2);
    metadata(3).submit(Mark.of("work"));

    // The copy also lacks a member, which it keeps calling at the original's address.
    StoredLog.delete(data(2));
    Files.move(folder.resolve("backup"), data(2));
    restore(COPY, COPY + 1, 2);
    seeds = List.of(address(COPY), address(COPY + 1), address(2), address(0));
    start(COPY, COPY + 1, 2);
    await("the copy's voters", () -> voters(2) == 3);
    metadata(2).submit(Mark.of("drill"));
    stop(3);
    seeds = original;
    start(3);

    assertThat(List.of(has(3, "work"), has(3, "drill"), has(2, "work"), has(2, "drill")))
        .containsExactly(true, false, false, true);
    Rpc fromCopy = Objects.requireNonNull(running.get(2)).rpc();
    assertThatThrownBy(
            () -> fromCopy.call(address(3), AdminService.STATUS, new Rpc.Nothing(), TIMEOUT))
        .hasMessageContaining("belongs to cluster " + node(3).id());
  }

  @Test
  void anEmptySeedThatKnowsNoOtherNodeIsInvited() throws IOException {
    create(1);
    seeds = List.of(address(0));
    stopAll();
    start(0, 1, 2);
    admin(0).await(TIMEOUT, report -> report.shortfall(3));
    metadata(0).submit(Mark.of("before"));
    stop(0);
    StoredLog.delete(data(0));

    start(0);

    assertThat(has(0, "before")).isTrue();
  }

  @Test
  void aCopyWithoutARestoreLeavesItsRunningOriginalAlone() throws IOException {
    create(0);
    stopAll();
    copy(data(0), data(COPY));
    start(0);
    metadata(0).submit(Mark.of("work"));

    seeds = List.of(address(COPY));
    start(COPY);

    await("its decision", () -> node(COPY).trouble().contains("cluster restore"));
    assertThat(node(0).peers()).extracting(it -> it.member().address()).containsOnly(address(0));
  }

  @Test
  void aCopysRecoveryTakesNoNodeOfItsOriginal() throws IOException {
    create(1);
    String original = node(0).id();
    stopAll();
    copy(data(0), data(COPY));
    start(1);
    restore(COPY);
    seeds = List.of(address(COPY));
    start(COPY);

    recover(COPY);
    metadata(COPY).submit(Mark.of("drill"));

    assertThat(node(1).id()).isEqualTo(original);
    seeds = List.of(address(0), address(1), address(2));
    start(0, 2);
    assertThat(has(1, "drill")).isFalse();
  }

  @Test
  void commandsTellALearnedNodeOfTheOriginalFromOneOfACopy() throws IOException {
    create(1);
    String cluster = node(0).id();
    stopAll();
    copy(data(0), data(COPY));
    restore(COPY);
    start(1, COPY);

    AdminClient admin =
        new AdminClient(keys, cluster, List.of(address(0)), List.of(address(1), address(COPY)));

    assertThat(admin.report().answers()).containsOnlyKeys(address(1));
  }

  @Test
  void voterUnderANewNameIsNoWitnessOfTheOtherMembers() throws IOException {
    namedByAddress = true;
    create(1);
    join(3, 4);
    metadata(3).submit(Mark.of("before"));
    stopAll();
    Files.move(data(2), data(COPY));
    restore(0, 1, COPY, 3, 4);

    start(0, 1, COPY);
    await(
        "their decision",
        () -> IntStream.of(0, 1, COPY).anyMatch(n -> leads(n) || trouble(n, "may have gone on")));

    assertThat(IntStream.of(0, 1, COPY).filter(n -> trouble(n, "2 silent members"))).isNotEmpty();
    start(3);
    assertThat(has(3, "before")).isTrue();
  }

  @Test
  void oneVoterOfFiveMayMoveWithoutARestore() throws IOException {
    create(2);
    metadata(0).submit(Mark.of("before"));
    stopAll();
    // Of equal logs, the first name's is the best.
    Files.move(data(0), data(COPY));

    start(COPY, 1, 2, 3, 4);

    assertThat(has(COPY, "before")).isTrue();
    await("its vote", () -> voters(COPY) == 5);
  }

  @Test
  void recoveryOfARestoredClusterFindsTheLogsBehindAnEmptyNode() throws IOException {
    create(1);
    metadata(0).submit(Mark.of("before"));
    stopAll();
    Files.move(data(2), data(COPY + 2));
    restore(COPY + 2);
    seeds = List.of(address(COPY), address(COPY + 1), address(COPY + 2));
    start(COPY, COPY + 2);

    recover(COPY, COPY + 2);

    assertThat(has(COPY, "before")).isTrue();
  }

  private boolean trouble(int node, String words) {
    return node(node).trouble().contains(words);
  }

  private String restore(int... nodes) throws IOException {
    String cluster = Ids.next();
    RestoredFolders.restore(IntStream.of(nodes).mapToObj(this::data).toList(), cluster, () -> {});
    return cluster;
  }
}
