package org.evenmatch.format.marc;

import java.io.IOException;
import java.io.Reader;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.FileFaults;

/**
 * Reports the flaws of MARC in a text form, also in the parts that its parser passes over or keeps
 * unchecked.
 */
final class WatchedText extends Reader {
  private final Reader in;
  private final FileFaults faults;

  /** The part of the value in hand that earlier reads gave. */
  private final StringBuilder value = new StringBuilder();

  private boolean undecoded;
  private boolean noText;
  private char last;
  private long line = 1;

  WatchedText(Reader in, FileFaults faults) {
    this.in = in;
    this.faults = faults;
  }

  @Override
  public int read(char[] chars, int offset, int length) throws IOException {
    int count = in.read(chars, offset, length);
    int start = offset;
    int end = offset + Math.max(0, count);
    for (int at = offset; at < end; at++) {
      char c = chars[at];
      if (c == '\n' || c == '\r' || c == '<' || c == '"') {
        endValue(chars, start, at);
        start = at + 1;
        line += c == '\r' || (c == '\n' && last != '\r') ? 1 : 0;
      }
      noText |= FileFaults.isSuspect(c);
      undecoded |= Character.isLowSurrogate(c) && !Character.isHighSurrogate(last);
      last = c;
    }
    if (count < 0) {
      endValue(chars, start, end);
    } else {
      keep(chars, start, end);
    }
    return count;
  }

  private void keep(char[] chars, int start, int end) {
    value.append(chars, start, Math.min(end - start, InputLimits.RECORD_BYTES - value.length()));
  }

  private void endValue(char[] chars, int start, int end) {
    if (undecoded || noText) {
      keep(chars, start, end);
      if (undecoded) {
        faults.undecodable("line " + line);
      } else {
        faults.noText("line " + line, value.toString());
      }
    }
    value.setLength(0);
    undecoded = false;
    noText = false;
  }

  /** The file stays open. */
  @Override
  public void close() {}
}
