package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.StoreFixture.bytes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.store.ReplicaReport.Fault;
import org.evenmatch.store.ReplicaReport.Problem;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saving, reading, checking and restoring. */
class FileStoreTest {
  private static final byte[] CONTENT = bytes(100_000);

  @TempDir Path root;
  private StoreFixture fixture;

  @BeforeEach
  void start() {
    fixture = new StoreFixture(root, 6, false);
    fixture.auditAll();
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void aSavedFileSurvivesAPowerCutOnAllNodes() throws IOException {
    FileRef file = fixture.save("n0", CONTENT);
    fixture.losePower();
    assertThat(fixture.goodCopies(file)).hasSize(3).containsAll(file.holders());
    assertThat(file.holders()).startsWith("n0");
  }

  @Test
  void aSavedFileSurvivesTheLossOfAnyTwoNodes() {
    FileRef file = fixture.save("n0", CONTENT);
    for (int a = 0; a < 6; a++) {
      for (int b = 0; b < a; b++) {
        List<String> lost = List.of("n" + a, "n" + b);
        lost.forEach(fixture.network::cutOff);
        for (String reader : DiskAudit.except(List.of("n0", "n1", "n2", "n3", "n4", "n5"), lost)) {
          assertThat(fixture.store(reader).read(file, 5, 70_000))
              .isEqualTo(Arrays.copyOfRange(CONTENT, 5, 70_005));
        }
        lost.forEach(fixture.network::reconnect);
      }
    }
  }

  @Test
  void aHolderReadsWithoutTheNetwork() {
    FileRef file = fixture.save("n0", CONTENT);
    fixture.calls.clear();
    assertThat(fixture.store("n0").read(file)).isEqualTo(CONTENT);
    assertThat(fixture.calls).isEmpty();
  }

  @Test
  void spreadFilesStartOnEveryNodeInTurn() {
    FileSink sink = fixture.store("n0").spreadingSink("job");
    assertThat(Stream.generate(() -> sink.save(CONTENT, 10).holders().getFirst()).limit(6))
        .containsExactlyInAnyOrder("n0", "n1", "n2", "n3", "n4", "n5");
  }

  @Test
  void deadPausedAndFullTargetsAreReplaced() {
    fixture.network.cutOff("n1");
    fixture.paused.add("n2");
    fixture.full.add("n0");
    for (int i = 0; i < Copysets.FEWEST_RINGS; i++) {
      FileRef file = fixture.save("n0", CONTENT);
      assertThat(file.holders()).containsExactlyInAnyOrder("n3", "n4", "n5");
      assertThat(fixture.goodCopies(file)).containsExactly("n3", "n4", "n5");
    }
    assertThat(fixture.calls).containsOnlyOnce("n0 n2 store.put");
    assertThat(root.resolve("n0/incoming")).isEmptyDirectory();
  }

  @Test
  void tooFewNodesOrDisksRefuseASaveWithTheNumbers() {
    List.of("n1", "n2", "n3").forEach(fixture::kill);
    fixture.full.add("n4");
    assertThatThrownBy(() -> fixture.save("n0", CONTENT))
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.NOT_NOW))
        .hasMessageContaining("needs 3 copies and can have only 2: 3 of 6 nodes are up")
        .hasMessageContaining("n4: cannot store file")
        .hasMessageContaining("No space left");
  }

  @Test
  void aRefusalBlamesFullDisksOnlyIfTheNodesThatAreDownCouldNotHelp() {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    String lost = file.holders().getLast();
    fixture.kill(lost);
    fixture.peers().forEach(peer -> fixture.atReserve.add(peer.member().id()));
    List<Runnable> writes =
        List.of(
            () -> fixture.save("n0", CONTENT), () -> fixture.store("n0").restore(List.of(file)));
    assertThatThrownBy(writes.getFirst()::run)
        .hasMessageContaining("100 must stay free")
        .extracting("kind")
        .isEqualTo(Failure.Kind.DISK_FULL);

    file.holders().forEach(fixture.atReserve::remove);
    for (Runnable write : writes) {
      assertThatThrownBy(write::run).extracting("kind").isEqualTo(Failure.Kind.NOT_NOW);
    }
    fixture.start(lost + "-2");
    fixture.atReserve.add(lost + "-2");
    for (Runnable write : writes) {
      assertThatThrownBy(write::run).extracting("kind").isEqualTo(Failure.Kind.DISK_FULL);
    }
  }

  @Test
  void aWipedNodeDoesNotStoreInTheNameOfItsFormerSelf() {
    Rpc caller = fixture.network.node("caller");
    fixture.start("n1-2");
    StoreOperations.Put put = new StoreOperations.Put("n1", "job.a", 0, new byte[0]);
    assertThatThrownBy(() -> caller.call("n1", StoreOperations.PUT, put, Duration.ofMinutes(1)))
        .hasMessageContaining("taken over");
  }

  @Test
  void aNodeOnAHoldersAddressDoesNotReportItsCopyMissing() {
    Rpc caller = fixture.network.node("caller");
    StoreOperations.Range range = new StoreOperations.Range("n2", "job.a", 0, 1);
    assertThatThrownBy(
            () -> caller.download("n1", StoreOperations.READ, range, Duration.ofMinutes(1)).read())
        .hasMessageContaining("taken over");
  }

  @Test
  void aFileIsNotLostWhileItsHoldersAreTooNewForTheReadersView() {
    FileRef file = new FileRef("job.a", 1, List.of("new1", "new2", "new3"));
    fixture.change(table -> table.adopt("job", List.of(file)));
    assertThatThrownBy(() -> fixture.store("n0").read(file))
        .hasMessageContaining("cannot read file job.a now");
  }

  @Test
  void aReadMovesOnFromAPausedHolderAndThenAvoidsIt() {
    FileRef file = fixture.save("n0", CONTENT);
    String reader = fixture.outsider(file);
    fixture.paused.add("n0");
    for (int i = 0; i < 60; i++) {
      assertThat(fixture.store(reader).read(file)).isEqualTo(CONTENT);
    }
    assertThat(fixture.calls).containsOnlyOnce(reader + " n0 store.read");
    assertThat(fixture.calls).contains(reader + " " + file.holders().get(1) + " store.read");
    assertThat(fixture.calls).contains(reader + " " + file.holders().get(2) + " store.read");
  }

  @Test
  void staleHintsAreLookedUp() {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    FileRef stale = file.heldBy(List.of("gone"));
    assertThat(fixture.store(fixture.outsider(file)).read(stale)).isEqualTo(CONTENT);
    assertThat(fixture.store("n0").locate(List.of(stale))).containsExactly(file);
  }

  @Test
  void copiesDamagedInDifferentBlocksStillGiveTheFile() throws IOException {
    FileRef file = fixture.save("n0", CONTENT);
    for (int i = 0; i < 3; i++) {
      fixture.flip(file.holders().get(i), file, 1_000 + 40_000 * i);
    }
    assertThat(fixture.store(fixture.outsider(file)).read(file)).isEqualTo(CONTENT);
  }

  @Test
  void withEveryCopyBadAReadFailsAndNamesTheFile() throws IOException {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    fixture.flip("n0", file, 90_000);
    fixture.flip(file.holders().get(1), file, 90_001);
    fixture.network.cutOff(file.holders().get(2));
    assertReadFails(file, Failure.Kind.NOT_NOW);
    fixture.network.reconnect(file.holders().get(2));
    Files.delete(fixture.path(file.holders().get(2), file));
    assertReadFails(file, Failure.Kind.DAMAGED);
  }

  @Test
  void aReaderOvertakenByADropGetsAnError() {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    fixture.change(table -> table.release("job"));
    assertThat(fixture.store("n0").read(file, 0, 10)).isEqualTo(Arrays.copyOf(CONTENT, 10));
    fixture.auditAll();
    assertReadFails(file, Failure.Kind.DAMAGED);
    assertThatThrownBy(() -> fixture.store("n0").read(file)).hasMessageContaining("dropped");
  }

  @Test
  void aCheckNamesEachBadCopy() throws IOException {
    FileRef good = fixture.adopt(fixture.save("n0", CONTENT));
    assertThat(fixture.store("n0").check(List.of(good)).faults()).isEmpty();
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    fixture.flip("n0", file, 50_000);
    Files.delete(fixture.path(file.holders().get(1), file));
    fixture.network.cutOff(file.holders().get(2));
    ReplicaReport report = fixture.store("n0").check(List.of(file));
    assertThat(report.faults())
        .containsExactlyInAnyOrder(
            new Fault(file.name(), "n0", Problem.DAMAGED),
            new Fault(file.name(), file.holders().get(1), Problem.MISSING),
            new Fault(file.name(), file.holders().get(2), Problem.UNREACHABLE));
    assertThat(report.files()).extracting(FileRef::name).containsExactly(file.name());
    assertThat(report.files().getFirst().holders()).isEmpty();
  }

  @Test
  void oneHolderVerifiesAFileAndTheOthersOnlyIfItCannot() throws IOException {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    FileStore store = fixture.store(fixture.outsider(file));
    fixture.calls.clear();
    store.requireReadable(List.of(file), store);
    assertThat(fixture.calls).singleElement().asString().endsWith("store.inspect");

    for (String node : file.holders()) {
      assertThat(store.unverified(List.of(file))).isEmpty();
      fixture.flip(node, file, 90_000);
    }
    assertThatThrownBy(() -> store.requireReadable(List.of(file), store))
        .hasMessageContaining("every copy of file " + file.name());
  }

  @Test
  void restoringReplacesHoldersWhoseLossNobodyHasNoticed() throws IOException {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    String dead = file.holders().get(1);
    fixture.network.cutOff(dead);
    Files.delete(fixture.path(file.holders().get(2), file));
    FileRef restored = fixture.store("n0").restore(List.of(file)).getFirst();
    assertThat(restored.holders()).hasSize(3).doesNotContain(dead);
    assertThat(fixture.goodCopies(file)).containsAll(restored.holders());
    assertThat(fixture.holders(file)).containsAll(restored.holders());
  }

  /** A node that can be called but cannot call takes the order to fetch a copy, and hangs. */
  @Test
  void restoringGivesUpOnACopyOnceItsNodeCountsAsDown() {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    fixture.kill(file.holders().getLast());
    fixture.peers().forEach(peer -> fixture.paused.add(peer.member().id()));
    fixture.paused.removeAll(file.holders());
    fixture.calls.clear();
    var restoring = new FutureTask<>(() -> fixture.store("n0").restore(List.of(file)).getFirst());
    Thread.startVirtualThread(restoring);
    StoreFixture.eventually("the order", () -> fetchers().findAny().isPresent());
    String hung = fetchers().findFirst().orElseThrow();
    fixture.paused.retainAll(List.of(hung));

    fixture.cluster.setUp(hung, false);

    assertThat(restoring).succeedsWithin(Duration.ofSeconds(15));
    assertThat(restoring.resultNow().holders()).hasSize(3).doesNotContain(hung);
  }

  private Stream<String> fetchers() {
    return fixture.calls.stream()
        .filter(call -> call.endsWith(StoreOperations.FETCH.name()))
        .map(call -> call.split(" ", -1)[1]);
  }

  @Test
  void aFileThatLostAHolderBeforeItsAdoptionIsRefusedUntilRestored() {
    FileRef file = fixture.save("n0", CONTENT);
    fixture.start(file.holders().get(1) + "-2");
    assertThatThrownBy(() -> fixture.adopt(file)).hasMessageContaining("on 2 of");
    FileRef restored = fixture.adopt(fixture.store("n0").restore(List.of(file)).getFirst());
    assertThat(fixture.goodCopies(file)).containsAll(restored.holders());
  }

  @Test
  void restoringCountsCopiesThatTheHintsDoNotName() {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    FileRef stale = file.heldBy(List.of("gone", "n0"));
    assertThat(fixture.store("n0").restore(List.of(stale))).containsExactly(file);
    assertThat(fixture.goodCopies(file)).hasSize(3);
  }

  @Test
  void restoringIsRefusedWhenTooFewNodesAreLeft() {
    FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
    List.of("n2", "n3", "n4", "n5").forEach(fixture::kill);
    assertThatThrownBy(() -> fixture.store("n0").restore(List.of(file)))
        .hasMessageContaining("needs 3 copies and can have only 2");
  }

  @Test
  void inALargeClusterEachHolderIsAskedOnceUnlessItLacksACopy(@TempDir Path elsewhere)
      throws IOException {
    try (StoreFixture large = new StoreFixture(elsewhere, 100, false)) {
      List<FileRef> files =
          IntStream.range(0, 400)
              .mapToObj(i -> large.adopt(large.save("n" + i % 100, bytes(9))))
              .toList();
      large.calls.clear();
      assertThat(large.store("n0").restore(files)).isEqualTo(files);
      assertThat(large.calls.stream().filter(call -> call.contains("store.inspect"))).hasSize(100);

      FileRef hit = files.get(57);
      Files.delete(large.path(hit.holders().getLast(), hit));
      FileRef restored = large.store("n0").restore(files).get(57);
      assertThat(restored.holders())
          .hasSize(3)
          .allMatch(node -> Files.exists(large.path(node, hit)));
    }
  }

  @Test
  void inALargeClusterRestoringIsSharedOut(@TempDir Path elsewhere) {
    try (StoreFixture large = new StoreFixture(elsewhere, 100, false)) {
      List<FileRef> files =
          IntStream.range(0, 200)
              .mapToObj(i -> large.adopt(large.save("n" + i % 100, bytes(9))))
              .toList();
      large.network.cutOff("n99");
      large.calls.clear();
      List<FileRef> restored = large.store("n0").restore(files);
      assertThat(StoreOperations.names(restored)).isEqualTo(StoreOperations.names(files));
      for (FileRef file : restored) {
        assertThat(file.holders()).hasSize(3).doesNotContain("n99");
        assertThat(file.holders()).allMatch(node -> Files.exists(large.path(node, file)));
      }
      assertThat(large.calls.stream().filter(call -> call.startsWith("n0 "))).hasSizeLessThan(70);
    }
  }

  @Test
  void disksThatHaveFreeBytesButTakeNoFileAreFull() {
    fixture.peers().forEach(peer -> fixture.full.add(peer.member().id()));
    assertThatThrownBy(() -> fixture.save("n0", CONTENT))
        .extracting("kind")
        .isEqualTo(Failure.Kind.DISK_FULL);
  }

  private void assertReadFails(FileRef file, Failure.Kind kind) {
    assertThatThrownBy(() -> fixture.store("n0").read(file))
        .isInstanceOfSatisfying(Failure.class, e -> assertThat(e.kind()).isEqualTo(kind))
        .hasMessageContaining(file.name());
  }
}
