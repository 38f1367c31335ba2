package org.evenmatch.api;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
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

/**
 * The files of a request in one temporary file, from which they can be read any number of times.
 */
final class CopiedFiles implements Closeable {
  /** What a file counts for beside its bytes and its name, so that empty ones are bounded too. */
  private static final int ENTRY_BYTES = 64;

  private static final int MOST_NAME_BYTES = 2 << 20;

  record Entry(String name, long start, long length) {}

  private final List<Entry> entries = new ArrayList<>();
  private final FileChannel copy;

  CopiedFiles(Path scratch) throws IOException {
    copy = NamelessFile.in(SyncedFiles.restoreFolder(scratch));
  }

  void addAll(Iterator<Datasets.File> files, long mostBytes, Supplier<Failure> tooLong)
      throws IOException {
    long names = 0;
    while (files.hasNext()) {
      Datasets.File file = files.next();
      long start = copy.position();
      long length = append(file.bytes(), mostBytes - start + 1);
      if (start + length > mostBytes) {
        throw tooLong.get();
      }
      names += ENTRY_BYTES + file.name().length();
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
      return IOUtils.copyLarge(bytes, Channels.newOutputStream(copy), 0, most);
    } catch (IOException e) {
      if (DiskSpace.ranOut(e)) {
        throw new Failure(
            Failure.Kind.DISK_FULL, "the disk has no room for the request's files", e);
      }
      throw e;
    }
  }

  List<Entry> entries() {
    return entries;
  }

  /** Reads a file from its start. Only one may be read at a time. */
  InputStream open(Entry file) throws IOException {
    return BoundedInputStream.builder()
        .setInputStream(Channels.newInputStream(copy.position(file.start())))
        .setMaxCount(file.length())
        .setPropagateClose(false)
        .get();
  }

  @Override
  public void close() throws IOException {
    copy.close();
  }
}
