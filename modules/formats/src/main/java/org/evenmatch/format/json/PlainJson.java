package org.evenmatch.format.json;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.evenmatch.format.chunk.UnchangedRows;
import org.evenmatch.format.chunk.Utf8Check;
import org.evenmatch.format.input.LineWindow;
import org.jspecify.annotations.Nullable;

/**
 * Stages the usual line of JSON Lines from its bytes: an object of strings without escapes, plain
 * numbers, nulls and lists of those. It gives up on any other line, which the full parser then
 * reads or explains. Its methods take the place to start at, and return the place after what they
 * read. None reads past a line feed.
 */
final class PlainJson {
  private static final int NOT_PLAIN = -1;
  private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);
  private static final long QUOTES = LineWindow.repeated('"');
  private static final long BACKSLASHES = LineWindow.repeated('\\');

  /** A member's name, and the one that last followed it. */
  private static final class Key {
    final byte[] quoted;
    final String name;
    final Field field;
    final long shape;
    long lastLine;
    @Nullable Key next;

    Key(String quoted, Field field, long shape) {
      this.shape = shape;
      this.quoted = quoted.getBytes(StandardCharsets.UTF_8);
      name = quoted.substring(1, quoted.length() - 1);
      this.field = field;
    }
  }

  private final ChunkBuilder records;
  private final Map<String, Key> keys = new HashMap<>();
  private final Key beforeFirst;
  private final LineWindow window;
  private final byte[] bytes;
  private final ToLongFunction<String> shapes;
  private long line;
  private long shape;

  PlainJson(LineWindow window, ChunkBuilder records, ToLongFunction<String> shapes) {
    this.shapes = shapes;
    this.window = window;
    bytes = window.bytes;
    this.records = records;
    beforeFirst = new Key("\"\"", records.id(), 0);
  }

  /** The staged line's shape, as {@link UnchangedRows} has it. */
  long shape() {
    return shape;
  }

  /**
   * Stages the window's next line and returns the place of its line end, or stages nothing and
   * returns -1.
   */
  int stage() {
    line++;
    shape = 0;
    try {
      int end = object(window.start);
      if (end != NOT_PLAIN
          && window.afterLineEnd(end) >= 0
          && Utf8Check.isValid(bytes, window.start, end)) {
        return end;
      }
    } catch (BadRecord _) {
      // The line may have an earlier claim to another message.
    }
    records.discard();
    return NOT_PLAIN;
  }

  private int object(int start) {
    int at = after('{', start);
    for (Key key = beforeFirst; at != NOT_PLAIN; ) {
      key = keyAfter(key, at);
      if (key == null || key.lastLine == line) {
        break;
      }
      key.lastLine = line;
      shape += key.shape;
      records.spelled(key.field, key.name);
      at = after(':', at + key.quoted.length);
      at = is('[', at) ? list(key.field, at) : value(key.field, at);
      if (is('}', at)) {
        return after('}', at);
      }
      at = after(',', at);
    }
    return NOT_PLAIN;
  }

  private @Nullable Key keyAfter(Key previous, int at) {
    Key expected = previous.next;
    if (expected != null && is(expected.quoted, at)) {
      return expected;
    }
    int close = is('"', at) ? closingQuote(at) : NOT_PLAIN;
    if (close == NOT_PLAIN || !Utf8Check.isValid(bytes, at, close)) {
      return null;
    }
    previous.next =
        keys.computeIfAbsent(
            new String(bytes, at, close + 1 - at, StandardCharsets.UTF_8),
            quoted -> newKey(quoted, close + 1));
    return previous.next;
  }

  /** A name that holds an object is no field, so it must not become one. */
  private @Nullable Key newKey(String quoted, int colon) {
    int value = after(':', colon);
    if (value == NOT_PLAIN || is('{', value)) {
      return null;
    }
    String name = quoted.substring(1, quoted.length() - 1);
    return new Key(quoted, records.field(name), shapes.applyAsLong(name));
  }

  private int list(Field field, int start) {
    int at = after('[', start);
    if (!is(']', at)) {
      for (at = value(field, at); is(',', at); ) {
        at = value(field, after(',', at));
      }
    }
    return after(']', at);
  }

  private int value(Field field, int at) {
    if (is('"', at)) {
      int close = closingQuote(at);
      if (close == NOT_PLAIN) {
        return NOT_PLAIN;
      }
      records.addChecked(field, bytes, at + 1, close - at - 1);
      return skipSpaces(close + 1);
    }
    if (at == NOT_PLAIN) {
      return NOT_PLAIN;
    }
    return is(NULL, at) ? skipSpaces(at + NULL.length) : number(field, at);
  }

  /** Takes digits with perhaps a fraction. An exponent then fails as a stray character. */
  private int number(Field field, int start) {
    int point = digits(start);
    int after = is('.', point) ? digits(point + 1) : point;
    if (point == start
        || after == point + 1
        || (after > point && field == records.id())
        || (bytes[start] == '0' && point > start + 1)
        || after - start > InputLimits.NUMBER_DIGITS / 2) {
      return NOT_PLAIN;
    }
    int kept = after;
    while (kept > point && (bytes[kept - 1] == '0' || bytes[kept - 1] == '.')) {
      kept--;
    }
    records.addChecked(field, bytes, start, kept - start);
    return skipSpaces(after);
  }

  private int digits(int start) {
    int at = start;
    while (bytes[at] >= '0' && bytes[at] <= '9') {
      at++;
    }
    return at;
  }

  private int closingQuote(int open) {
    int at = window.find(open + 1, QUOTES, BACKSLASHES);
    return bytes[at] == '"' ? at : NOT_PLAIN;
  }

  private int after(char expected, int at) {
    return is(expected, at) ? skipSpaces(at + 1) : NOT_PLAIN;
  }

  private int skipSpaces(int start) {
    int at = start;
    while (bytes[at] == ' ') {
      at++;
    }
    return at;
  }

  private boolean is(char expected, int at) {
    return at >= 0 && bytes[at] == expected;
  }

  private boolean is(byte[] expected, int at) {

    for (int i = 0; i < expected.length; i++) {
      if (bytes[at + i] != expected[i]) {
        return false;
      }
    }
    return true;
  }
}
