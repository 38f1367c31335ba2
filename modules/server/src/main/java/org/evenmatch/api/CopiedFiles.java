package org.evenmatch.api;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.service.load.Datasets;

/**
 * The files of a request, which can be read any number of times. Unless they are small, they lie in
 * one temporary file.
 */
final class CopiedFiles implements Closeable {
  /** What a file counts for beside its bytes and its name, so that empty ones are bounded too. */
  private static final int ENTRY_BYTES = 64;

  private static final int MOST_NAME_BYTES = 2 << 20;

  /** Creating a file may wait for the disk's journal. */
  static final int SMALL_BYTES = 16 << 10;

  record Entry(String name, long start, long length) {}

  private final List<Entry> entries = new ArrayList<>();

  private final Runnable admission;
  private final TemporaryFile copy;
  private boolean small = true;

  /** The admission may wait, and comes before the disk is used. */
  CopiedFiles(Path scratch, Runnable admission) {
    this.admission = admission;
    copy = TemporaryFile.in(scratch, SMALL_BYTES);
  }

  void addAll(Iterator<Datasets.File> files, long mostBytes, Supplier<Failure> tooLong)
      throws IOException {
    long names = 0;
    while (files.hasNext()) {
      Datasets.File file = files.next();
      long start = copy.size();
      long length = append(file.bytes(), mostBytes - start + 1);
      if (start + length > mostBytes) {
        throw tooLong.get();
      }
      names += ENTRY_BYTES + file.name().length();
      admitBeyondSmall(names);
      if (names > MOST_NAME_BYTES) {
        throw Failure.badInput(
            "the names of the request's files are over the limit of %d MiB; send an archive"
                .formatted(MOST_NAME_BYTES >> 20));
      }
      entries.add(new Entry(file.name(), start, length));
    }
  }

  private long append(InputStream bytes, long most) throws IOException {
    byte[] head =
        bytes.readNBytes(
            Math.clamp(SMALL_BYTES + 1 - copy.size(), 0, (int) Math.min(most, SMALL_BYTES + 1)));
    admitBeyondSmall(copy.size() + head.length);
    copy.append(head, 0, head.length);
    if (copy.size() <= SMALL_BYTES) {
      return head.length;
    }
    return head.length + IOUtils.copyLarge(bytes, copy.output(), 0, most - head.length);
  }

  private void admitBeyondSmall(long bytes) {
    if (small && bytes > SMALL_BYTES) {
      admission.run();
      small = false;
    }
  }

  boolean areSmall() {
    return small;
  }

  List<Entry> entries() {
    return entries;
  }

  InputStream open(Entry file) {
    return copy.open(file.start(), file.length());
  }

  @Override
  public void close() {
    copy.close();
  }
}
