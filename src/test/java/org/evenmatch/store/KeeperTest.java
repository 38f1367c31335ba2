package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.StoreRig.bytes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.metadata.ChangeCopies;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repair, trimming and collection, step by step in the orders that could lose data. */
class KeeperTest {
  private static final byte[] CONTENT = bytes(40_000);

  @TempDir Path root;
  private StoreRig rig;
  private FileRef file;
  private String second;
  private String third;
  private String spare;

  @BeforeEach
  void start() {
    rig = new StoreRig(root, 5, false);
    rig.auditAll();
    file = rig.adopt(rig.save("n0", CONTENT));
    second = file.holders().get(1);
    third = file.holders().get(2);
    spare = rig.outsider(file);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void oneGoodCopyRepairsTheOthersAndDamageDoesNotSpread() throws IOException {
    FileRef other = rig.save(second, new byte[CONTENT.length]);
    Files.copy(
        rig.path(second, other), rig.path(second, file), StandardCopyOption.REPLACE_EXISTING);
    rig.flip("n0", file, 30_000);
    repairAll();
    assertThat(rig.goodCopies(file)).containsExactlyInAnyOrderElementsOf(file.holders());
    assertThat(rig.store(second).read(file)).isEqualTo(CONTENT);
  }

  @Test
  void withNoGoodCopyLeftNothingIsDeletedOrCounted() throws IOException {
    for (String node : file.holders()) {
      rig.flip(node, file, 30_000);
    }
    repairAll();
    rig.auditAll();
    assertThat(rig.holders(file)).isEmpty();
    assertThat(rig.store("n0").underReplicated()).isEqualTo(1);
    assertThat(file.holders()).allMatch(node -> Files.exists(rig.path(node, file)));

    rig.flip(second, file, 30_000);
    rig.auditAll();
    assertThat(rig.holders(file)).containsExactly(second);
  }

  @Test
  void aRestartedNodesCopiesCountOnlyOnceItHasCheckedItsDisk() throws IOException {
    Files.delete(rig.path(second, file));
    rig.start(second);
    assertThat(rig.store("n0").underReplicated()).isEqualTo(1);

    rig.full.add(second);
    rig.auditAll();
    assertThat(rig.holders(file)).containsExactly("n0", third);
    assertThat(rig.store("n0").underReplicated()).isEqualTo(1);
  }

  @Test
  void aWipedNodesStaleInventoryCountsForNothing() {
    rig.start(second + "-2").keeper().audit();
    for (long turn = 0; turn < 5; turn++) {
      rig.cluster.submit(
          new ChangeCopies(second, turn, "old", List.of(file.name()), List.of(), List.of()));
    }
    assertThat(rig.holders(file)).containsExactly("n0", third);
    assertThat(rig.store("n0").underReplicated()).isEqualTo(1);
  }

  @Test
  void aCopyIsNotTrimmedOnTheStrengthOfAPhantomOrDamagedOne() throws IOException {
    FileRef four = fetchFourth();
    rig.flip(second, file, 30_000);
    assertThat(rig.store(spare).keeper().trim(List.of(four))).isEmpty();
    Files.delete(rig.path(second, file));
    assertThat(rig.store(spare).keeper().trim(List.of(four))).isEmpty();
    assertThat(rig.goodCopies(file)).hasSize(3);
  }

  @Test
  void lateOrdersToTrimLeaveThreeCopies() {
    FileRef four = fetchFourth();
    for (String node : four.holders()) {
      rig.store(node).keeper().trim(List.of(four));
    }
    assertThat(rig.goodCopies(file)).hasSize(3).containsAll(rig.holders(file));
    assertThat(rig.holders(file)).hasSize(3);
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
    rig.store(spare).keeper().trim(List.of(fetchFourth()));
    assertThat(rig.cluster.submit(claim).applied()).isFalse();
    assertThat(rig.holders(file)).isEqualTo(file.holders());
  }

  @Test
  void aDamagedCopyThatHasBeenReplacedElsewhereIsDeleted() throws IOException {
    rig.flip(second, file, 30_000);
    rig.full.add(second);
    repairAll();
    rig.auditAll();
    assertThat(rig.path(second, file)).exists();
    fetchFourth();
    rig.auditAll();
    assertThat(rig.path(second, file)).doesNotExist();
  }

  @Test
  void filesAwaitingTheirCommitAreNeverCollected() {
    FileRef waiting = rig.save("n0", CONTENT);
    FileRef ofUnknownOwner = rig.store("n0").sink("unknown").save(CONTENT, 10);
    rig.cluster.setLeader("n1");
    rig.auditAll();
    rig.adopt(waiting);
    assertThat(rig.goodCopies(waiting)).hasSize(3);
    assertThat(rig.goodCopies(ofUnknownOwner)).hasSize(3);
  }

  @Test
  void closingCollectsAllButTheKeptAndRefusesALateWriter() {
    FileRef dropped = rig.adopt(rig.save("n1", CONTENT));
    FileRef abandoned = rig.save("n2", CONTENT);
    rig.change(table -> table.close("job", List.of(file.name())));
    FileRef late = rig.save("n3", CONTENT);
    rig.auditAll();
    for (FileRef garbage : List.of(dropped, abandoned, late)) {
      assertThat(rig.goodCopies(garbage)).isEmpty();
    }

    rig.open("job");
    rig.change(table -> table.close("job", List.of()));
    assertThatThrownBy(() -> rig.adopt(late)).hasMessageContaining("has ended");
    rig.auditAll();
    assertThat(rig.goodCopies(file)).hasSize(3);
  }

  @Test
  void fetchedCopiesSurviveAPowerCut() throws IOException {
    List<FileRef> files = saveSmallFiles();
    String target = rig.outsider(files.getFirst());
    assertThat(rig.store(target).keeper().fetch(files, true)).hasSameSizeAs(files);
    rig.losePower();
    assertThat(files).allMatch(fetched -> rig.goodCopies(fetched).contains(target));
  }

  @Test
  void smallFilesAreFetchedSeveralAtATimeWithOneSyncEach() {
    List<FileRef> files = saveSmallFiles();
    AtomicInteger syncs = new AtomicInteger();
    Disk disk = new Disk(root.resolve("new"), (_, _) -> syncs.incrementAndGet());
    syncs.set(0);
    AtomicInteger reads = new AtomicInteger();
    FileSource together =
        (wanted, offset, length) -> {
          reads.incrementAndGet();
          StoreRig.eventually("reads overlap", () -> reads.get() >= Fetcher.FILES_AT_ONCE);
          return rig.store("n0").read(wanted, offset, length);
        };
    assertThat(new Fetcher(disk, together, true, Duration.ofDays(1)).fetch(files))
        .isEqualTo(Operations.names(files));
    assertThat(syncs).hasValue(files.size());
  }

  @Test
  void aFetchThatRunsOutOfTimeReturnsWhatItHas() {
    Disk disk = new Disk(root.resolve("new"), (_, _) -> {});
    assertThat(new Fetcher(disk, rig.store("n0"), true, Duration.ZERO).fetch(saveSmallFiles()))
        .hasSizeBetween(1, Fetcher.FILES_AT_ONCE)
        .containsExactlyInAnyOrderElementsOf(disk.names());
  }

  @Test
  void onlyAnOrderWithALastCopyIsUrgent() {
    rig.kill(second);
    assertThat(orders()).singleElement().matches(order -> !order.urgent());
    rig.kill(third);
    assertThat(orders()).singleElement().matches(Healing.Order::urgent);
  }

  private List<Healing.Order> orders() {
    List<Peer> peers = rig.peers();
    return rig.cluster.read(
        state ->
            new Healing(state.files(), peers, new Copysets(List.of()).updated(peers))
                .plan(Set.of(), Set.of(), Set.of()));
  }

  private List<FileRef> saveSmallFiles() {
    return IntStream.range(0, 30).mapToObj(i -> rig.adopt(rig.save("n0", bytes(99 + i)))).toList();
  }

  private FileRef fetchFourth() {
    rig.store(spare).keeper().fetch(List.of(file), false);
    return file.with(spare);
  }

  private void repairAll() {
    file.holders().forEach(node -> rig.store(node).keeper().repair(List.of(file.name())));
  }

  private ChangeCopies.Outcome change(String node, List<String> gained, List<FileRef> surplus) {
    return rig.cluster.submit(new ChangeCopies(node, turn(node), null, gained, List.of(), surplus));
  }

  private long turn(String node) {
    return rig.cluster.read(state -> state.files().ledger(node).turn());
  }
}
