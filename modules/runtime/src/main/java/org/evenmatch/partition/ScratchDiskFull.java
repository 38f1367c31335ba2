package org.evenmatch.partition;

import java.nio.file.Path;

/** This node's own disk refused a scratch file. */
public final class ScratchDiskFull extends RuntimeException {
  ScratchDiskFull(Path folder, Exception cause) {
    super("no room for scratch files in %s: %s".formatted(folder, cause.getMessage()), cause);
  }
}
