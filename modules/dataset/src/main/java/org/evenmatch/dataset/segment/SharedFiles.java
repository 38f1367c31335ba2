package org.evenmatch.dataset.segment;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** Fetches a file only once if a task reads many small pieces of it, as it does of a pack. */
public final class SharedFiles implements FileSource {
  /** A call to another node costs about as much as this many bytes. */
  static final int CALL_BYTES = 32 << 10;

  private static final int MOST_BYTES = 8 << 20;

  private final FileSource files;
  private final Map<String, Integer> uses = new HashMap<>();
  private final Map<String, byte[]> fetched = new HashMap<>();
  private long room = MOST_BYTES;

  /** {@code planned} names a file once for each piece that will be read from it. */
  public SharedFiles(FileSource files, Stream<FileRef> planned) {
    this.files = files;
    planned.forEach(file -> uses.merge(file.name(), 1, Integer::sum));
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    long others = uses.getOrDefault(file.name(), 1) - 1L;
    byte[] whole = others * CALL_BYTES < file.size() ? null : whole(file);
    return whole == null
        ? files.read(file, offset, length)
        : Arrays.copyOfRange(whole, offset, offset + length);
  }

  private synchronized byte @Nullable [] whole(FileRef file) {
    if (!fetched.containsKey(file.name()) && file.size() <= room) {
      fetched.put(file.name(), files.read(file));
      room -= file.size();
    }
    return fetched.get(file.name());
  }
}
