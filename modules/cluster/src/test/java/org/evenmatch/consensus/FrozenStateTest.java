package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.dataset.Batch;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.run.RefuseStart;
import org.evenmatch.metadata.run.StartCompaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FrozenStateTest {
  private final LockedState state = new LockedState();

  @Test
  void laterChangesAreNoPartOfIt() {
    state.restore(Wire.encode(ClusterState.tolerating(2)));
    LargeState large = state.read(empty -> new LargeState(empty, 8, 600));
    // Its field names are numbered after those of the batches that come before it.
    Batch batch = new Batch("s", false, List.of(), List.of(), null, 0, Map.of("new", 1L), 0, 0, 0);
    StagedBatch staged =
        new StagedBatch(new Upload("u", "d", "k", "n"), batch, false, 100, 0, 0, List.of());
    state.read(
        now -> {
          now.datasets().stage(staged);
          return true;
        });
    byte[] before = state.read(Wire::encode);

    FrozenState frozen = state.freeze();
    state.read(
        now -> {
          now.files().locations().forgetHolder(large.peers.getFirst().member().id());
          now.files().release(LargeState.PIN);
          now.datasets().unpin(LargeState.PIN);
          new RefuseStart("late", 0, "no", Failure.Kind.BAD_INPUT).apply(now);
          new DropDatasetOnce("d", "drop").apply(now);
          return new ReleaseBatches(List.of("u")).apply(now);
        });

    assertThat(state.<Integer>read(now -> now.files().locations().count())).isZero();
    assertThat(Wire.encode(frozen.encode().decode(ClusterState.class))).isEqualTo(before);
  }

  @Test
  void aNewLeaderGoesByItsLatestSnapshot() {
    state.restore(FrameParts.of(ClusterState.tolerating(0)));
    // No entry has this, so only another measurement would find it.
    state.read(new StartCompaction(1, "d", new byte[40 << 20], 0)::apply);
    StateLimit limit = new StateLimit(state);

    limit.admit(true, 1);

    assertThat(limit.hasRoom()).isTrue();
  }

  @Test
  void entriesAreAppliedWhileALargeSnapshotIsEncoded(@TempDir Path dir) {
    try (ReplicaGroup group = new ReplicaGroup(dir, ReplicaGroup.keys(dir), _ -> {}, _ -> {})) {
      Voter voter = group.newVoter("only");
      RaftReplica leader = group.start(voter, Voters.of(List.of(voter)));
      ReplicaGroup.await(() -> leader.leadingTerm().isPresent());
      leader.state().read(empty -> new LargeState(empty, 8, FrozenState.MANY_ITEMS));
      assertThat(leader.state().freeze().isLarge()).isTrue();
      ReplicaGroup.write(leader, "before");
      long applied = leader.summary().index();

      var snapshot = CompletableFuture.runAsync(leader::takeSnapshot, Thread::startVirtualThread);
      int marks = 0;
      for (; !snapshot.isDone(); marks++) {
        ReplicaGroup.write(leader, "mark" + marks);
      }
      Threads.get(snapshot.thenApply(_ -> true));

      assertThat(leader.division().getStateMachine().getLatestSnapshot().getIndex())
          .isGreaterThanOrEqualTo(applied);
      assertThat(group.stored(leader, state).health()).isEqualTo(LogSummary.Health.WHOLE);
      assertThat(state.encode()).isEqualTo(leader.state().encode());
    }
  }
}
