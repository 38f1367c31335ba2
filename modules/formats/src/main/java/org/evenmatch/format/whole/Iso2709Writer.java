package org.evenmatch.format.whole;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;

/** Writes records as ISO 2709. */
final class Iso2709Writer {
  private static final char RECORD_END = 0x1D;
  private static final char FIELD_END = 0x1E;
  private static final int ENTRY_BYTES = 12;
  private static final int TITLE = 245;
  static final int MOST_FIELD_BYTES = 9_999;

  /** What a record has for its fields and their directory entries. */
  private static final int ROOM = 99_999 - WholeRecord.LEADER_BYTES - 2;

  /** In a record that is continued, the further numbers with one tag go to the end. */
  private static final int MOST_IN_PLACE = 100;

  private Iso2709Writer() {}

  static void write(
      WholeRecord record, Iterator<WholeField> more, String name, ByteWriter out, Runnable drain) {
    List<WholeField> fields = new ArrayList<>(record.fields());
    fields.replaceAll(field -> writable(field, name));
    if (size(fields) <= ROOM && !more.hasNext()) {
      writeOne(record, fields, out);
      return;
    }
    // As library systems do, each continuation repeats the leader and the 001.
    List<WholeField> id = fields.stream().filter(f -> f.tag().equals("001")).limit(1).toList();
    Iterator<WholeField> own = titleFirst(descriptionFirst(fields)).iterator();
    List<WholeField> ahead = new ArrayList<>();
    for (boolean first = true; ; first = false) {
      for (long size = size(ahead); size <= 2 * ROOM && (own.hasNext() || more.hasNext()); ) {
        ahead.add(own.hasNext() ? own.next() : writable(more.next(), name));
        size += size(ahead.getLast());
      }
      if (ahead.isEmpty()) {
        return;
      }
      List<WholeField> part = new ArrayList<>(first ? List.of() : id);
      int full = endOfRoom(ahead, 0, ROOM - size(part));
      int count = LinkedFields.cut(ahead.subList(0, endOfRoom(ahead, full, ROOM)), full);
      part.addAll(ahead.subList(0, count));
      ahead.subList(0, count).clear();
      if (!first) {
        drain.run();
      }
      writeOne(record, part, out);
    }
  }

  private static int endOfRoom(List<WholeField> fields, int from, long room) {
    int end = from;
    for (long left = room; end < fields.size() && size(fields.get(end)) <= left; end++) {
      left -= size(fields.get(end));
    }
    return end;
  }

  /** Keeps thousands of 035s from pushing the title out of the first record. */
  private static List<WholeField> descriptionFirst(List<WholeField> fields) {
    List<WholeField> first = new ArrayList<>();
    List<WholeField> last = new ArrayList<>();
    Map<String, Integer> counts = new HashMap<>();
    for (WholeField field : fields) {
      // Holdings keep their order, as one field says where the next ones are.
      boolean number = field.tag().startsWith("0") && !field.isControl();
      boolean late = number && counts.merge(field.tag(), 1, Integer::sum) > MOST_IN_PLACE;
      (late ? last : first).add(field);
    }
    first.addAll(last);
    return first;
  }

  /**
   * A later part with a 245 would be a record of its own, and its control fields are not read. So
   * the titles move ahead, with the first 001 and 008, and the first of each control field before a
   * title. Other control fields may be those of holdings.
   */
  private static List<WholeField> titleFirst(List<WholeField> fields) {
    int place = 0;
    int most = endOfRoom(fields, 0, ROOM / 2);
    while (place < most && fields.get(place).number() <= TITLE) {
      place++;
    }
    List<WholeField> first = new ArrayList<>();
    List<WholeField> last = new ArrayList<>();
    Set<Integer> seen = new HashSet<>();
    for (int at = 0; at < fields.size(); at++) {
      WholeField field = fields.get(at);
      boolean ownControl =
          seen.add(field.number())
              && field.isControl()
              && (field.tag().matches("00[18]") || !seen.contains(TITLE));
      (at < place || ownControl || field.number() == TITLE ? first : last).add(field);
    }
    first.addAll(last);
    return first;
  }

  private static WholeField writable(WholeField field, String name) {
    WholeField safe = withoutTerminators(field);
    if (safe.length() + 1 > MOST_FIELD_BYTES) {
      throw Failure.badInput(
          "%s has a field %s of %d bytes, and ISO 2709 holds at most 9,999; write MARCXML, which is the format marcxml"
              .formatted(name, field.tag(), safe.length() + 1));
    }
    if (!holdsTag(field)) {
      throw Failure.badInput(
          "%s has the tag '%s', which ISO 2709 cannot hold; write MARCXML, which is the format marcxml"
              .formatted(name, field.tag()));
    }
    return safe;
  }

  static boolean holdsTag(WholeField field) {
    return field.number() >= 0 || (field.tag().length() == 3 && isPrintable(field.tag()));
  }

  private static boolean isPrintable(String tag) {
    for (int i = 0; i < tag.length(); i++) {
      if (tag.charAt(i) < ' ' || tag.charAt(i) > '~') {
        return false;
      }
    }
    return true;
  }

  private static boolean hasTerminator(WholeField field) {
    return ByteSearch.indexOfEither(field.bytes, RECORD_END, FIELD_END, field.from, field.to)
        < field.to;
  }

  static WholeField withoutTerminators(WholeField field) {
    if (!hasTerminator(field)) {
      return field;
    }
    String text = field.text();
    for (char end : new char[] {RECORD_END, FIELD_END}) {
      text = text.replace(String.valueOf(end), MarcFormat.reference(end));
    }
    return WholeField.of(field.tag(), text);
  }

  private static int size(WholeField field) {
    return ENTRY_BYTES + field.length() + 1;
  }

  private static long size(List<WholeField> fields) {
    long size = 0;
    for (WholeField field : fields) {
      size += size(field);
    }
    return size;
  }

  private static void writeOne(WholeRecord record, List<WholeField> fields, ByteWriter out) {
    int base = WholeRecord.LEADER_BYTES + ENTRY_BYTES * fields.size() + 1;
    byte[] head = new byte[base];
    System.arraycopy(record.writtenLeader(), 0, head, 0, WholeRecord.LEADER_BYTES);
    int entry = WholeRecord.LEADER_BYTES;
    int start = 0;
    for (WholeField field : fields) {
      for (int i = 0; i < 3; i++) {
        head[entry + i] = (byte) field.tag().charAt(i);
      }
      setDigits(head, entry + 3, 4, field.length() + 1);
      setDigits(head, entry + 7, 5, start);
      entry += ENTRY_BYTES;
      start += field.length() + 1;
    }
    head[entry] = FIELD_END;
    setDigits(head, 0, 5, base + start + 1);
    setDigits(head, 12, 5, base);
    out.write(head);
    for (WholeField field : fields) {
      out.write(field.bytes, field.from, field.length());
      out.writeByte(FIELD_END);
    }
    out.writeByte(RECORD_END);
  }

  private static void setDigits(byte[] target, int from, int width, int number) {
    int rest = number;
    for (int at = from + width - 1; at >= from; at--) {
      target[at] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
  }
}
