package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.EarlierKeySets;
import org.evenmatch.analysis.GatherWork;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.plan.BlockCuts;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Stage;

/**
 * A big block, cut into sub-blocks.
 *
 * @param tiles the owned pairs of each tile, at {@link OwnedPairs#tileIndex}
 * @param cost estimated nanoseconds a pair
 * @param runs where its members' ranks are stored
 */
record SplitBlock(
    BlockDistributionMatrix.Row row,
    List<SubBlock> subBlocks,
    long[] tiles,
    double cost,
    List<Manifest.Run> runs) {

  /**
   * Counts the tiles from the sub-blocks' sets of earlier keys. Without those they are left at 0.
   */
  static SplitBlock of(
      BlockDistributionMatrix.Row row,
      List<SubBlock> subBlocks,
      double cost,
      List<Manifest.Run> runs) {
    long[] tiles = new long[OwnedPairs.tileIndex(0, subBlocks.size())];
    for (int column = 0; row.sets() != null && column < subBlocks.size(); column++) {
      EarlierKeySets right = Objects.requireNonNull(subBlocks.get(column).sets());
      for (int above = 0; above < column; above++) {
        tiles[OwnedPairs.tileIndex(above, column)] =
            Objects.requireNonNull(subBlocks.get(above).sets()).pairsWith(right);
      }
      tiles[OwnedPairs.tileIndex(column, column)] = right.pairsWithin();
    }
    return new SplitBlock(row, subBlocks, tiles, cost, runs);
  }

  /** As it would be cut, from its row alone. The row must have its sets. */
  static SplitBlock imagine(BlockDistributionMatrix.Row row, int subBlockSize) {
    long count = row.ownedAtMost() == 0 ? 0 : Math.ceilDiv(row.size(), subBlockSize);
    List<SubBlock> subBlocks = new ArrayList<>();
    for (long number = 0; number < count; number++) {
      long from = number * row.size() / count;
      long to = (number + 1) * row.size() / count;
      subBlocks.add(
          new SubBlock(
              (int) (to - from), Objects.requireNonNull(row.sets()).range(from, to), List.of()));
    }
    return of(row, subBlocks, 1, List.of());
  }

  /** From its gathered stretches, in their order. */
  static SplitBlock assemble(BlockDistributionMatrix.Row row, List<Piece> pieces) {
    List<List<SubBlock.Slice>> slices = new ArrayList<>();
    List<Manifest.Run> runs = new ArrayList<>();
    double cost = 0;
    for (Piece piece : pieces) {
      List<FileRef> files = piece.task.files();
      for (int number = 0; number < piece.gathered.runs().size(); number++) {
        GatherWork.Run run = piece.gathered.runs().get(number);
        int first = piece.stretch.runs().get(number).firstSubBlock();
        int[] sizes = run.slices().stream().mapToInt(GatherWork.Slice::members).toArray();
        while (slices.size() < first + sizes.length) {
          slices.add(new ArrayList<>());
        }
        for (int slice = 0; slice < sizes.length; slice++) {
          GatherWork.Slice place = run.slices().get(slice);
          if (place.members() > 0) {
            slices
                .get(first + slice)
                .add(new SubBlock.Slice(place, files.get(place.file()), piece.task.worker()));
          }
        }
        int members = Arrays.stream(sizes).sum();
        FileRange ranks =
            new FileRange(files.getLast(), run.ranksOffset(), members * Integer.BYTES);
        runs.add(new Manifest.Run(ranks, first, sizes));
        cost += (double) run.cost() * members / row.size();
      }
    }
    return of(row, slices.stream().map(SplitBlock::subBlock).toList(), cost, runs);
  }

  /** A stretch, as a gather task found it. */
  record Piece(BlockCuts.Stretch stretch, GatherWork.Gathered gathered, Stage.Accepted<?> task) {}

  private static SubBlock subBlock(List<SubBlock.Slice> slices) {
    EarlierKeySets.Builder sets = new EarlierKeySets.Builder();
    slices.forEach(slice -> sets.add(slice.place().sets()));
    return new SubBlock(
        slices.stream().mapToInt(slice -> slice.place().members()).sum(), sets.build(), slices);
  }

  Block block() {
    return new Block(row.key().high(), row.key().low(), row.size(), Arrays.stream(tiles).sum());
  }

  /** The worker that gathered all of it, or none. */
  Optional<String> home() {
    List<String> workers =
        subBlocks.stream()
            .flatMap(subBlock -> subBlock.slices().stream())
            .map(SubBlock.Slice::worker)
            .distinct()
            .toList();
    return workers.size() == 1 ? Optional.of(workers.getFirst()) : Optional.empty();
  }
}
