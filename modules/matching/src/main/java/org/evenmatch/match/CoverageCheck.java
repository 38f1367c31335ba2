package org.evenmatch.match;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.Checksum;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.base.Failure;
import org.evenmatch.plan.Planner;

/** Checks each stage of a job against the one before, so that no lost or doubled work commits. */
final class CoverageCheck {
  private CoverageCheck() {}

  /** Every member that the matrix counts has been gathered, if all blocks were to be. */
  static void checkGathered(AnalysisRound round, List<StoredBlock.Piece> pieces) {
    for (StoredBlock.Piece piece : pieces) {
      requireEqual(
          "members of a big block", piece.stretch().members(), piece.gathered().members().count());
    }
    if (round.layout().withFields()) {
      requireEqual(
          "big keys",
          Checksum.sum(round.summaries().map(KeyWork.Summary::big)),
          Checksum.sum(pieces.stream().map(piece -> piece.gathered().members())));
    }
  }

  /** A block's sub-blocks hold its members, and its tiles the pairs that the matrix gives it. */
  static void checkSplit(BlockDistributionMatrix.Row row, SplitBlock block) {
    if (row.ownedAtMost() > 0) {
      requireEqual(
          "members of sub-blocks",
          row.size(),
          block.subBlocks().stream().mapToInt(SubBlock::size).sum());
    }
    if (row.sets() != null) {
      requireEqual("pairs of tiles", row.ownedAtMost(), block.block().owned());
    }
  }

  /** The tasks hold every tile that owns a pair, once. */
  static void checkPlan(List<Planner.HeavyBlock> blocks, List<Planner.TileTask> tasks) {
    record Cut(int block, int tile, long position) {}
    Set<Cut> starts = new HashSet<>();
    Set<Cut> ends = new HashSet<>();
    List<long[]> left = blocks.stream().map(block -> block.tiles().clone()).toList();
    for (Planner.TileTask task : tasks) {
      for (Planner.Tile tile : task.tiles()) {
        int index = OwnedPairs.tileIndex(tile.row(), tile.column());
        left.get(task.block())[index] -= tile.pairs();
        if (tile.before() > 0) {
          starts.add(new Cut(task.block(), index, tile.before()));
        }
        if (tile.after() > 0) {
          ends.add(new Cut(task.block(), index, tile.before() + tile.pairs()));
        }
      }
    }
    requireEqual("cuts between strips", ends, starts);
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
