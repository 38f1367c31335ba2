package org.evenmatch.exchange;

import java.io.IOException;
import java.nio.file.Path;

/** This node's own disk refused a scratch file. */
public final class NoRoom extends RuntimeException {
  NoRoom(Path folder, IOException cause) {
    super(
        "no room for scratch files in %s, which has %d bytes free (%s)"
            .formatted(folder, folder.toFile().getUsableSpace(), cause.getMessage()),
        cause);
  }
}
