package org.evenmatch.api;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.NamelessFile;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.service.load.Datasets;
import org.jspecify.annotations.Nullable;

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
  private final Path scratch;
  private final Runnable admission;
  private byte[] small = {};
  private @Nullable FileChannel copy;

  /** The admission may wait, and comes before the disk is used. */
  CopiedFiles(Path scratch, Runnable admission) {
    this.admission = admission;
    this.scratch = scratch;
  }

  void addAll(Iterator<Datasets.File> files, long mostBytes, Supplier<Failure> tooLong)
      throws IOException {
    long names = 0;
    while (files.hasNext()) {
      Datasets.File file = files.next();
      long start = copy == null ? small.length : copy.position();
      long length = append(file.bytes(), mostBytes - start + 1);
      if (start + length > mostBytes) {
        throw tooLong.get();
      }
      names += ENTRY_BYTES + file.name().length();
      if (names > SMALL_BYTES && copy == null) {
        copy = spill();
      }
      if (names > MOST_NAME_BYTES) {
        throw Failure.badInput(
            "the names of the request's files are over the limit of %d MiB; send an archive"
                .formatted(MOST_NAME_BYTES >> 20));
      }
      entries.add(new Entry(file.name(), start, length));
    }
  }

  private long append(InputStream bytes, long most) throws IOException {
    try {
      int first = 0;
      if (copy == null) {
        byte[] head = bytes.readNBytes((int) Math.min(most, SMALL_BYTES + 1 - small.length));
        first = head.length;
        small = Arrays.copyOf(small, small.length + first);
        System.arraycopy(head, 0, small, small.length - first, first);
        if (small.length <= SMALL_BYTES) {
          return first;
        }
        copy = spill();
      }
      return first + IOUtils.copyLarge(bytes, Channels.newOutputStream(copy), 0, most - first);
    } catch (IOException e) {
      if (DiskSpace.ranOut(e)) {
        throw new Failure(
            Failure.Kind.DISK_FULL, "the disk has no room for the request's files", e);
      }
      throw e;
    }
  }

  private FileChannel spill() throws IOException {
    admission.run();
    copy = NamelessFile.in(SyncedFiles.restoreFolder(scratch));
    Channels.newOutputStream(copy).write(small);
    return copy;
  }

  boolean areSmall() {
    return copy == null;
  }

  List<Entry> entries() {
    return entries;
  }

  /** Reads a file from its start. Only one may be read at a time. */
  InputStream open(Entry file) throws IOException {
    if (copy == null) {
      return new ByteArrayInputStream(small, (int) file.start(), (int) file.length());
    }
    return BoundedInputStream.builder()
        .setInputStream(Channels.newInputStream(copy.position(file.start())))
        .setMaxCount(file.length())
        .setPropagateClose(false)
        .get();
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(copy);
  }
}
