package org.evenmatch.dataset.segment;

import java.util.Arrays;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/** What the readers of stored files share. */
public final class StoredFiles {
  private static final int SMALL_BYTES = 32 << 10;

  private StoredFiles() {}

  /** A source for one file, which fetches a small file once instead of range by range. */
  static FileSource prefetchIfSmall(FileSource files, FileRef file) {
    return file.size() > SMALL_BYTES ? files : prefetch(files, file);
  }

  /** A source for one file, which it fetches whole. */
  public static FileSource prefetch(FileSource files, FileRef file) {
    byte[] whole = files.read(file);
    return (_, offset, length) -> Arrays.copyOfRange(whole, offset, offset + length);
  }

  public static void checkVersion(FileRef file, int found, int known) {
    if (found != known) {
      throw Failure.damaged(
          "file %s has format version %d, and this release reads version %d"
              .formatted(file.name(), found, known));
    }
  }
}
