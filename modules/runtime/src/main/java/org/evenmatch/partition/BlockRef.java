package org.evenmatch.partition;

import java.io.IOException;

/** A {@link PartitionBlock}, or the place of one. */
sealed interface BlockRef permits PartitionBlock, BlockOnDisk {
  /** A block that has at least these partitions' records. */
  PartitionBlock open(int from, int to) throws IOException;
}
