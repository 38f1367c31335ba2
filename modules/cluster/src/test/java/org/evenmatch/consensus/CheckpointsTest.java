package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.NodeGate;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.CompactionFixture;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.DropDatasetOnce;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of six nodes, the first three vote. A file has two copies. */
final class CheckpointsTest {
  private final FakeCluster cluster = new FakeCluster(1);
  private final LoopbackRpc.Network network = new LoopbackRpc.Network();
  private final List<DataFolder> folders = new ArrayList<>();
  private final List<Checkpoints> nodes = new ArrayList<>();
  private final List<Peer> peers = new ArrayList<>();
  private final CompletableFuture<Leadership> term = new CompletableFuture<>();
  private long nanos;

  @BeforeEach
  void start(@TempDir Path dir) {
    for (int i = 0; i < 6; i++) {
      DataFolder folder = DataFolder.open(dir.resolve("n" + i));
      folder.adopt(Hello.of("c"), "the test");
      Member member = new Member(folder.nodeId(), "n" + i, "n" + i + ":1", "", 1, 1);
      folders.add(folder);
      nodes.add(new Checkpoints(network.node(member.address()), folder, () -> nanos));
      peers.add(new Peer(member, "boot", true, i < 3, false, 0));
      cluster.add(member, null).whileLeading("test", term::complete);
    }
  }

  @AfterEach
  void close() {
    cluster.close();
    folders.forEach(DataFolder::close);
  }

  @Test
  void aNodeGivesItsCheckpointUnderAnAddressThatItNoLongerAdvertises(@TempDir Path dir) {
    byte[] logged = cluster.read(Wire::encode);
    Issuer.create(dir, Issuer.DEFAULT_HOSTS);
    Credentials keys = Credentials.load(dir, Role.NODE);
    try (TlsRpc moved = new TlsRpc(keys, "127.0.0.1", 0, "127.0.0.1");
        TlsRpc caller = new TlsRpc(keys, "127.0.0.1", 0, "127.0.0.1")) {
      moved.guard(new NodeGate(folders.get(5), "elsewhere:1"));
      caller.guard(new NodeGate(folders.get(0), caller.address()));
      var _ = new Checkpoints(moved, folders.get(5));
      List<String> former = List.of(moved.address());

      assertThat(
              new Checkpoints(caller, folders.get(0)).latest(1, logged, former, former::contains))
          .isEqualTo(logged);
    }
  }

