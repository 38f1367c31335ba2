package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.match.RoundNights.Reference;
import org.evenmatch.match.RoundNights.Shape;
import org.evenmatch.match.RoundNights.Version;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Nights of changes, each scored by a change round that builds on the night before. */
class ChangeRoundTest {
  private static final int SEEDS = Integer.getInteger("rounds.seeds", 24);
  private static final int NIGHTS = 5;

  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachNightEqualsBruteForce(int seed) {
    Shape shape = List.of(Shape.values()).get(seed % Shape.values().length);
    Random random = new Random(new SplittableRandom(seed).nextLong());
    RoundNights nights = nights(shape, random, new int[] {12, 100, 300}[random.nextInt(3)]);
    LocalFlows flows =
        new LocalFlows(
            new int[] {1, 2, 5, 9}[random.nextInt(4)],
            random.nextInt(4) == 0 ? 3000 : 64 << 20,
            files);
    int missed = random.nextInt(4);
    nights.first(
        flows, keys -> keys.stream().filter(key -> Math.floorMod(key.low(), 2) < missed).toList());
    for (int night = 0; night < NIGHTS; night++) {
      Map<String, Version> before = nights.live;
      switch (random.nextInt(7)) {
        case 0 -> nights.undo();
        case 1 -> nights.dump();
        case 2 -> nights.growBlock(nights.size / 2);
        default -> nights.change(1 + random.nextInt(random.nextBoolean() ? 4 : nights.size / 4));
      }
      MatchPass pass = nights.next(flows);
      Reference came = nights.pairsOfOwnVersions(nights.live, before);
      assertThat(nights.read(pass.manifest().sources()).equals(came.pairs()))
          .as("the layer")
          .isTrue();
      Reference went = nights.pairsOfOwnVersions(before, nights.live);
      assertThat(pass.gone().byScore()).isEqualTo(went.scores().byScore());
      assertThat(nights.comparisons.getSum()).isEqualTo(came.pairs().size() + went.pairs().size());
      nights.checkIndex();
      nights.checkTables();
    }
    AnalysisReport found = nights.last.findings();
    nights.first(flows, keys -> keys);
    assertThat(found)
        .usingRecursiveComparison()
        .comparingOnlyFields("records", "pairs", "fields", "rules", "keyless")
        .isEqualTo(nights.last.findings());
  }

  /** Few is one version in 200, and a change makes up to two. */
  @ParameterizedTest
  @CsvSource({"LARGE, 2", "WIDE_AND_LARGE, 2", "LARGE, 3", "WIDE_AND_LARGE, 3", "LARGE, 60"})
  void thePartnersOfFewChangesTravelWhole(Shape shape, int changes) {
    RoundNights nights = nights(shape, new Random(changes), changes == 3 ? 1800 : 1500);
    LocalFlows flows = new LocalFlows(3, files);
    nights.first(flows, keys -> keys);

    for (int night = 0; night < 3; night++) {
      Map<String, Version> before = nights.live;
      nights.change(changes);
      MatchPass pass = nights.next(flows);

      assertThat(nights.read(pass.manifest().sources()))
          .isEqualTo(nights.pairsOfOwnVersions(nights.live, before).pairs());
      assertThat(pass.gone().byScore())
          .isEqualTo(nights.pairsOfOwnVersions(before, nights.live).scores().byScore());
      assertThat(nights.layout.keysFirst()).isEqualTo(changes > 3);
    }
  }

  @Test
  void aBlockThatGrowsIntoAGiantIsSplitEvenly() {
    RoundNights nights = nights(Shape.PLAIN, new Random(1), 300);
    LocalFlows flows = new LocalFlows(8, files);
    nights.first(flows, keys -> keys);
    int bigKeys = nights.last.analysis().big().size();
    nights.growBlock(1500);
    assertThat(nights.next(flows).analysis().big().size()).isGreaterThan(bigKeys);
    assertThat(nights.balance()).isLessThan(1.25);
  }

  @ParameterizedTest
  @CsvSource({"5, 6", "5, 200", "40, 30", "40, 200", "100, 100", "300, 100"})
  void workersGetEqualShares(int workers, int changes) {
    RoundNights nights = nights(Shape.PLAIN, new Random(workers + changes), 6000);
    LocalFlows flows = new LocalFlows(workers, files);
    nights.first(flows, keys -> keys);
    nights.change(changes);
    nights.next(flows);
    assertThat(nights.balance()).isLessThan(1.25);
  }

