package org.evenmatch.record;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;

/**
 * Regroups a page of {@link Originals} so that the fields of each tag lie together, where a
 * compressor finds their repeats. See journal/marc-stored-once.md.
 *
 * <pre>
 * plain   := (length original)*                  the length has four bytes
 * grouped := head leader* stream*
 * head    := -1 orderSize count cited (tag size)* order stream*
 * order   := (number* 0)*                        each field's stream, from 1
 * </pre>
 *
 * The streams follow in the order of their list, and hold each field's content with its terminator.
 * The first {@code cited} of them are in the head, where {@link CitedColumn}s find their text. That
 * of tag 1000 has the fields whose tags are not three digits, with those tags. The -1 has four
 * bytes, and the other numbers are {@code var}.
 */
final class TagStreams {
  static final int LEADER_BYTES = 24;

  /** Those of the longer loaded fields, and two that repeat titles. Readers do not rely on it. */
  private static final int[] CITED_TAGS = {
    10, 20, 27, 28, 86, 88, 100, 110, 111, 130, 240, 245, 246, 250, 255, 260, 264, 300, 440, 490,
    700, 710, 711, 776, 830, 880
  };

  private static final int MARK = -1;
  private static final int TAG_BYTES = 3;
  private static final int OTHER_TAGS = 1000;

  /** A shorter page gains too little, and a longer one is a giant record that is not copied. */
  private static final int LEAST_BYTES = 64 << 10;

  private static final int MOST_BYTES = 2 << 20;

  private final ByteWriter order = new ByteWriter();
  private final MarcMarks terminators = new MarcMarks(false);
  private final ByteWriter grouped = new ByteWriter();

  /** By tag. */
  private final int[] numbers = new int[OTHER_TAGS + 1];

  // By number.
  private final int[] tags = new int[OTHER_TAGS + 2];
  private final int[] cursors = new int[OTHER_TAGS + 2];

  private int count;
  private int headBytes;

  /** A grouped page's list of streams. {@code cursors} starts with their offsets. */
  record Head(int cited, int[] tags, int[] cursors, int leaders, ByteReader order) {
    static Head of(byte[] page, int rows) {
      ByteReader in = new ByteReader(page);
      in.skip(Integer.BYTES);
      int orderBytes = in.readVarInt();
      int[] tags = new int[in.readVarInt() + 1];
      int cited = in.readVarInt();
      int[] cursors = new int[tags.length];
      for (int number = 1; number < tags.length; number++) {
        tags[number] = in.readVarInt();
        cursors[number] = in.readVarInt();
      }
      int leaders = toStarts(cursors, 1, cited + 1, in.position() + orderBytes);
      toStarts(cursors, cited + 1, tags.length, leaders + rows * LEADER_BYTES);
      return new Head(
          cited, tags, cursors, leaders, new ByteReader(page, in.position(), orderBytes));
    }
  }

  static boolean suits(ByteWriter plain) {
    return plain.size() >= LEAST_BYTES && plain.size() <= MOST_BYTES;
  }

  /** Compresses a page as its head and its rest, or whole if it has other bytes than MARC. */
  byte[] compress(ByteWriter plain, int rows) {
    return group(plain, rows)
        ? Compression.compressQuickly(grouped, headBytes)
        : Compression.compressQuickly(plain);
  }

  private boolean group(ByteWriter plain, int rows) {
    order.truncate(0);
    Arrays.fill(numbers, 0);
    Arrays.fill(cursors, 0);
    count = 0;
    Arrays.stream(CITED_TAGS).forEach(this::open);
    byte[] bytes = plain.array();
    int[] ends = terminators.find(bytes, plain.size());
    int next = 0;
    for (ByteReader in = new ByteReader(bytes, 0, plain.size()); in.hasMore(); ) {
      int length = in.readInt();
      int start = in.position();
      in.skip(length);
      if (length < LEADER_BYTES
          || (length > LEADER_BYTES && bytes[start + length - 1] != MarcMarks.TERMINATOR)) {
        return false;
      }
      next = measure(bytes, start + LEADER_BYTES, start + length, ends, next);
    }
    grouped.truncate(0);
    grouped.room(plain.size() + order.size() + 8 * count + 32);
    grouped.writeInt(MARK);
    grouped.writeVar(order.size());
    grouped.writeVar(count);
    grouped.writeVar(CITED_TAGS.length);
    for (int number = 1; number <= count; number++) {
      grouped.writeVar(tags[number]);
      grouped.writeVar(cursors[number]);
    }
    grouped.write(order.array(), 0, order.size());
    headBytes = toStarts(cursors, 1, CITED_TAGS.length + 1, grouped.size());
    grouped.truncate(
        toStarts(cursors, CITED_TAGS.length + 1, count + 1, headBytes + rows * LEADER_BYTES));
    ByteReader fields = new ByteReader(order.array(), 0, order.size());
    next = 0;
    for (int at = 0, leader = headBytes; at < plain.size(); leader += LEADER_BYTES) {
      ByteReader record = new ByteReader(bytes, at, Integer.BYTES);
      at += Integer.BYTES + record.readInt();
      System.arraycopy(bytes, record.position(), grouped.array(), leader, LEADER_BYTES);
      next = scatter(bytes, record.position() + LEADER_BYTES, fields, ends, next);
    }
    return true;
  }

  private int open(int tag) {
    numbers[tag] = ++count;
    tags[count] = tag;
    return count;
  }

  /** Takes a record's fields, and returns the number of the next terminator. */
  private int measure(byte[] bytes, int from, int to, int[] ends, int first) {
    int next = afterLeader(ends, first, from);
    for (int at = from; at < to; at = ends[next++] + 1) {
      long digits = ByteReader.paddedLongAt(bytes, at) << 40 | ByteSearch.ZEROS >>> 24;
      int spelled = ByteSearch.eightDigits(digits);
      int tag = spelled < 0 ? OTHER_TAGS : spelled;
      int number = numbers[tag] == 0 ? open(tag) : numbers[tag];
      order.writeVar(number);
      cursors[number] += ends[next] + 1 - at - tagBytes(tag);
    }
    order.writeByte(0);
    return next;
  }

  /** Moves them to their streams, and returns the same. */
  private int scatter(byte[] bytes, int from, ByteReader fields, int[] ends, int first) {
    int next = afterLeader(ends, first, from);
    for (int at = from, number; (number = fields.readVarInt()) != 0; at = ends[next++] + 1) {
      int start = at + tagBytes(tags[number]);
      System.arraycopy(bytes, start, grouped.array(), cursors[number], ends[next] + 1 - start);
      cursors[number] += ends[next] + 1 - start;
    }
    return next;
  }

  /** A length or a leader may have a terminator's byte. */
  private static int afterLeader(int[] ends, int first, int fields) {
    int next = first;
    while (ends[next] < fields) {
      next++;
    }
    return next;
  }

  static boolean isGrouped(byte[] page) {
    return new ByteReader(page).readInt() == MARK;
  }

  /** Those that a stream leaves out of each field. */
  static int tagBytes(int tag) {
    return tag == OTHER_TAGS ? 0 : TAG_BYTES;
  }

  /** Replaces some streams' sizes by their offsets, and returns the end of the last. */
  private static int toStarts(int[] sizes, int from, int to, int first) {
    int end = first;
    for (int number = from; number < to; number++) {
      int size = sizes[number];
      sizes[number] = end;
      end += size;
    }
    return end;
  }
}
