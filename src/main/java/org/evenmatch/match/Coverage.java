package org.evenmatch.match;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.analysis.Counts;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.base.Failure;
import org.evenmatch.plan.Planner;

/** Checks each stage of a job against the one before, so that no lost or doubled work commits. */
final class Coverage {
  private Coverage() {}

  /** Every entry that was sent has been counted. */
  static void checkCounts(List<KeyWork.Summary> sent, List<Counts> counted) {
    requireEqual(
        "keys",
        sent.stream().mapToLong(KeyWork.Summary::entries).sum(),
        counted.stream()
            .flatMap(counts -> counts.classes().stream())
            .mapToLong(counts -> counts.all().members())
            .sum());
    requireEqual(
        "digest of keys",
        sent.stream().mapToLong(KeyWork.Summary::digest).sum(),
        counted.stream().mapToLong(Counts::digest).sum());
  }

  /** The tasks hold every tile that owns a pair, once. */
  static void checkPlan(List<Planner.HeavyBlock> blocks, List<Planner.TileTask> tasks) {
    List<long[]> left = blocks.stream().map(block -> block.tiles().clone()).toList();
    for (Planner.TileTask task : tasks) {
      for (Planner.Tile tile : task.tiles()) {
        left.get(task.block())[OwnedPairs.tileIndex(tile.row(), tile.column())] -= tile.pairs();
      }
    }
    requireEqual(
        "tiles not planned once",
        0L,
        left.stream().flatMapToLong(Arrays::stream).filter(pairs -> pairs != 0).count());
  }

  static <T> void requireEqual(String what, T expected, T found) {
    if (!expected.equals(found)) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "coverage check failed for " + what + ": expected " + expected + ", found " + found);
    }
  }
}
