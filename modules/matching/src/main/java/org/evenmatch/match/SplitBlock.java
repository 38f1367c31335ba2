package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.EarlierKeySets;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.result.Manifest;

/**
 * A big block, cut into sub-blocks.
 *
 * @param mix of its sub-blocks
 * @param tiles the owned pairs of each tile, at {@link OwnedPairs#tileIndex}
 * @param cost estimated nanoseconds a pair
 * @param runs where its members' ranks are stored
 */
record SplitBlock(
    Key key,
    int size,
    List<SubBlock> subBlocks,
    Mix mix,
    long[] tiles,
    double cost,
    List<Manifest.Run> runs) {
  /** A block in which all members meet. */
  static SplitBlock whole(StoredBlock members) {
    return of(members, new Mix(members.subBlocks().size(), 0));
  }

  /**
   * Counts the tiles from the sub-blocks' sets of earlier keys. Without those they are left at 0.
   */
  static SplitBlock of(StoredBlock members, Mix mix) {
    List<SubBlock> subBlocks = members.subBlocks();
    long[] tiles = new long[OwnedPairs.tileIndex(0, subBlocks.size())];
    SplitBlock block =
        new SplitBlock(
            members.key(), members.size(), subBlocks, mix, tiles, members.cost(), members.runs());
    int counted = block.hasSets() ? subBlocks.size() : 0;
    for (int column = 0; column < counted; column++) {
      EarlierKeySets right = Objects.requireNonNull(subBlocks.get(column).sets());
      for (int row = 0; row <= column; row++) {
        if (mix.meet(row, column)) {
          tiles[OwnedPairs.tileIndex(row, column)] =
              row == column
                  ? right.pairsWithin()
                  : Objects.requireNonNull(subBlocks.get(row).sets()).pairsWith(right);
        }
      }
    }
    return block;
  }

  boolean hasSets() {
    return subBlocks.stream().allMatch(subBlock -> subBlock.sets() != null);
  }

  /** The nanoseconds a pair, if each unchanged member takes so many to read and prepare. */
  double costWith(double memberNanos) {
    int unchanged = subBlocks.stream().skip(mix.changed()).mapToInt(SubBlock::size).sum();
    return unchanged == 0 ? cost : cost + memberNanos * unchanged / Math.max(1, block().owned());
  }

  /** Its members, but for those that went. */
  StoredBlock remaining() {
    List<SubBlock> left = new ArrayList<>(subBlocks);
    List<SubBlock> went = left.subList(mix.came(), mix.changed());
    int members = size - went.stream().mapToInt(SubBlock::size).sum();
    went.clear();
    List<Manifest.Run> kept = new ArrayList<>();
    for (Manifest.Run run : runs) {
      switch (mix.kindOf(run.firstSubBlock())) {
        case CAME -> kept.add(run);
        case WENT -> {}
        case UNCHANGED -> kept.add(run.movedBy(-mix.went()));
      }
    }
    return new StoredBlock(key, members, left, cost, kept);
  }

  /** A sub-block's number among the {@link #remaining} ones, or -1. */
  int remainingNumber(int subBlock) {
    return switch (mix.kindOf(subBlock)) {
      case CAME -> subBlock;
      case WENT -> -1;
      case UNCHANGED -> subBlock - mix.went();
    };
  }

  Block block() {
    return new Block(key.high(), key.low(), size, Arrays.stream(tiles).sum());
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
