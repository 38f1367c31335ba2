package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Slowness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class HedgingTest {
  private static final long MILLI = 1_000_000;
  private static final byte[] CONTENT = StoreFixture.bytes(1000);

  @TempDir Path root;
  private final HedgeDelay delay = new HedgeDelay(Duration.ofMillis(10));
  private long now;

  @Test
  void theDelayIsAFewUsualTimesOnceThoseAreKnown() {
    assertThat(delay.early(0)).isEqualTo(2000 * MILLI);
    transfers(100, 1);
    assertThat(delay.early(0)).isEqualTo(10 * MILLI);
    assertThat(delay.early(4 << 20)).isGreaterThan(400 * MILLI);
    transfers(100, 40);
    assertThat(delay.early(0)).isBetween(80 * MILLI, 120 * MILLI);
    transfers(100, 5000);
    assertThat(delay.early(0)).isEqualTo(2000 * MILLI);
  }

  @Test
  void overloadAddsOnlyATenthMoreTransfers() {
    int hedges = 0;
    for (int i = 0; i < 10_000; i++) {
      hedges += delay.allowsEarly() ? 1 : 0;
      transfers(1, 100);
    }
    assertThat(hedges).isBetween(1000, 1000 + HedgeDelay.MOST_HEDGES_AT_ONCE);
  }

  @Test
  void aDoubtGrowsWhileTheNodeKeepsLosing() {
    Doubts doubts = new Doubts(() -> now);
    assertThat(IntStream.range(0, 6).mapToLong(_ -> millisOfDoubt(doubts)).toArray())
        .containsExactly(100, 400, 1600, 6400, 10_000, 10_000);
    doubts.kept("n");
    assertThat(millisOfDoubt(doubts)).isEqualTo(100);
  }

  @Test
  void aReadIsAnsweredWhileItsFirstTwoHoldersStillHang() {
    try (StoreFixture fixture = new StoreFixture(root, 5, false)) {
      FileRef file = fixture.save("n0", CONTENT);
      FileStore reader = fixture.store(fixture.outsider(file));
      fixture.hung.addAll(file.holders().subList(0, 2));
      for (int i = 0; i < 4; i++) {
        assertThat(reader.read(file)).isEqualTo(CONTENT);
      }
    }
  }

  @Test
  void aHedgedSaveStillHasThreeCopies() {
    try (StoreFixture fixture = new StoreFixture(root, 5, false, ReplicaWriter.SHORTEST_HEDGE)) {
      IntStream.range(0, 10).forEach(_ -> fixture.save("n0", CONTENT));
      fixture.hung.add("n1");
      for (int i = 0; i < 10; i++) {
        FileRef file = fixture.save("n0", CONTENT);
        assertThat(file.holders()).hasSizeGreaterThanOrEqualTo(3).doesNotContain("n1");
        assertThat(fixture.goodCopies(file)).containsAll(file.holders());
      }
    }
  }

  /** By its own doubling delays alone, the save would take half an hour. */
  @Test
  @Timeout(120)
  void aSaveLeavesTheNodesThatGoDownUnderIt() {
    try (StoreFixture fixture = new StoreFixture(root, 15, false)) {
      Set<String> victims = ConcurrentHashMap.newKeySet();
      AtomicInteger left = new AtomicInteger(10);
      CompletableFuture<Boolean> over = new CompletableFuture<>();
      for (String node : IntStream.range(1, 15).mapToObj(number -> "n" + number).toList()) {
        fixture.beforeSync.put(
            node,
            () -> {
              synchronized (victims) {
                if (left.getAndDecrement() <= 0) {
                  return;
                }
                victims.add(node);
                fixture.cluster.setUp(node, false);
              }
              over.join();
            });
      }
      try {
        FileRef file = fixture.save("n0", CONTENT);

        assertThat(victims).hasSize(10).doesNotContainAnyElementsOf(file.holders());
        assertThat(fixture.goodCopies(file)).containsAll(file.holders()).hasSizeGreaterThan(2);
      } finally {
        over.completeExceptionally(Failure.notNow("it is down"));
      }
    }
  }

  @Test
  void aSlowNodeGetsReadsAndCopiesOnlyIfNoOtherCanTakeThem() {
    try (StoreFixture fixture = new StoreFixture(root, 4, false)) {
      FileRef old = fixture.save("n0", CONTENT);
      String outsider = fixture.outsider(old);
      fixture.cluster.setSlow("n0", Slowness.READS);
      fixture.calls.clear();
      for (int i = 0; i < 20; i++) {
        assertThat(fixture.store(outsider).read(old)).isEqualTo(CONTENT);
      }
      assertThat(fixture.store("n0").read(old)).isEqualTo(CONTENT);
      assertThat(fixture.save("n0", CONTENT).holders()).containsExactlyInAnyOrder("n1", "n2", "n3");
      assertThat(fixture.calls)
          .noneMatch(call -> call.contains(" n0 store."))
          .anyMatch(call -> call.matches("n0 n. store.read"));

      fixture.kill(outsider);
      assertThat(fixture.save("n0", CONTENT).holders()).hasSize(3).contains("n0");
      assertThat(fixture.store("n0").read(old.heldBy(List.of("n0")))).isEqualTo(CONTENT);
    }
  }

  private void transfers(int count, long millis) {
    IntStream.range(0, count).forEach(_ -> delay.took(millis * MILLI, 0));
  }

  private long millisOfDoubt(Doubts doubts) {
    long start = now;
    doubts.overtaken("n", 10 * MILLI);
    while (doubts.has("n")) {
      now += MILLI;
    }
    return (now - start) / MILLI;
  }
}
