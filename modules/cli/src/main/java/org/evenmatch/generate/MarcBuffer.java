package org.evenmatch.generate;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;

/**
 * Builds one ISO 2709 record in UTF-8, without the objects for each field and subfield that
 * marc4j's writer needs. Its text must not hold separators, nor exceed the format's lengths.
 */
final class MarcBuffer {
  private static final char SUBFIELD = 0x1F;
  private static final char FIELD_END = 0x1E;
  private static final char RECORD_END = 0x1D;
  private static final int LEADER = 24;
  private static final int ENTRY = 12;

  private final StringBuilder tags = new StringBuilder(192);
  private final StringBuilder body = new StringBuilder(2560);

  /** Starts a field with its indicators, or a control field with its text. */
  MarcBuffer field(String tag, String start) {
    if (!tags.isEmpty()) {
      body.append(FIELD_END);
    }
    tags.append(tag);
    return text(start);
  }

  MarcBuffer sub(char code, String text) {
    body.append(SUBFIELD).append(code);
    return text(text);
  }

  MarcBuffer text(String text) {
    body.append(text);
    return this;
  }

  MarcBuffer number(long number) {
    body.append(number);
    return this;
  }

  /** The leader's lengths are filled in. With {@code decomposed}, accents follow their letters. */
  byte[] finish(String leader, boolean decomposed) {
    body.append(FIELD_END).append(RECORD_END);
    String text = decomposed ? Normalizer.normalize(body, Normalizer.Form.NFD) : body.toString();
    byte[] data = text.getBytes(StandardCharsets.UTF_8);
    int fields = tags.length() / 3;
    int base = LEADER + ENTRY * fields + 1;
    byte[] record = new byte[base + data.length];
    System.arraycopy(leader.getBytes(StandardCharsets.US_ASCII), 0, record, 0, LEADER);
    putDigits(record, 0, 5, record.length);
    putDigits(record, 12, 5, base);
    int end = 0;
    for (int field = 0; field < fields; field++) {
      int start = end;
      while (data[end] != FIELD_END) {
        end++;
      }
      end++;
      int entry = LEADER + ENTRY * field;
      for (int i = 0; i < 3; i++) {
        record[entry + i] = (byte) tags.charAt(3 * field + i);
      }
      putDigits(record, entry + 3, 4, end - start);
      putDigits(record, entry + 7, 5, start);
    }
    record[base - 1] = FIELD_END;
    System.arraycopy(data, 0, record, base, data.length);
    return record;
  }

  private static void putDigits(byte[] bytes, int at, int width, int number) {
    int rest = number;
    for (int i = at + width - 1; i >= at; i--) {
      bytes[i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
  }
}
