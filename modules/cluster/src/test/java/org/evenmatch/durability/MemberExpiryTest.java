package org.evenmatch.durability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.durability.MemberExpiry.DISMISSED_FOR;
import static org.evenmatch.durability.MemberExpiry.IN_A_BUSY_GRID;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.legacy.RemoveMember;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MemberExpiryTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  @AutoClose private final FakeCluster cluster = new FakeCluster(0);
  private final Cluster leader = cluster.add("leader");
  private final Map<String, Long> diedAt = new HashMap<>();
  private final MemberExpiry expiry;
  private long now;

  MemberExpiryTest() {
    CompletableFuture<Leadership> term = new CompletableFuture<>();
    leader.whileLeading("test", term::complete);
    expiry =
        new MemberExpiry(
            term.join(),
            leader::peers,
            (id, time) -> now - diedAt.getOrDefault(id, now) >= time.toNanos(),
            _ -> {});
  }

  @Test
  void onlyComputeNodesThatAreDownAndSilentAreForgotten() {
    List.of("dead", "late", "unreachable").forEach(this::join);
    kill("dead");
    cluster.setUp("unreachable", false);
    assertThat(membersAfter(Duration.ofSeconds(9))).contains("dead");
    kill("late");

    assertThat(membersAfter(Duration.ofSeconds(1)))
        .containsExactly("late", "leader", "unreachable");
  }

  @Test
  void aRemovedComputeNodeHasTimeToHearOfIt() {
    join("removed");
    cluster.submit(new RemoveMember("removed"));
    expiry.step(0);
    expiry.step(DISMISSED_FOR.toNanos() - 1);
    assertThat(dismissed()).containsExactly("removed");

    expiry.step(DISMISSED_FOR.toNanos());
    assertThat(dismissed()).isEmpty();
  }

  @Test
  void aBusyGridKeepsItsDeadAndThenDropsThemTogether() {
    startJobInAGrid();
    kill("c0");
    assertThat(membersAfter(IN_A_BUSY_GRID.minus(MINUTE))).contains("c0");
    kill("c1");

    assertThat(membersAfter(MINUTE)).doesNotContain("c0", "c1");
  }

  @Test
  void theFewThatOutliveAGridDoNotWait() {
    startJobInAGrid();
    IntStream.range(0, 300).forEach(i -> kill("c" + i));

    assertThat(membersAfter(MINUTE)).containsExactly("leader");
  }

  private void startJobInAGrid() {
    IntStream.range(0, 300).forEach(i -> join("c" + i));
    Upload upload = new Upload("upload-1", "d", "load", "a");
    Batch empty = new Batch(null, false, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    cluster.submit(new BeginUpload(upload, null, false));
    cluster.submit(new CommitBatch(upload, empty, 0, 0, null));
    cluster.submit(new StartRun("key", "job", "d", false, new byte[0], 0));
  }

  private void join(String id) {
    cluster.add(new Member(id, id, id, "", 1, 1, Member.Role.COMPUTE), null);
  }

  private void kill(String id) {
    cluster.setUp(id, false);
    diedAt.put(id, now);
  }

  private List<String> membersAfter(Duration time) {
    now += time.toNanos();
    expiry.step(now);
    return leader.peers().stream().map(peer -> peer.member().id()).toList();
  }

  private List<String> dismissed() {
    return cluster.read(state -> state.members().dismissed());
  }
}
