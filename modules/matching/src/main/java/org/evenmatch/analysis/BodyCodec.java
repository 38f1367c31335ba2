package org.evenmatch.analysis;

import java.nio.charset.StandardCharsets;
import org.evenmatch.analysis.code.PrefixCode;
import org.evenmatch.analysis.code.PrefixDecoder;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A body is a record's id and compared fields, as one text in a {@link PrefixCode}.
 *
 * <pre>
 * text  := id (NEXT_FIELD field)* END        the fields that are left out are missing
 * field := nothing | value (NEXT_VALUE value)*
 * </pre>
 *
 * If the first mark is PREFIXED instead, each field lacks its {@link KeyPrefixes prefix}.
 */
final class BodyCodec {
  static final Column[] NO_FIELDS = {};

  private static final int PREFIXED = 0xFA;
  private static final int NEXT_VALUE = 0xFB;
  private static final int NEXT_FIELD = 0xFE;

  private BodyCodec() {}

  /** Gives a row's text. */
  static void text(
      Column ids, Column[] fields, int row, @Nullable KeyPrefixes leftOut, ByteWriter text) {
    int spare = fields.length + 2 * Long.BYTES;
    int idLength = ids.length(row);
    PrefixCode.begin(text);
    byte[] target = text.room(idLength + spare);
    System.arraycopy(ids.bytes(), ids.start(row), target, PrefixCode.TEXT, idLength);
    int size = PrefixCode.TEXT + idLength;
    int filled = leftOut == null ? size : size + 1;
    for (int number = 0; number < fields.length; number++) {
      Column field = fields[number];
      int value = field.rowStarts()[row];
      int end = field.rowStarts()[row + 1];
      int[] starts = field.valueStarts();
      int from = starts[value] + (leftOut == null ? 0 : leftOut.length(number));
      int room = starts[end] - from + end - value + spare;
      if (room > target.length - size) {
        text.truncate(size);
        target = text.room(room);
      }
      target[size++] = (byte) NEXT_FIELD;
      for (; end - value > 1; from = starts[++value]) {
        System.arraycopy(field.bytes(), from, target, size, field.length(value));
        size += field.length(value);
        target[size++] = (byte) NEXT_VALUE;
      }
      int length = starts[end] - from;
      if (length > 0) {
        System.arraycopy(field.bytes(), from, target, size, length);
        size += length;
        filled = size;
      }
    }
    if (leftOut != null) {
      target[PrefixCode.TEXT + idLength] = (byte) PREFIXED;
    }
    target[filled] = (byte) PrefixCode.END;
    text.truncate(filled + 1);
  }

  /**
   * Adds the record whose text starts at an offset, and returns where the next one starts.
   *
   * @param prefixes those of its first key, if the text lacks them
   */
  static int read(
      byte[] text, int start, KeyPrefixes prefixes, ColumnBuilder ids, ColumnBuilder[] fields) {
    int end = ids.addUtf8(text, start);
    ids.endRow();
    boolean isPrefixed = text[end] == (byte) PREFIXED;
    for (int number = 0; number < fields.length; number++) {
      ColumnBuilder field = fields[number];
      int from = text[end] == (byte) PrefixCode.END ? end : end + 1;
      if (isPrefixed && prefixes.length(number) > 0) {
        field.begin(prefixes.text(), prefixes.start(number), prefixes.length(number));
        end = field.addUtf8(text, from);
      } else {
        end = isMark(text[from]) ? from : field.addUtf8(text, from);
      }
      while (text[end] == (byte) NEXT_VALUE) {
        end = field.addUtf8(text, end + 1);
      }
      field.endRow();
    }
    if (text[end] != (byte) PrefixCode.END) {
      throw new IllegalStateException("a record has more fields than the job compares");
    }
    return end + 1;
  }

  /** The id of the body from one offset to another. */
  static String id(PrefixCode code, byte[] bytes, int from, int to) {
    byte[] text = PrefixDecoder.decodeOne(code, bytes, from, to, 0);
    return new String(text, 0, nextMark(text, 0), StandardCharsets.UTF_8);
  }

  /** The length of a body's text. */
  static int textLength(PrefixCode code, byte[] bytes, int from, int to) {
    byte[] text = PrefixDecoder.decodeOne(code, bytes, from, to, 0);
    int end = nextMark(text, 0);
    while (text[end] != (byte) PrefixCode.END) {
      end = nextMark(text, end + 1);
    }
    return end + 1;
  }

  private static boolean isMark(byte symbol) {
    return (symbol & 0xFF) >= PrefixCode.LEAST_MARK;
  }

  private static int nextMark(byte[] text, int from) {
    int at = from;
    while (!isMark(text[at])) {
      at++;
    }
    return at;
  }
}
