package org.evenmatch.dataset.index;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/** Makes each read once, for look-ups that meet the same pages of an index. It forgets nothing. */
public final class RememberedReads implements FileSource {
  private record Read(String file, int offset, int length) {}

  private final FileSource files;
  private final Map<Read, byte[]> reads = new ConcurrentHashMap<>();

  public RememberedReads(FileSource files) {
    this.files = files;
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    return reads.computeIfAbsent(
        new Read(file.name(), offset, length), _ -> files.read(file, offset, length));
  }
}