  @Test
  void garbageWaitsUntilEnoughNodesHaveTheState() {
    compact();
    IntStream.range(1, 6).forEach(i -> network.cutOff("n" + i + ":1"));
    assertThatThrownBy(() -> save(1)).hasMessageContaining("too few");
    assertThat(deletable()).isFalse();
    IntStream.range(1, 6).forEach(i -> network.reconnect("n" + i + ":1"));
    save(1);
    assertThat(deletable()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void heldFilesNeverGoWithoutIt(boolean full) {
    failToSaveForAHeldFile(full);

    assertThat(cluster.query(new FindFiles(List.of("f"))).held()).hasSize(1);
    assertThat(deletable()).as("what a compaction has freed").isFalse();
  }

  @Test
  void anOlderLogFindsItsFilesOrACheckpointAfterFullDisks() throws IOException {
    byte[] old = cluster.read(Wire::encode);
    failToSaveForAHeldFile(true);
    // Only the leader had room, and it is among the lost voters.
    Files.delete(file(0));

    boolean kept = !cluster.query(new FindFiles(List.of("f"))).held().isEmpty();
    assertThat(kept || compactionsAfterRecovery(1, old) > 0).as("files or a checkpoint").isTrue();
  }

  @Test
  void oneThatFullDisksRefusedIsTakenOnceThereIsRoom() throws IOException {
    byte[] old = cluster.read(Wire::encode);
    holdAFile();
    refuseCheckpoints(Failure.Kind.DISK_FULL);
    save(1);
    nanos += Duration.ofMinutes(1).toNanos();
    assertThatThrownBy(() -> save(1)).hasMessageContaining("too few");

    for (int i = 1; i < 6; i++) {
      nodes.set(i, new Checkpoints(network.node("n" + i + ":1"), folders.get(i)));
    }
    Files.delete(file(0));
    nanos += Duration.ofMinutes(1).toNanos();
    save(1);

    byte[] state = nodes.get(3).latest(1, old, List.of("n3:1"), _ -> true);
    assertThat(Wire.decode(state, ClusterState.class).files().retention().checkpointProgress())
        .isOne();
    boolean owed = cluster.read(now -> now.files().held().owesCheckpoint());
    assertThat(owed).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void droppedFilesGoWithoutItOnlyToMakeRoom(boolean full) {
    holdADroppedFile();

    failToSaveForAHeldFile(full);

    assertThat(cluster.query(new FindFiles(List.of("f", "dropped"))).held())
        .isEqualTo(full ? List.of("f") : List.of("f", "dropped"));
  }

  @Test
  void aRecoveryFromAnOlderLogRepeatsTheDropsOfFullDisks(@TempDir Path dir) throws IOException {
    ClusterState old = dropOnFullDisks(dir);
    save(1, "too few");
    assertThat(holdsDropped()).isFalse();
    // Only the leader had room for the checkpoint, and it is among the lost voters.
    Files.delete(file(0));
    List<DropNotes.Note> notes = nodes.get(3).drops.collect(List.of("n3:1", "n4:1"));

    DropNotes.repeat(notes, 2, old);
    assertThat(old.runs().all()).as("in a later generation").hasSize(2);
    DropNotes.repeat(notes, 1, old);

    assertThat(old.runs().all()).extracting(RunInfo::id).containsExactly("job-2");
    assertThat(old.datasets().names()).isEmpty();
    assertThat(old.files().locations().namesWhere(_ -> true))
        .allMatch(name -> cluster.read(now -> now.files().find(name).isPresent()));
  }

  @Test
  void aNoteSparesADataSetThatWasLoadedAgain(@TempDir Path dir) {
    dropOnFullDisks(dir);
    save(1, "too few");
    ClusterState later = Wire.decode(cluster.read(Wire::encode), ClusterState.class);
    CompactionFixture data = new CompactionFixture(dir, later, new MemoryFiles());
    // The first repeats the key of the dropped load.
    for (String value : List.of("first", "again")) {
      data.load("s", true, List.of(new Row("a", value)));
    }

    DropNotes.repeat(nodes.get(3).drops.collect(List.of("n3:1")), 1, later);

    assertThat(later.datasets().names()).containsExactly(CompactionFixture.DATASET);
  }

  @Test
  void droppedFilesStayUntilTheDropIsNotedInRoomThatWasSetAside(@TempDir Path dir)
      throws IOException {
    dropOnFullDisks(dir);
    List<Path> notes = new ArrayList<>();
    for (int node = 1; node < 6; node++) {
      notes.add(Files.createDirectory(file(node).resolveSibling("drops-1")));
    }
    save(1, "too few");
    assertThat(holdsDropped()).isTrue();

    Files.delete(notes.getLast());
    nodes.getLast().reserveRoom();
    Map<String, Object> room = Files.readAttributes(notes.getLast(), "size,fileKey");
    save(1, "too few");
    assertThat(holdsDropped()).isFalse();
    assertThat(Files.readAttributes(notes.getLast(), "size,fileKey")).isEqualTo(room);
    assertThatThrownBy(() -> nodes.getLast().drops.collect(List.of("n3:1", "n5:1")))
        .hasMessageContaining("n3:1 may know of a drop");
  }

  /** Drops the first of two jobs and their data set. Returns the state before that. */
  private ClusterState dropOnFullDisks(Path dir) {
    byte[] old =
        cluster.read(
            state -> {
              CompactionFixture data = new CompactionFixture(dir, state, new MemoryFiles());
              data.load("s", true, List.of(new Row("a", "first")));
              String job = data.commitJobWithFile();
              data.commitJobWithFile();
              byte[] before = Wire.encode(state);
              new DropRun(job).apply(state);
              new DropDatasetOnce(CompactionFixture.DATASET, "key").apply(state);
              return before;
            });
    compact();
    refuseCheckpoints(Failure.Kind.DISK_FULL);
    return Wire.decode(old, ClusterState.class);
  }

  private boolean holdsDropped() {
    return cluster.read(state -> state.files().held().hasDropped());
  }

  private void save(long generation, String refusal) {
    assertThatThrownBy(() -> save(generation)).hasMessageContaining(refusal);
  }

  @Test
  void droppedFilesGoOnceEveryNodeThatIsLeftHasIt() {
    holdADroppedFile();
    compact();
    peers.subList(1, 6).clear();

    assertThatThrownBy(() -> save(1)).hasMessageContaining("too few");

    assertThat(file(0)).exists();
    assertThat(cluster.query(new FindFiles(List.of("dropped"))).held()).isEmpty();
  }

  private void holdADroppedFile() {
    cluster.submit(new ReleaseBatches(List.of()));
    cluster.read(
        state -> {
          state.files().held().hold("gone", List.of(new FileRef("dropped", 1, List.of())));
          state.files().retention().markDropped("gone");
          return true;
        });
  }

  private void failToSaveForAHeldFile(boolean full) {
    holdAFile();
    compact();
    refuseCheckpoints(full ? Failure.Kind.DISK_FULL : Failure.Kind.NOT_NOW);

    assertThatThrownBy(() -> save(1)).hasMessageContaining("too few");
  }

  private void holdAFile() {
    cluster.submit(new ReleaseBatches(List.of()));
    cluster.read(
        state -> {
          state.files().held().hold("d", List.of(new FileRef("f", 1, List.of())));
          return true;
        });
  }

  private void refuseCheckpoints(Failure.Kind kind) {
    for (int i = 1; i < 6; i++) {
      Rpc rpc = network.node("n" + i + ":1");
      var _ = new DropNotes(rpc, folders.get(i));
      rpc.serveUpload(
          Checkpoints.SAVE,
          (_, _) -> {
            throw new Failure(kind, "no");
          });
    }
  }

  @Test
  void nodesThatDoNotVoteKeepItUntilTheyFail() {
    network.cutOff("n3:1");
    compact();
    save(1);
    network.reconnect("n3:1");
    compact();
    save(1);
    assertThat(IntStream.range(0, 6).filter(i -> Files.exists(file(i)))).containsExactly(4, 5);
  }

  @Test
  void onlyAWholeAndLaterCheckpointReplacesALog() throws IOException {
    byte[] old = cluster.read(Wire::encode);
    compact();
    save(2);
    compact();
    save(1);
    Files.write(file(3), new byte[] {1, 2, 3});

    assertThat(compactionsAfterRecovery(2, old)).isEqualTo(1);
    assertThat(compactionsAfterRecovery(2, cluster.read(Wire::encode))).isEqualTo(2);
    assertThat(compactionsAfterRecovery(3, old)).isZero();
  }

  @Test
  void oneThatCannotBeReadStopsARecoveryAndIsNotReplacedByAnOlder() throws IOException {
    byte[] old = cluster.read(Wire::encode);
    compact();
    save(2);
    Files.delete(file(4));
    Path aside = Files.move(file(3), file(3).resolveSibling("aside"));
    // Reads of a link to a folder fail, but a rename replaces it.
    Files.createSymbolicLink(file(3), folders.get(3).path());

    assertThatThrownBy(() -> compactionsAfterRecovery(1, old))
        .hasMessageContainingAll("n3:1", "checkpoint cannot be read");
    compact();
    save(1);
    assertThat(file(3)).isSymbolicLink();

    Files.move(aside, file(3), StandardCopyOption.REPLACE_EXISTING);
    assertThat(compactionsAfterRecovery(2, old)).isOne();
  }

  @Test
  void aHolderThatFallsSilentStopsARecovery() {
    byte[] old = cluster.read(Wire::encode);
    network.cutOff("n3:1");

    assertThatThrownBy(() -> compactionsAfterRecovery(1, old)).hasMessageContaining("n3:1");
  }

  private long compactionsAfterRecovery(long generation, byte[] log) {
    byte[] state = nodes.getFirst().latest(generation, log, List.of(), _ -> true);
    return Wire.decode(state, ClusterState.class).files().retention().compactions();
  }

  private void compact() {
    cluster.read(
        state -> {
          state.files().retention().countCompaction();
          return true;
        });
  }

  private void save(long generation) {
    nodes.getFirst().saveIfDue(term.join(), generation, peers);
  }

  private boolean deletable() {
    return cluster.query(new FindFiles(List.of())).deletable();
  }

  private Path file(int node) {
    return folders.get(node).path().resolve("checkpoint");
  }

  @Test
  void itOverwritesRoomThatWasSetAside() throws IOException {
    nodes.get(3).reserveRoom();
    Path spare = file(3).resolveSibling("spare-checkpoint");
    long room = Files.size(spare);
    Object blocks = Files.getAttribute(spare, "fileKey");
    compact();

    save(1);

    assertThat(Files.getAttribute(file(3), "fileKey")).isEqualTo(blocks);
    assertThat(Files.size(file(3)) + Files.size(spare)).isEqualTo(room);
  }

  @Test
  void oneThatDoesNotReadBackReplacesNoOther(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("file"), "older");
    InputStream spoiling =
        new ProxyInputStream(new ByteArrayInputStream(new byte[100])) {
          @Override
          protected void afterRead(int count) throws IOException {
            if (count < 0) {
              Files.write(dir.resolve("spare-file"), new byte[] {1}, StandardOpenOption.WRITE);
            }
          }
        };

    assertThatThrownBy(() -> new ReservedFile(file).replace(spoiling))
        .hasMessageContaining("read back");
    assertThat(file).hasContent("older");
  }

  @Test
  void noZoneHasAllItsCopies() {
    for (int i = 0; i < 6; i++) {
      Member plain = peers.get(i).member();
      Member zoned =
          new Member(plain.id(), plain.name(), plain.address(), "abcccc".substring(i, i + 1), 1, 1);
      peers.set(i, new Peer(zoned, "boot", true, i < 3, false, 0));
    }
    compact();

    save(1);

    assertThat(List.of(file(0), file(1))).anyMatch(Files::exists);
  }

  @Test
  void oneThatCanNeverBeReadIsReplaced() throws IOException {
    Files.createSymbolicLink(file(3), folders.get(3).path());
    List.of("n4:1", "n5:1").forEach(network::cutOff);
    for (int look = 0; look < 6; look++) {
      compact();
      save(1);
      assertThat(file(3)).isSymbolicLink();
      nodes.get(3).reserveRoom();
    }

    compact();
    save(1);

    assertThat(Files.isSymbolicLink(file(3))).isFalse();
  }

  @Test
  void aSenderThatFallsSilentHoldsUpNoOther() {
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    InputStream silent =
        new InputStream() {
          @Override
          public int read() {
            return read(new byte[1], 0, 1);
          }

          @Override
          public int read(byte[] bytes, int offset, int length) {
            begun.complete(true);
            return Threads.get(new CompletableFuture<Integer>());
          }
        };
    var position = new Checkpoints.Checkpoint(1, 0, new byte[0]);
    var save = new Checkpoints.Save(Hello.of("c"), folders.get(3).nodeId(), position);
    FutureTask<Boolean> first = new FutureTask<>(() -> nodes.get(3).keepInTurn(save, silent));
    Thread.startVirtualThread(first);
    begun.join();

    compact();
    save(1);

    assertThat(file(3)).exists();
    assertThatThrownBy(() -> Threads.get(first)).isInstanceOf(Failure.class);
  }
}
