package org.evenmatch.exchange;

import java.io.IOException;

/** A {@link Block}, or the place of one. */
sealed interface Stored permits Block, Shelved {
  /** A block that has at least these partitions' records. */
  Block open(int from, int to) throws IOException;
}
