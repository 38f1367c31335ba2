package org.evenmatch.files;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Fetches many small ranges side by side, and neighbours in a file together. Their readers would
 * ask for each in turn, and several times. All else is read as usual.
 */
public class FetchedRanges implements FileSource {
  private static final int SMALL_BYTES = 256 << 10;
  private static final int MOST_BYTES = 2 << 20;
  private static final int GAP_BYTES = 16 << 10;
  private static final int READS_AT_ONCE = 512;

  private final FileSource files;
  private final Map<String, NavigableMap<Integer, byte[]>> fetched = new HashMap<>();

  public FetchedRanges(FileSource files, Collection<FileRange> wanted) {
    this.files = files;
    for (List<FileRange> some :
        joined(wanted).stream().gather(Gatherers.windowFixed(READS_AT_ONCE)).toList()) {
      Iterator<byte[]> contents = files.readAll(some).iterator();
      for (FileRange range : some) {
        fetched
            .computeIfAbsent(range.file().name(), _ -> new TreeMap<>())
            .put(range.offset(), contents.next());
      }
    }
  }

  private static List<FileRange> joined(Collection<FileRange> wanted) {
    List<FileRange> sorted =
        wanted.stream()
            .filter(range -> range.length() <= SMALL_BYTES)
            .sorted(
                Comparator.comparing((FileRange range) -> range.file().name())
                    .thenComparingInt(FileRange::offset))
            .toList();
    List<FileRange> joined = new ArrayList<>();
    long room = MOST_BYTES;
    for (int at = 0; at < sorted.size() && room > 0; at++) {
      FileRange next = sorted.get(at);
      if (!joined.isEmpty() && isNear(joined.getLast(), next)) {
        FileRange last = joined.removeLast();
        room += last.length();
        int length = Math.max(last.length(), next.offset() + next.length() - last.offset());
        next = new FileRange(last.file(), last.offset(), length);
      }
      joined.add(next);
      room -= next.length();
    }
    return joined;
  }

  private static boolean isNear(FileRange last, FileRange next) {
    return last.file().name().equals(next.file().name())
        && next.offset() <= last.offset() + last.length() + GAP_BYTES;
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    byte[] bytes = fromFetched(file, offset, length);
    return bytes != null ? bytes : files.read(file, offset, length);
  }

  @Override
  public byte[] readShared(FileRef file, int offset, int length) {
    byte[] bytes = fromFetched(file, offset, length);
    return bytes != null ? bytes : files.readShared(file, offset, length);
  }

  private byte @Nullable [] fromFetched(FileRef file, int offset, int length) {
    NavigableMap<Integer, byte[]> ofFile = fetched.get(file.name());
    Map.Entry<Integer, byte[]> range = ofFile == null ? null : ofFile.floorEntry(offset);
    return range == null || offset + length > range.getKey() + range.getValue().length
        ? null
        : Arrays.copyOfRange(
            range.getValue(), offset - range.getKey(), offset - range.getKey() + length);
  }
}
