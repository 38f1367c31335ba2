package org.evenmatch.format;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.marc4j.Constants;

/**
 * Where the fields of one ISO 2709 record lie. Stated lengths are often wrong, so they count only
 * if the terminators bear them out.
 *
 * @param codes the leader from its record status to its cataloguing rules, positions 5 to 18
 * @param spans the fields that are used
 * @param end the offset after the record's last field
 */
record Iso2709Layout(String codes, List<Span> spans, int end) {
  /** A field's bytes, without its terminator. */
  record Span(String tag, int start, int length) {}

  private static final int LEADER = MarcLeader.LENGTH;
  private static final int ENTRY = 12;

  /** The tags by their numbers, with null for all others. */
  static @Nullable String[] byNumber(Set<String> tags) {
    @Nullable String[] table = new String[1000];
    tags.forEach(tag -> table[Integer.parseInt(tag)] = tag);
    return table;
  }

  boolean has(String tag) {
    return spans.stream().anyMatch(span -> span.tag.equals(tag));
  }

  /** The layout of the record at {@code start}, which ends at or before {@code limit}. */
  static Iso2709Layout of(byte[] bytes, int start, int limit, @Nullable String[] used) {
    int directoryEnd = terminator(bytes, start, limit);
    if (directoryEnd == limit) {
      throw new BadRecord("the record has no directory");
    }
    Iso2709Layout stated = byDirectory(bytes, start, directoryEnd, limit, used);
    return stated != null ? stated : byTerminators(bytes, start, directoryEnd, limit, used);
  }

  private static @Nullable Iso2709Layout byDirectory(
      byte[] bytes, int start, int directoryEnd, int limit, @Nullable String[] used) {
    if (directoryEnd <= start + LEADER || (directoryEnd - start) % ENTRY != 0) {
      return null;
    }
    List<Span> spans = new ArrayList<>();
    int end = 0;
    long covered = 0;
    for (int entry = start + LEADER; entry < directoryEnd; entry += ENTRY) {
      int length = number(bytes, entry + 3, 4);
      int offset = number(bytes, entry + 7, 5);
      int from = directoryEnd + 1 + offset;
      if (length < 1
          || offset < 0
          || from + length > limit
          || bytes[from - 1] != Constants.FT
          || bytes[from + length - 1] != Constants.FT) {
        return null;
      }
      keep(bytes, entry, from, length - 1, used, spans);
      end = Math.max(end, from + length);
      covered += length;
    }
    return covered > end - directoryEnd
        ? null
        : new Iso2709Layout(latin1(bytes, start + 5, 14), spans, end);
  }

  /**
   * Pairs the directory's tags with the fields in order. What is left before them is the leader.
   */
  private static Iso2709Layout byTerminators(
      byte[] bytes, int start, int directoryEnd, int limit, @Nullable String[] used) {
    IntArrayList ends = new IntArrayList();
    for (int end = terminator(bytes, directoryEnd + 1, limit);
        end < limit;
        end = terminator(bytes, end + 1, limit)) {
      ends.add(end);
    }
    int directory = directoryEnd - ENTRY * ends.size();
    if (ends.isEmpty() || Math.abs(directory - start - LEADER) >= ENTRY) {
      throw new BadRecord("the record's leader and directory do not fit its fields");
    }
    String leader = MarcLeader.repaired(latin1(bytes, start, directory - start));
    if (leader == null) {
      throw MarcLeader.unreadable();
    }
    List<Span> spans = new ArrayList<>();
    int from = directoryEnd + 1;
    int lastOffset = 0;
    for (int i = 0; i < ends.size(); i++) {
      int entry = directory + ENTRY * i;
      int offset = number(bytes, entry + 7, 5);
      // Offsets overflow in a record of over 99,999 bytes. Before that they must rise.
      if (from - directoryEnd < 99_999 && offset < lastOffset) {
        throw new BadRecord("the record's directory is damaged");
      }
      lastOffset = offset;
      keep(bytes, entry, from, ends.getInt(i) - from, used, spans);
      from = ends.getInt(i) + 1;
    }
    return new Iso2709Layout(leader.substring(5, 19), spans, limit);
  }

  private static void keep(
      byte[] bytes, int entry, int start, int length, @Nullable String[] used, List<Span> spans) {
    int number = number(bytes, entry, 3);
    String tag = number < 0 ? null : used[number];
    // Of two ids marc4j would keep the last.
    if (tag != null && !(number == 1 && spans.stream().anyMatch(span -> span.tag.equals(tag)))) {
      spans.add(new Span(tag, start, length));
    }
  }

  private static int terminator(byte[] bytes, int from, int limit) {
    int at = from;
    while (at < limit && bytes[at] != Constants.FT) {
      at++;
    }
    return at;
  }

  /** The decimal number, or -1 if it has another character. */
  private static int number(byte[] bytes, int start, int digits) {
    int number = 0;
    for (int i = start; i < start + digits; i++) {
      if (bytes[i] < '0' || bytes[i] > '9') {
        return -1;
      }
      number = number * 10 + bytes[i] - '0';
    }
    return number;
  }

  private static String latin1(byte[] bytes, int start, int length) {
    return new String(bytes, start, length, StandardCharsets.ISO_8859_1);
  }
}
