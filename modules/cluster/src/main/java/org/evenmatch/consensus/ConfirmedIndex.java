package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evenmatch.base.SyncedFiles;

/**
 * The last entry that a lone voter has confirmed. Without it, a log whose end was zeroed would pass
 * for one whose last write was cut off. The file has the index and its complement, big-endian.
 */
final class ConfirmedIndex {
  private static final String FILE = "confirmed";
  private static final int BYTES = 2 * Long.BYTES;

  private ConfirmedIndex() {}

  /** Writes in place, which needs no room after the first time. */
  static void write(Path log, long index) throws IOException {
    try (FileChannel file = SyncedFiles.openPrivate(log.resolve(FILE))) {
      file.write(ByteBuffer.allocate(BYTES).putLong(index).putLong(~index).flip(), 0);
      file.force(false);
    }
  }

  /** Gives -1 if the file is missing, as up to format 6, or damaged. */
  static long read(Path log) throws IOException {
    if (Files.notExists(log.resolve(FILE))) {
      return -1;
    }
    ByteBuffer stored = ByteBuffer.wrap(Files.readAllBytes(log.resolve(FILE)));
    boolean whole = stored.limit() == BYTES && stored.getLong(0) == ~stored.getLong(Long.BYTES);
    return whole ? stored.getLong(0) : -1;
  }
}
