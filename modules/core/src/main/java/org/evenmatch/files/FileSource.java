package org.evenmatch.files;

import java.util.List;

/** Reads stored files, from the local disk where it can. Every byte returned passed a checksum. */
public interface FileSource {
  /** Throws a {@code Failure}, NOT_NOW or DAMAGED, that names the file if no copy can be read. */
  byte[] read(FileRef file, int offset, int length);

  /** Reads several ranges. A source may overlap their waits. */
  default List<byte[]> readAll(List<FileRange> ranges) {
    return ranges.stream().map(range -> range.read(this)).toList();
  }

  default byte[] read(FileRef file) {
    return read(file, 0, file.size());
  }
}
