package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.StoreFixture.bytes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.file.ChangeCopies;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repair, trimming and collection, step by step in the orders that could lose data. */
class ReplicaManagerTest {
  private static final byte[] CONTENT = bytes(40_000);

  @TempDir Path root;
  private StoreFixture fixture;
  private FileRef file;
  private String second;
  private String third;
  private String spare;

  @BeforeEach
  void start() {
    fixture = new StoreFixture(root, 5, false);
    fixture.auditAll();
    file = fixture.adopt(fixture.save("n0", CONTENT));
    second = file.holders().get(1);
    third = file.holders().get(2);
    spare = fixture.outsider(file);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void oneGoodCopyRepairsTheOthersAndDamageDoesNotSpread() throws IOException {
    FileRef other = fixture.save(second, new byte[CONTENT.length]);
    Files.copy(
        fixture.path(second, other),
        fixture.path(second, file),
        StandardCopyOption.REPLACE_EXISTING);
    fixture.flip("n0", file, 30_000);
    repairAll();
    assertThat(fixture.goodCopies(file)).containsExactlyInAnyOrderElementsOf(file.holders());
    assertThat(fixture.store(second).read(file)).isEqualTo(CONTENT);
  }

  @Test
  void withNoGoodCopyLeftNothingIsDeletedOrCounted() throws IOException {
    for (String node : file.holders()) {
      fixture.flip(node, file, 30_000);
    }
    repairAll();
    fixture.auditAll();
    assertThat(fixture.holders(file)).isEmpty();
    assertThat(fixture.store("n0").survival().shortFiles()).isEqualTo(1);
    assertThat(file.holders()).allMatch(node -> Files.exists(fixture.path(node, file)));

    fixture.flip(second, file, 30_000);
    fixture.auditAll();
    assertThat(fixture.holders(file)).containsExactly(second);
  }

  @Test
  void aRestartedNodesCopiesCountOnlyOnceItHasCheckedItsDisk() throws IOException {
    Files.delete(fixture.path(second, file));
    fixture.start(second);
    assertThat(fixture.store("n0").survival().shortFiles()).isEqualTo(1);

    fixture.full.add(second);
    fixture.auditAll();
    assertThat(fixture.holders(file)).containsExactly("n0", third);
    assertThat(fixture.store("n0").survival().shortFiles()).isEqualTo(1);
  }

  @Test
  void aWipedNodesStaleInventoryCountsForNothing() {
    fixture.start(second + "-2").replicas().audit();
    for (long turn = 0; turn < 5; turn++) {
      fixture.cluster.submit(
          new ChangeCopies(second, turn, "old", List.of(file.name()), List.of(), List.of()));
    }
    assertThat(fixture.holders(file)).containsExactly("n0", third);
    assertThat(fixture.store("n0").survival().shortFiles()).isEqualTo(1);
  }

  @Test
  void aCopyIsNotTrimmedOnTheStrengthOfAPhantomOrDamagedOne() throws IOException {
    FileRef four = fetchFourth();
    fixture.flip(second, file, 30_000);
    assertThat(fixture.store(spare).replicas().trim(List.of(four))).isEmpty();
    Files.delete(fixture.path(second, file));
    assertThat(fixture.store(spare).replicas().trim(List.of(four))).isEmpty();
    assertThat(fixture.goodCopies(file)).hasSize(3);
  }

  /** The node gets no order to heal while its order to trim is out. */
  @Test
  void aTrimStopsWaitingForAWitnessThatGoesDown() {
    FileRef four = fetchFourth();
    fixture.paused.add(second);
    fixture.calls.clear();
    CompletableFuture<List<String>> trimmed =
        CompletableFuture.supplyAsync(() -> fixture.store(spare).replicas().trim(List.of(four)));
    StoreFixture.eventually(
        "the call",
        () -> fixture.calls.contains(spare + " " + second + " " + StoreOperations.INSPECT.name()));

    fixture.cluster.setUp(second, false);

    assertThat(trimmed).succeedsWithin(Duration.ofSeconds(15)).isEqualTo(List.of());
  }

  @Test
  void lateOrdersToTrimLeaveThreeCopies() {
    FileRef four = fetchFourth();
    for (String node : four.holders()) {
      fixture.store(node).replicas().trim(List.of(four));
    }
    assertThat(fixture.goodCopies(file)).hasSize(3).containsAll(fixture.holders(file));
    assertThat(fixture.holders(file)).hasSize(3);
  }

  @Test
  void twoNodesThatWitnessEachOtherCannotBothTrim() {
    FileRef four = fetchFourth();
    assertThat(change("n0", List.of(), List.of(four)).deletable()).containsExactly(file.name());
    assertThat(change(spare, List.of(), List.of(four)).deletable()).isEmpty();
  }

  @Test
  void aDoubledClaimDoesNotBringBackATrimmedCopy() {
    ChangeCopies claim =
        new ChangeCopies(spare, turn(spare), null, List.of(file.name()), List.of(), List.of());
    fixture.store(spare).replicas().trim(List.of(fetchFourth()));
    assertThat(fixture.cluster.submit(claim).applied()).isFalse();
    assertThat(fixture.holders(file)).isEqualTo(file.holders());
  }

  @Test
  void aDamagedCopyThatHasBeenReplacedElsewhereIsDeleted() throws IOException {
    fixture.flip(second, file, 30_000);
    fixture.full.add(second);
    repairAll();
    fixture.auditAll();
    assertThat(fixture.path(second, file)).exists();
    fetchFourth();
    fixture.auditAll();
    assertThat(fixture.path(second, file)).doesNotExist();
  }

  @Test
  void filesAwaitingTheirCommitAreNeverCollected() {
    FileRef waiting = fixture.save("n0", CONTENT);
    FileRef ofUnknownOwner = fixture.store("n0").sink("unknown").save(CONTENT, 10);
    fixture.cluster.setLeader("n1");
    fixture.auditAll();
    fixture.adopt(waiting);
    assertThat(fixture.goodCopies(waiting)).hasSize(3);
    assertThat(fixture.goodCopies(ofUnknownOwner)).hasSize(3);
  }

  @Test
  void closingCollectsAllButTheKeptAndRefusesALateWriter() {
    FileRef dropped = fixture.adopt(fixture.save("n1", CONTENT));
    FileRef abandoned = fixture.save("n2", CONTENT);
    fixture.change(table -> table.close("job", List.of(file.name())));
    FileRef late = fixture.save("n3", CONTENT);
    fixture.auditAll();
    for (FileRef garbage : List.of(dropped, abandoned, late)) {
      assertThat(fixture.goodCopies(garbage)).isEmpty();
    }

    fixture.open("job");
    fixture.change(table -> table.close("job", List.of()));
    assertThatThrownBy(() -> fixture.adopt(late)).hasMessageContaining("has ended");
    fixture.auditAll();
    assertThat(fixture.goodCopies(file)).hasSize(3);
  }

  @Test
  void fetchedCopiesSurviveAPowerCut() throws IOException {
    List<FileRef> files = saveSmallFiles();
    String target = fixture.outsider(files.getFirst());
    assertThat(fixture.store(target).replicas().fetch(files, true)).hasSameSizeAs(files);
    fixture.losePower();
    assertThat(files).allMatch(fetched -> fixture.goodCopies(fetched).contains(target));
  }

  @Test
  void smallFilesAreFetchedSeveralAtATimeWithOneSyncEach() {
    List<FileRef> files = saveSmallFiles();
    AtomicInteger syncs = new AtomicInteger();
    ReplicaDisk disk = new ReplicaDisk(root.resolve("new"), (_, _) -> syncs.incrementAndGet());
    syncs.set(0);
    AtomicInteger reads = new AtomicInteger();
    FileSource together =
        (wanted, offset, length) -> {
          reads.incrementAndGet();
          StoreFixture.eventually(
              "reads overlap", () -> reads.get() >= ReplicaFetcher.FILES_AT_ONCE);
          return fixture.store("n0").read(wanted, offset, length);
        };
    assertThat(new ReplicaFetcher(disk, together, true, Duration.ofDays(1)).fetch(files))
        .isEqualTo(StoreOperations.names(files));
    assertThat(syncs).hasValue(files.size());
  }

  @Test
  void aFetchThatRunsOutOfTimeReturnsWhatItHas() {
    ReplicaDisk disk = new ReplicaDisk(root.resolve("new"), (_, _) -> {});
    assertThat(
            new ReplicaFetcher(disk, fixture.store("n0"), true, Duration.ZERO)
                .fetch(saveSmallFiles()))
        .hasSizeBetween(1, ReplicaFetcher.FILES_AT_ONCE)
        .containsExactlyInAnyOrderElementsOf(disk.names());
  }

  @Test
  void onlyAnOrderWithALastCopyIsUrgent() {
    fixture.kill(second);
    assertThat(orders()).singleElement().matches(order -> !order.urgent());
    fixture.kill(third);
    assertThat(orders()).singleElement().matches(ReplicationPlanner.Order::urgent);
  }

  @Test
  void aRunningNodeVouchesAgainWhenARecoveryHasTakenItsVouchBack() {
    long turn = fixture.cluster.read(state -> state.files().locations().ledger(second).turn());
    fixture.cluster.submit(
        new ChangeCopies(second, turn, "earlier", List.of(), List.of(), List.of()));
    assertThat(fixture.store("n0").survival().shortFiles()).isEqualTo(1);

    fixture.auditAll();
    assertThat(fixture.store("n0").survival().shortFiles()).isZero();
  }

  @Test
  void copiesInAFolderThatCannotBeListedStopCounting() throws IOException {
    Path copies = fixture.path(second, file).getParent();
    Files.move(copies, root.resolve("elsewhere"));
    Files.createFile(copies);
    fixture.auditAll();
    assertThat(fixture.holders(file)).containsExactly("n0", third);
  }

  private List<ReplicationPlanner.Order> orders() {
    List<Peer> peers = fixture.peers();
    return fixture.cluster.read(
        state ->
            new ReplicationPlanner(
                    state.files().locations(), peers, new Copysets(List.of()).updated(peers))
                .plan(Set.of(), ReplicationPlanner.Pending.NONE, ReplicationPlanner.Pending.NONE));
  }

  private List<FileRef> saveSmallFiles() {
    return IntStream.range(0, 30)
        .mapToObj(i -> fixture.adopt(fixture.save("n0", bytes(99 + i))))
        .toList();
  }

  private FileRef fetchFourth() {
    fixture.store(spare).replicas().fetch(List.of(file), false);
    return file.with(spare);
  }

  private void repairAll() {
    file.holders().forEach(node -> fixture.store(node).replicas().repair(List.of(file.name())));
  }

  private ChangeCopies.Outcome change(String node, List<String> gained, List<FileRef> surplus) {
    return fixture.cluster.submit(
        new ChangeCopies(node, turn(node), null, gained, List.of(), surplus));
  }

  private long turn(String node) {
    return fixture.cluster.read(state -> state.files().locations().ledger(node).turn());
  }
}
