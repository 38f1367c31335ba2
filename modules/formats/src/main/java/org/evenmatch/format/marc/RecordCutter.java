package org.evenmatch.format.marc;

import java.io.IOException;
import java.io.Reader;
import org.apache.commons.io.IOUtils;

/**
 * Cuts the text of XML after everything that looks like the end tag of a {@code record}. It finds
 * every such tag, but also those in comments and the like.
 */
final class RecordCutter {
  private static final String NAME = "record";

  /** A longer stretch is given in parts. */
  private static final int MOST_CHARS = 1 << 18;

  /**
   * Some text.
   *
   * @param ends whether such an end tag ends it
   * @param start where the start tag is, or -1 unless the text has just one and is not a part
   */
  record Stretch(String text, boolean ends, int start) {}

  private final Reader in;
  private final char[] buffer = new char[1 << 14];
  private String held = "";
  private int taken;
  private boolean inPart;
  private boolean reliable = true;

  RecordCutter(Reader in) {
    this.in = in;
  }

  /** False once it had to cut an end tag in two, and so may have missed it. */
  boolean isReliable() {
    return reliable;
  }

  /** At the end of the file, the text is empty. */
  Stretch next() throws IOException {
    while (true) {
      int starts = 0;
      int start = -1;
      int open = -1;
      for (int at = held.indexOf(NAME, taken), seen = taken;
          at >= 0;
          at = held.indexOf(NAME, seen)) {
        open = tagOf(at, seen, open);
        seen = at + 1;
        int after = at + NAME.length();
        if (open < 0 || after == held.length() || !isLocalName(at, after)) {
          continue;
        }
        if (held.charAt(open + 1) != '/') {
          starts++;
          start = open - taken;
          continue;
        }
        int close = held.indexOf('>', after);
        if (close < 0) {
          break;
        }
        return take(close + 1, true, starts == 1 && !inPart ? start : -1);
      }
      if (held.length() - taken > MOST_CHARS) {
        int lastTag = held.lastIndexOf('<');
        reliable &= lastTag != taken || held.charAt(taken + 1) != '/';
        return take(lastTag > taken ? lastTag : held.length(), false, -1);
      }
      if (!readMore()) {
        return take(held.length(), false, -1);
      }
    }
  }

  /**
   * The start of the tag whose name reaches this place, or -1.
   *
   * @param known the same for the place just before {@code seen}
   */
  private int tagOf(int place, int seen, int known) {
    for (int at = place - 1; at >= seen; at--) {
      char c = held.charAt(at);
      if (c == '<') {
        return at;
      }
      if (c <= ' ' || c == '>') {
        return -1;
      }
    }
    return known;
  }

  private boolean isLocalName(int from, int to) {
    char next = held.charAt(to);
    return "</:".indexOf(held.charAt(from - 1)) >= 0 && !Character.isLetterOrDigit(next);
  }

  private boolean readMore() throws IOException {
    int count = IOUtils.read(in, buffer);
    held = held.substring(taken).concat(new String(buffer, 0, count));
    taken = 0;
    return count > 0;
  }

  private Stretch take(int end, boolean ends, int start) {
    Stretch stretch = new Stretch(held.substring(taken, end), ends, start);
    taken = end;
    inPart = !ends;
    return stretch;
  }
}
