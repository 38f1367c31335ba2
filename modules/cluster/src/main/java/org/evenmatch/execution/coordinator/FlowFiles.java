package org.evenmatch.execution.coordinator;

import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/** The store as a flow reads it: side by side, and through a guard that deals with failures. */
record FlowFiles(FileSource store, Guard guard) implements FileSource {
  private static final int READS_AT_ONCE = 256;

  /** Runs a read of these files. */
  interface Guard {
    List<byte[]> needing(List<FileRef> files, Supplier<List<byte[]>> read);
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    return readAll(List.of(new FileRange(file, offset, length))).getFirst();
  }

  @Override
  public boolean isAtHand(FileRef file, int offset, int length) {
    return store.isAtHand(file, offset, length);
  }

  @Override
  public byte[] readShared(FileRef file, int offset, int length) {
    return guard
        .needing(List.of(file), () -> List.of(store.readShared(file, offset, length)))
        .getFirst();
  }

  @Override
  public List<byte[]> readAll(List<FileRange> ranges) {
    return guard.needing(
        ranges.stream().map(FileRange::file).toList(),
        () -> Parallel.map(ranges, READS_AT_ONCE, range -> range.read(store)));
  }
}
