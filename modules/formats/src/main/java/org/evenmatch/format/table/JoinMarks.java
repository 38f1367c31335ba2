package org.evenmatch.format.table;

import java.io.IOException;
import java.io.Reader;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ObjLongConsumer;

/**
 * Drops the byte order marks and DOS's end marks that joined files leave before a row. The parser
 * must not see them, or it takes the quotes of the row's first cell for text.
 */
final class JoinMarks extends Reader {
  static final char END_MARK = '\u001A';

  /** Old programs fill up a block of this size with them. */
  static final int MOST_END_MARKS = 128;

  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private enum Place {
    ROW_START,
    /** At a cell's start, or after a quote that may be the first of a pair. */
    MAY_QUOTE,
    BARE,
    QUOTED
  }

  private final Reader in;
  private final char delimiter;
  private final char quote;

  /** The first line of each length of a run with end marks, until that is reported. */
  private final SequencedMap<Integer, Long> runs = new LinkedHashMap<>();

  private Place place = Place.ROW_START;
  private long line = 1;
  private char previous;
  private int marks;
  private boolean hasEndMark;

  JoinMarks(Reader in, char delimiter, char quote) {
    this.in = in;
    this.delimiter = delimiter;
    this.quote = quote;
  }

  /** Tells of the end marks up to a line, and of their lines. The parser reads further ahead. */
  void report(long lastLine, ObjLongConsumer<String> flaws) {
    while (!runs.isEmpty() && runs.firstEntry().getValue() <= lastLine) {
      Map.Entry<Integer, Long> run = runs.pollFirstEntry();
      flaws.accept("the row follows " + run.getKey() + " end marks", run.getValue());
    }
  }

  @Override
  public int read(char[] chars, int start, int length) throws IOException {
    int end = start;
    while (end == start && length > 0) {
      int count = in.read(chars, start, length);
      if (count < 0) {
        endRun();
        return -1;
      }
      for (int i = start; i < start + count; i++) {
        if (keeps(chars[i])) {
          chars[end++] = chars[i];
        }
      }
    }
    return end - start;
  }

  private boolean keeps(char c) {
    if (place == Place.ROW_START) {
      if ((c == END_MARK || c == BYTE_ORDER_MARK) && marks < MOST_END_MARKS) {
        marks++;
        hasEndMark |= c == END_MARK;
        return false;
      }
      endRun();
    }
    if (place == Place.QUOTED) {
      place = c == quote ? Place.MAY_QUOTE : Place.QUOTED;
    } else if (c == '\r' || c == '\n') {
      place = Place.ROW_START;
    } else if (c == delimiter) {
      place = Place.MAY_QUOTE;
    } else {
      place = c == quote && place != Place.BARE ? Place.QUOTED : Place.BARE;
    }
    line += c == '\r' || (c == '\n' && previous != '\r') ? 1 : 0;
    previous = c;
    return true;
  }

  private void endRun() {
    if (hasEndMark) {
      runs.putIfAbsent(marks, line);
    }
    marks = 0;
    hasEndMark = false;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
