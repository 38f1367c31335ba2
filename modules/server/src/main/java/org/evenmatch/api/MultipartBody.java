package org.evenmatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import org.eclipse.jetty.util.SearchPattern;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;

/**
 * Cuts a multipart body at its boundaries. The search skips most bytes, where that of Commons
 * FileUpload looks at each. See journal/cheap-loads.md.
 *
 * <p>A malformed body gives an {@link IOException} whose cause is a {@link Failure}.
 */
final class MultipartBody {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 16 << 10;
  private static final int EMPTY_LINE = 0x0D0A0D0A;

  private final InputStream body;
  private final SearchPattern delimiter;
  private final byte[] buffer;
  private int start;
  private int end;
  private Content current;

  MultipartBody(String boundary, InputStream body) {
    this.body = body;
    delimiter = SearchPattern.compile(("\r\n--" + boundary).getBytes(UTF_8));
    buffer = new byte[BUFFER_BYTES + delimiter.getLength()];
    current = new Content(SearchPattern.compile(("--" + boundary).getBytes(UTF_8)));
  }

  /** Skips the preamble or the rest of a part, and returns whether another part follows. */
  boolean advance() throws IOException {
    while (current.hasMore()) {
      start += current.ready;
      current.ready = 0;
    }
    start += current.terminator.getLength();
    int first = nextByte();
    if (first == '\n' || (first == '\r' && nextByte() == '\n')) {
      return true;
    }
    if (first == '-' && nextByte() == '-') {
      return false;
    }
    throw malformed("unexpected characters follow a boundary");
  }

  /** Reads the next part's headers, after which {@link #content} is that part's. */
  String readHeaders() throws IOException {
    ByteWriter headers = new ByteWriter();
    for (int latest = 0; latest != EMPTY_LINE; ) {
      if (headers.size() == HEADER_BYTES) {
        throw malformed("a part's headers are over the limit of " + HEADER_BYTES + " bytes");
      }
      latest = (latest << Byte.SIZE) | nextByte();
      headers.writeByte(latest);
    }
    current = new Content(delimiter);
    return new String(headers.array(), 0, headers.size(), UTF_8);
  }

  InputStream content() {
    return current;
  }

  private int nextByte() throws IOException {
    while (start == end) {
      fill();
    }
    return buffer[start++] & 0xFF;
  }

  private void fill() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    int count = body.read(buffer, end, buffer.length - end);
    if (count < 0) {
      throw malformed("it ends before its last boundary");
    }
    end += count;
  }

  private static IOException malformed(String cause) {
    return new IOException(Failure.badInput("the multipart request is malformed: " + cause));
  }

  private final class Content extends InputStream {
    private final SearchPattern terminator;

    /** How many of the buffer's next bytes are known to be content. */
    private int ready;

    private boolean terminated;

    Content(SearchPattern terminator) {
      this.terminator = terminator;
    }

    @Override
    public int read() throws IOException {
      if (!hasMore()) {
        return -1;
      }
      ready--;
      return nextByte();
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (length > 0 && !hasMore()) {
        return -1;
      }
      int count = Math.min(length, ready);
      System.arraycopy(buffer, start, bytes, offset, count);
      start += count;
      ready -= count;
      return count;
    }

    private boolean hasMore() throws IOException {
      while (ready == 0 && !terminated) {
        if (end - start < terminator.getLength()) {
          fill();
        } else {
          int at = terminator.match(buffer, start, end - start);
          terminated = at >= 0;
          ready = (terminated ? at : end - terminator.getLength() + 1) - start;
        }
      }
      return ready > 0;
    }
  }
}
