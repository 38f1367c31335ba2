package org.evenmatch.storage;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.commons.io.input.RandomAccessFileInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one part of an upload. Those beyond the first megabytes wait in a temporary file.
 */
final class PartBuffer implements Closeable {
  private static final int HEAP_BYTES = 8 << 20;

  private byte[] head = new byte[0];
  private @Nullable RandomAccessFile rest;
  private int size;

  int size() {
    return size;
  }

  void write(byte[] bytes, int from, int length) throws IOException {
    int inHead = Math.clamp(HEAP_BYTES - size, 0, length);
    if (inHead > 0) {
      if (size + inHead > head.length) {
        head = Arrays.copyOf(head, Math.clamp(2L * head.length, size + inHead, HEAP_BYTES));
      }
      System.arraycopy(bytes, from, head, size, inHead);
    }
    if (inHead < length) {
      RandomAccessFile file = rest();
      file.seek(size + inHead - HEAP_BYTES);
      file.write(bytes, from + inHead, length - inHead);
    }
    size += length;
  }

  /** The file has no name, so a command that is killed leaves nothing behind. */
  private RandomAccessFile rest() throws IOException {
    if (rest == null) {
      Path file = Files.createTempFile("evenmatch-part", "");
      try {
        rest = new RandomAccessFile(file.toFile(), "rw");
      } finally {
        Files.delete(file);
      }
    }
    return rest;
  }

  /** Reads from the first byte on. Only the latest stream may be used. */
  InputStream read() throws IOException {
    InputStream first = new ByteArrayInputStream(head, 0, Math.min(size, HEAP_BYTES));
    if (size <= HEAP_BYTES) {
      return first;
    }
    RandomAccessFile file = rest();
    file.setLength(size - HEAP_BYTES);
    file.seek(0);
    return new SequenceInputStream(
        first, RandomAccessFileInputStream.builder().setRandomAccessFile(file).get());
  }

  void clear() {
    size = 0;
  }

  @Override
  public void close() throws IOException {
    if (rest != null) {
      rest.close();
    }
  }
}
