package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.base.OpenFiles;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Retry;
import org.evenmatch.metadata.BackupTable;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.restore.BackupHolds;
import org.evenmatch.metadata.run.StartCompaction;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class MomentsTest {
  private Path disks;
  private StoreFixture fixture;
  private List<FileRef> files;

  /** Enough for several parts and lists. */
  @BeforeEach
  void fill(@TempDir Path dir) {
    disks = dir;
    fixture = new StoreFixture(dir, 3, false);
    files =
        new Random(1)
            .longs(50_000)
            .mapToObj(
                it -> new FileRef("job." + Long.toHexString(it), 1, List.of("n0", "n1", "n2")))
            .toList();
    fixture.change(table -> table.adopt("job", files));
    fixture.change(table -> table.close("job", StoreOperations.names(files)));
  }

  @AfterEach
  void close() {
    fixture.close();
  }

  @Test
  void aSnapshotKnowsTheEpochOfEachMoment() {
    List.of("a", "a", "b")
        .forEach(epoch -> fixture.cluster.submit(new BackupHolds.Begin("id", epoch)));
    byte[] stored = fixture.cluster.read(Wire::encode);
    ClusterState state = Wire.decode(stored, ClusterState.class);

    assertThat(new BackupTable.Follows(2, "a").read(state)).isTrue();
    assertThat(new BackupTable.Follows(3, null).read(state)).isTrue();
    assertThat(new BackupTable.Follows(3, "a").read(state)).isFalse();
    assertThat(new BackupTable.Follows(4, "b").read(state)).isFalse();
  }

  @Test
  void aPutBackClusterFollowsNoLaterBackupWithoutAnEpoch() {
    byte[] disks = fixture.cluster.read(Wire::encode);
    long later = fixture.cluster.submit(new BackupHolds.Begin("later", null)).number();

    ClusterState putBack = Wire.decode(disks, ClusterState.class);
    var _ = new BackupHolds.Begin("elsewhere", "epoch").apply(putBack);
    fixture.cluster.submit(new BackupHolds.Begin("upgraded", "epoch"));

    assertThat(new BackupTable.Follows(later, "none").read(putBack)).isFalse();
    assertThat(fixture.cluster.query(new BackupTable.Follows(later, "none"))).isTrue();
  }

  @Test
  void theLogEntryCopiesNoState() {
    assertThat(Wire.encode(fixture.cluster.submit(new BackupHolds.Begin("b", "epoch"))))
        .hasSizeLessThan(100);
  }

  @Test
  void aLargeMomentArrivesWhole() throws IOException {
    assertArrives(fixture.store("n1").moments(), files.size());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aStateThatTheDiskHasChangedIsNotPassedOn() throws IOException {
    try (Moments.Arriving moment = fixture.store("n1").moments().take("b")) {
      OpenFiles.flip(disks, 100);
      assertThatThrownBy(() -> moment.in().readNBytes(moment.head().stateBytes()))
          .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    }
  }

  @Test
  void aCallerThatReadsNothingHoldsUpNoOther(@TempDir Path keys) throws IOException {
    Issuer.create(keys, List.of());
    try (TlsRpc rpc = new TlsRpc(Credentials.load(keys, Role.NODE), "127.0.0.1", 0, "127.0.0.1");
        FakeCluster one = new FakeCluster(0);
        FileStore store =
            new FileStore(
                new ReplicaDisk(keys.resolve("store")),
                one.add(new Member("a", "a", rpc.address(), "", 1, 1L << 30), rpc),
                rpc)) {
      byte[] moreThanSocketsHold = new byte[24 << 20];
      new Random(1).nextBytes(moreThanSocketsHold);
      one.submit(new StartCompaction(1, "d", moreThanSocketsHold, 0));

      try (var _ = Retry.call(Duration.ofSeconds(10), () -> store.moments().take("slow"))) {
        assertArrives(store.moments(), 0);
      }
      var take = new Operation<>("store.moment", String.class, Rpc.Nothing.class);
      try (var _ = rpc.download(rpc.alias(1), take, "paused", Duration.ofMinutes(1))) {
        assertArrives(store.moments(), 0);
      }
    }
  }

  @Test
  void filesThatGoBeforeTheHoldAreNotInTheState(@TempDir Path dir) throws IOException {
    Leadership dropping =
        new Leadership() {
          @Override
          public <R> CompletableFuture<R> propose(Command<R> command) {
            fixture.change(table -> table.release("job"));
            return CompletableFuture.completedFuture(fixture.cluster.submit(command));
          }

          @Override
          public <R> R read(Function<ClusterState, R> reader) {
            return fixture.cluster.read(reader);
          }

          @Override
          public void onChange(Runnable listener) {}

          @Override
          public long now() {
            return 0;
          }
        };

    assertArrives(
        new Moments(
            fixture.view("n0"), fixture.network.node("n0"), new ReplicaDisk(dir), () -> dropping),
        0);
  }

  private static void assertArrives(Moments moments, int count) throws IOException {
    try (Moments.Arriving moment = moments.take("b")) {
      byte[] state = moment.in().readNBytes(moment.head().stateBytes());
      assertThat(moment.files().toList())
          .hasSize(count)
          .isEqualTo(Wire.decode(state, ClusterState.class).files().filesOf("job"));
    }
  }
}
