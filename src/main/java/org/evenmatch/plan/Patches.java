package org.evenmatch.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.analysis.OwnedPairs;

/** Orders a block's tiles so that a run of them covers a squarish patch of the pair triangle. */
final class Patches {
  private Patches() {}

  /**
   * Snakes through bands of rows, each as high as a square of {@code share} pairs. Empty tiles are
   * left out.
   */
  static List<Planner.Tile> order(Planner.HeavyBlock block, double share) {
    int side = block.subBlocks();
    double fullTile = Math.max(Arrays.stream(block.tiles()).max().orElse(1), 1);
    int bands = Math.clamp(Math.round(side / Math.sqrt(share / fullTile)), 1, side);
    List<Planner.Tile> tiles = new ArrayList<>();
    for (int band = 0; band < bands; band++) {
      int top = band * side / bands;
      int bottom = (band + 1) * side / bands;
      for (int step = 0; step < side - top; step++) {
        int column = band % 2 == 0 ? top + step : side - 1 - step;
        for (int row = top; row < Math.min(bottom, column + 1); row++) {
          long pairs = block.tiles()[OwnedPairs.tileIndex(row, column)];
          if (pairs > 0) {
            tiles.add(new Planner.Tile(row, column, pairs));
          }
        }
      }
    }
    return tiles;
  }
}
