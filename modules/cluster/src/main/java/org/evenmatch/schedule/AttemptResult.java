package org.evenmatch.schedule;

import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/** How an attempt ended. */
public sealed interface AttemptResult {
  /** The digest is zero if it wrote no partitions. */
  record Done(byte[] summary, long digest, List<FileRef> files, long comparisons)
      implements AttemptResult {}

  /**
   * If a stored file could not be read, {@code file} names it.
   *
   * @param outOfMemory whether the heap was too small for this task alone
   */
  record Failed(Failure.Kind kind, String message, @Nullable String file, boolean outOfMemory)
      implements AttemptResult {
    public Failed(Failure.Kind kind, String message, @Nullable String file) {
      this(kind, message, file, false);
    }
  }

  /**
   * The partitions on {@code node} could not be read.
   *
   * @param late whether they were only far later than all others, and a next attempt will wait
   */
  record InputLost(String node, String message, boolean late) implements AttemptResult {
    public InputLost(String node, String message) {
      this(node, message, false);
    }
  }
}
