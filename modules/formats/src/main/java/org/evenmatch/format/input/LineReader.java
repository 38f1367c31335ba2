package org.evenmatch.format.input;

import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.Arrays;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;

/** Splits text at LF, CRLF or CR, and holds no more than one record's limit in memory. */
public final class LineReader {
  private final Reader in;
  private char[] buffer = new char[1 << 16];
  private int start;
  private int end;
  private int next;
  private int filled;
  private long number;
  private boolean afterReturn;
  private boolean tooLong;

  public LineReader(Reader in) {
    this(in, 0);
  }

  /** Starts after so many lines. */
  public LineReader(Reader in, long before) {
    this.in = in;
    number = before;
  }

  /** Once the text has ended, its line ends and those before it. */
  public long lineEnds() {
    return number - 1;
  }

  /** Moves to the next line, and tells whether there is one. */
  public boolean advance() throws IOException {
    tooLong = false;
    start = next;
    end = next;
    if (afterReturn && (end < filled || fill()) && buffer[end] == '\n') {
      start = ++end;
    }
    do {
      char[] chars = buffer;
      for (int i = end; i < filled; i++) {
        if (chars[i] <= '\r' && (chars[i] == '\n' || chars[i] == '\r')) {
          afterReturn = chars[i] == '\r';
          end = i;
          next = i + 1;
          number++;
          return true;
        }
      }
      end = filled;
    } while (fill());
    afterReturn = false;
    next = end;
    number++;
    return end > start || tooLong;
  }

  public String text() {
    return chars().toString();
  }

  /** The line, until the next one is read, without the byte order mark of a joined file. */
  public CharBuffer chars() {
    if (isTooLong()) {
      throw BadRecord.tooLarge();
    }
    int from = start < end && buffer[start] == '\uFEFF' ? start + 1 : start;
    return CharBuffer.wrap(buffer, from, end - from);
  }

  private boolean isTooLong() {
    return tooLong || end - start > InputLimits.RECORD_BYTES;
  }

  /** Whether the line runs to the end of the text, without a line end. */
  public boolean isOpen() {
    return next == end;
  }

  public String position() {
    return "line " + number;
  }

  private boolean fill() throws IOException {
    if (end - start > InputLimits.RECORD_BYTES) {
      tooLong = true;
      start = end;
    }
    if (start > 0) {
      System.arraycopy(buffer, start, buffer, 0, end - start);
      end -= start;
      start = 0;
    } else if (end == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * end, InputLimits.RECORD_BYTES + 1));
    }
    int count = in.read(buffer, end, buffer.length - end);
    filled = end + Math.max(count, 0);
    return count > 0;
  }
}
