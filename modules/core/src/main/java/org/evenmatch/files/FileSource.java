package org.evenmatch.files;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads stored files, from the local disk where it can. Every byte returned passed a checksum. */
public interface FileSource {
  /** Throws a {@code Failure}, NOT_NOW or DAMAGED, that names the file if no copy can be read. */
  byte[] read(FileRef file, int offset, int length);

  /**
   * Reads a small range that is often read again, such as a block of an index. A source may keep it
   * for other readers, so the caller must not change it.
   */
  default byte[] readShared(FileRef file, int offset, int length) {
    return read(file, offset, length);
  }

  /** Whether {@link #readShared} is known to need no other node for a range. It is only a hint. */
  default boolean isAtHand(FileRef file, int offset, int length) {
    return false;
  }

  /** Reads several ranges. A source may overlap their waits. */
  default List<byte[]> readAll(List<FileRange> ranges) {
    return ranges.stream().map(range -> range.read(this)).toList();
  }

  /** What runs look-ups on the nodes that hold their files, or null if all must be read here. */
  default FileWork.@Nullable Runner holders() {
    return null;
  }

  default byte[] read(FileRef file) {
    return read(file, 0, file.size());
  }
}
