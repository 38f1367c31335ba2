package org.evenmatch.match;

import org.evenmatch.analysis.SizeClass;
import org.evenmatch.job.ScoreModel;

/**
 * What whole blocks cost in a job that compares so many fields. Each figure is a line through
 * measurements with 5 fields and with 58; journal/small-blocks.md has them.
 */
record LightCosts(int fields) {
  /** The highest {@link #tileSize}. The pairs of a smaller block are listed with a bit for each. */
  static final int MOST_TILE_SIZE = SizeClass.SMALL + 1;

  static LightCosts of(ScoreModel model) {
    return new LightCosts(model.fields().size());
  }

  /** From this size on, a block repays the set-up of a tile. */
  int tileSize() {
    return Math.min(MOST_TILE_SIZE, 24 + fields);
  }
}
