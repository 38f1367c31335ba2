package org.evenmatch.dataset.segment;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * Where a segment or an index file is stored.
 *
 * @param extent its place in a pack, or null if it is the whole file
 */
public record Part(FileRef file, @Nullable Extent extent) {
  public int size() {
    return extent == null ? file.size() : extent.size();
  }

  public FileRange range() {
    return new FileRange(file, extent == null ? 0 : extent.offset(), size());
  }

  /** The same without the file's holders, as data sets list it. */
  public Part bare() {
    return new Part(file.heldBy(List.of()), extent);
  }

  public byte[] read(FileSource files) {
    return extent == null ? files.read(file) : files.read(file, extent.offset(), extent.size());
  }

  /** A source whose offsets count from the part's start. It fetches a small part only once. */
  public FileSource open(FileSource files) {
    if (extent == null) {
      return StoredFiles.prefetchIfSmall(files, file);
    }
    byte[] whole = read(files);
    return (_, offset, length) -> Arrays.copyOfRange(whole, offset, offset + length);
  }
}
