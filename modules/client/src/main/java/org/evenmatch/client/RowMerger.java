package org.evenmatch.client;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * Joins the parts of a CSV or JSON export, which arrive at once, into one stream. Only whole rows
 * are passed on, and the parts' headers only once.
 */
final class RowMerger implements AutoCloseable {
  private final OutputStream out;
  private final boolean csv;
  private boolean headerWritten;
  private boolean closed;

  RowMerger(OutputStream out, boolean csv) {
    this.out = out;
    this.csv = csv;
  }

  Client.Sink newPart() {
    return new Part();
  }

  /** Waits for the rows that are being written, and writes no more. */
  @Override
  public synchronized void close() {
    closed = true;
  }

  private synchronized void write(byte[] rows, int headerLength, int length) {
    if (closed) {
      return;
    }
    int from = headerWritten ? headerLength : 0;
    headerWritten = true;
    try {
      out.write(rows, from, length - from);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Part implements Client.Sink {
    private byte[] pending = new byte[0];
    private int size;
    private boolean quoted;
    private boolean inHeader = csv;

    @Override
    public void accept(byte[] bytes, int length) {
      if (size + length > pending.length) {
        pending = Arrays.copyOf(pending, 2 * (size + length));
      }
      System.arraycopy(bytes, 0, pending, size, length);
      int headerEnd = 0;
      int rowsEnd = 0;
      for (int i = 0; i < length; i++) {
        if (bytes[i] == '"') {
          quoted ^= csv;
        } else if (bytes[i] == '\n' && !quoted) {
          rowsEnd = size + i + 1;
          headerEnd = inHeader ? rowsEnd : headerEnd;
          inHeader = false;
        }
      }
      size += length;
      if (rowsEnd > 0) {
        write(pending, headerEnd, rowsEnd);
        size -= rowsEnd;
        System.arraycopy(pending, rowsEnd, pending, 0, size);
      }
    }
  }
}
