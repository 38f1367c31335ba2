package org.evenmatch.format.table;

import java.io.IOException;
import java.io.Reader;

/** Rewrites CSV whose quoted values escape with a backslash, as Spark's do, into RFC 4180. */
final class BackslashEscapes extends Reader {
  private final Reader in;
  private final char[] input = new char[1 << 13];
  private final char[] output = new char[input.length + 1];
  private int next;
  private int filled;
  private boolean quoted;
  private boolean escaped;

  BackslashEscapes(Reader in) {
    this.in = in;
  }

  @Override
  public int read(char[] chars, int start, int length) throws IOException {
    while (next == filled) {
      int count = in.read(input);
      if (count < 0) {
        return -1;
      }
      rewrite(count);
    }
    int count = Math.min(length, filled - next);
    System.arraycopy(output, next, chars, start, count);
    next += count;
    return count;
  }

  private void rewrite(int count) {
    next = 0;
    filled = 0;
    for (int i = 0; i < count; i++) {
      char c = input[i];
      if (escaped) {
        escaped = false;
        if (c != '\\') {
          output[filled++] = c == '"' ? '"' : '\\';
        }
        output[filled++] = c;
      } else if (quoted && c == '\\') {
        escaped = true;
      } else {
        quoted ^= c == '"';
        output[filled++] = c;
      }
    }
  }

  @Override
  public void close() {}
}
