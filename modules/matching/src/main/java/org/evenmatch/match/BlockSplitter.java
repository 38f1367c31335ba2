package org.evenmatch.match;

import java.util.List;
import java.util.Map;
import org.evenmatch.analysis.Key;
import org.evenmatch.plan.Granularity;

/** A round's stages for its big blocks, from the matrix to counted tiles. */
sealed interface BlockSplitter permits BigBlocks, ChangedBlocks {
  Granularity granularity();

  /** Waits for the sub-blocks, checks them against the matrix, and counts every tile's pairs. */
  List<SplitBlock> await();

  /** The id of a member of each block that a report may name. */
  Map<Key, String> memberIds();
}