  @ParameterizedTest
  @CsvSource({"40, true", "1500, false"})
  void onlyFewChangesGiveStoredBlocksAPassOfTheirOwn(int changes, boolean ownPass) {
    RoundNights nights = nights(Shape.PLAIN, new Random(changes), 6000);
    LocalFlows flows = new LocalFlows(3, files);
    nights.first(flows, keys -> keys);
    Map<String, Version> before = nights.live;
    nights.change(changes);
    MatchPass pass = nights.next(flows);

    assertThat(nights.stages.contains("change-stored-tiles")).isEqualTo(ownPass);
    assertThat(nights.read(pass.manifest().sources()))
        .isEqualTo(nights.pairsOfOwnVersions(nights.live, before).pairs());
    assertThat(pass.gone().byScore())
        .isEqualTo(nights.pairsOfOwnVersions(before, nights.live).scores().byScore());
  }

  @Test
  void theUnchangedMembersOfAGiantDoNotTravel() {
    RoundNights nights = nights(Shape.PLAIN, new Random(2), 10);
    nights.growBlock(3000);
    LocalFlows flows = new LocalFlows(2, files);
    nights.first(flows, keys -> keys.subList(0, 1));
    List<FileRef> segments =
        nights.snapshot().batches().getLast().segments().stream().map(Segment::file).toList();
    nights.growBlock(5);
    segments.forEach(segment -> files.lose(segment.name()));
    assertThat(nights.next(flows).findings().pairs()).isGreaterThanOrEqualTo(3005L * 3004 / 2);
  }

  @Test
  void findsRowsThatAnUndoHasRevived() {
    RoundNights nights = nights(Shape.PLAIN, new Random(4), 100);
    LocalFlows flows = new LocalFlows(2, files);
    nights.change(60);
    nights.first(flows, _ -> List.of());
    nights.undo();
    nights.next(flows);
    Map<String, Version> before = nights.live;
    nights.change(20);
    assertThat(nights.read(nights.next(flows).manifest().sources()))
        .isEqualTo(nights.pairsOfOwnVersions(nights.live, before).pairs());
  }

  @Test
  void eachLayerNamesTheRankListsOfItsBlock() {
    RoundNights nights = nights(Shape.PLAIN, new Random(2), 10);
    nights.growBlock(1000);
    LocalFlows flows = new LocalFlows(2, files);
    nights.first(flows, keys -> keys.subList(0, 1));

    for (int night = 0; night < NIGHTS; night++) {
      nights.growBlock(3);
      nights.load(Map.of("g" + night, Optional.empty()));
      nights.next(flows);
      nights.checkIndex();
    }

    assertThat(nights.stacked.layers()).hasSize(1 + NIGHTS);
  }

  @Test
  void namesANewBatchWithoutKeys() {
    RoundNights nights = nights(Shape.PLAIN, new Random(3), 50);
    LocalFlows flows = new LocalFlows(2, files);
    nights.first(flows, keys -> keys);
    nights.load(Map.of("new", Optional.of(new Version(Map.of()))));
    assertThat(nights.next(flows).findings().keyless().names()).containsExactly("batch 2 of 2");
  }

  @Test
  void aKeylessBatchIsNamedUntilItIsUndoneAndAKeyedOneOnceItsKeysHaveGone() {
    RoundNights nights = nights(Shape.PLAIN, new Random(3), 50);
    LocalFlows flows = new LocalFlows(2, files);
    Optional<Version> keyless = Optional.of(new Version(Map.of()));
    nights.load(
        Map.of("x1", keyless, "x2", Optional.of(new Version(Map.of("work", List.of("w"))))));
    nights.first(flows, keys -> keys);

    nights.load(Map.of("x2", Optional.empty()));
    assertThat(nights.next(flows).findings().keyless().names()).containsExactly("batch 2 of 3");
    nights.change(1);
    assertThat(nights.next(flows).findings().keyless().names()).containsExactly("batch 2 of 4");
    nights.undo();
    nights.undo();
    assertThat(nights.next(flows).findings().keyless().names()).isEmpty();
  }

  private RoundNights nights(Shape shape, Random random, int size) {
    return new RoundNights(shape, random, size, files, scratch);
  }
}
