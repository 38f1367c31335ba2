package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Path;
import org.evenmatch.membership.NumberFile;

/**
 * The last entry that a lone voter has confirmed, in a {@link NumberFile}. Without it, a log whose
 * end was zeroed would pass for one whose last write was cut off.
 */
final class ConfirmedIndex {
  private static final String FILE = "confirmed";

  private ConfirmedIndex() {}

  static void write(Path log, long index) throws IOException {
    NumberFile.write(log.resolve(FILE), index);
  }

  /** Gives -1 if the file is missing, as up to format 6, or damaged. */
  static long read(Path log) throws IOException {
    return NumberFile.read(log.resolve(FILE), 1).map(numbers -> numbers[0]).orElse(-1L);
  }
}
