package org.evenmatch.format.marc;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;
import org.evenmatch.format.BadRecord;
import org.jspecify.annotations.Nullable;
import org.marc4j.Constants;

/**
 * Where the fields of one ISO 2709 record lie. Stated lengths are often wrong, so they count only
 * if the terminators bear them out.
 *
 * @param places four numbers for each field: its key in a {@link MarcRecord}, and the offsets of
 *     its tag, its content and its terminator
 * @param end the offset after the record's last field
 */
record Iso2709Layout(String leader, int[] places, int end) {
  private static final int PLACES = 4;

  private static final int LEADER = MarcLeader.LENGTH;
  private static final int ENTRY = 12;
  private static final int MOST_OFFSET = 99_999;

  /** The bytes by which a record's start is known: its leader and one entry. */
  static final int START_BYTES = LEADER + ENTRY;

  int fields() {
    return places.length / PLACES;
  }

  int key(int field) {
    return places[PLACES * field];
  }

  int start(int field) {
    return places[PLACES * field + 2];
  }

  int end(int field) {
    return places[PLACES * field + 3];
  }

  int length(int field) {
    return end(field) - start(field);
  }

  String tag(byte[] bytes, int field) {
    return latin1(bytes, places[PLACES * field + 1], MarcOriginal.TAG_BYTES);
  }

  String text(byte[] bytes, int field, Charset charset) {
    return new String(bytes, start(field), length(field), charset);
  }

  /** Whether a used field is a control field. */
  boolean isControl(int field) {
    return key(field) >= MarcRecord.CONTROL;
  }

  /**
   * Whether its tag is ASCII, and if it is a used data field, it has two indicators and a subfield.
   */
  boolean isUsual(byte[] bytes, int field) {
    return MarcRecord.isData(key(field))
        ? length(field) > 2 && bytes[start(field) + 2] == Constants.US
        : (ByteReader.longAt(bytes, places[PLACES * field + 1]) & 0x808080) == 0;
  }

  void copy(byte[] bytes, int field, MarcRecord record) {
    record.addField(bytes, places[PLACES * field + 1], start(field), length(field), key(field));
  }

  /** The fields that have a key. */
  int[] used() {
    return IntStream.range(0, fields()).filter(field -> key(field) != MarcRecord.UNUSED).toArray();
  }

  boolean has(int key) {
    return Arrays.stream(used()).anyMatch(field -> key(field) == key);
  }

  /**
   * The layout of the record at {@code start} if its directory holds and no other record starts
   * inside it, or else null. It ends at or before {@code limit}.
   */
  static @Nullable Iso2709Layout sound(byte[] bytes, int start, int limit, UsedTags used) {
    Iso2709Layout stated = byDirectory(bytes, start, limit, used);
    if (stated == null || hasDigitsForCodes(bytes, start)) {
      return null;
    }
    // If it was cut in its last field, a terminator of the next record may stand for its own.
    int length = number(bytes, terminator(bytes, start, limit) - ENTRY + 3, 4);
    return terminator(bytes, stated.end - length, limit) == stated.end - 1 ? stated : null;
  }

  /**
   * Whether the directory is no whole number of entries, or digits stand for the leader's codes.
   */
  static boolean isShifted(byte[] bytes, int start, int limit) {
    return (terminator(bytes, start, limit) - start - LEADER) % ENTRY != 0
        || hasDigitsForCodes(bytes, start);
  }

  private static boolean hasDigitsForCodes(byte[] bytes, int start) {
    return number(bytes, start + 8, 4) >= 0;
  }

  /**
   * Whether a writer's way of counting explains the stated lengths: in characters, in another
   * encoding, or without terminators.
   */
  boolean isMiscounted(byte[] bytes) {
    for (int field = 0; field < fields(); field++) {
      long special = IntStream.range(start(field), end(field)).filter(at -> bytes[at] < 0).count();
      int stated = number(bytes, places[PLACES * field + 1] + 3, 4);
      if (terminator(bytes, start(field), end(field)) < end(field)
          || (length(field) < 9999 && Math.abs(length(field) + 1 - stated) > 1 + 2 * special)) {
        return false;
      }
    }
    return true;
  }

  /** The layout of the only record between the offsets. */
  static Iso2709Layout repaired(byte[] bytes, int start, int limit, UsedTags used) {
    Iso2709Layout stated = byDirectory(bytes, start, limit, used);
    return stated != null ? stated : byTerminators(bytes, start, limit, used);
  }

  /** The start of the next record after the one at {@code start}, or {@code limit}. */
  static int nextStart(byte[] bytes, int start, int limit) {
    for (int at = start + 1; at <= limit - START_BYTES; at++) {
      if (startsRecord(bytes, at, limit) && !continuesLength(bytes, start, at, limit)) {
        return at;
      }
    }
    return limit;
  }

  private static boolean startsRecord(byte[] bytes, int at, int limit) {
    if (limit - at < START_BYTES
        || number(bytes, at, 5) < 0
        || !Character.isLetter(bytes[at + 5])
        || number(bytes, at + LEADER, 6) < 0
        || number(bytes, at + LEADER + 6, 6) < 0) {
      return false;
    }
    int base = number(bytes, at + 12, 5);
    return number(bytes, at + 20, 4) == 4500
        || (base > START_BYTES && at + base <= limit && bytes[at + base - 1] == Constants.FT);
  }

  /** Whether what precedes a leader is only the first digits of a length that has over five. */
  private static boolean continuesLength(byte[] bytes, int start, int leader, int limit) {
    int digits = leader - start;
    return digits <= 5
        && number(bytes, start, digits) >= 0
        && (digits == 1 || number(bytes, leader, 5) != limit + 1 - leader);
  }

  private static @Nullable Iso2709Layout byDirectory(
      byte[] bytes, int start, int limit, UsedTags used) {
    int directoryEnd = terminator(bytes, start, limit);
    if (directoryEnd == limit
        || directoryEnd <= start + LEADER
        || (directoryEnd - start) % ENTRY != 0) {
      return null;
    }
    int[] places = new int[PLACES * ((directoryEnd - start - LEADER) / ENTRY)];
    int end = 0;
    long covered = 0;
    for (int entry = start + LEADER, field = 0; entry < directoryEnd; entry += ENTRY, field++) {
      // The length's last three digits, and the five of the offset.
      int digits = ByteSearch.eightDigits(ByteReader.longAt(bytes, entry + 4));
      int length = 1000 * number(bytes, entry + 3, 1) + digits / 100_000;
      int from = directoryEnd + 1 + digits % 100_000;
      if (length < 1
          || digits < 0
          || from + length > limit
          || bytes[from - 1] != Constants.FT
          || bytes[from + length - 1] != Constants.FT) {
        return null;
      }
      keep(bytes, entry, from, length - 1, used, places, field);
      end = Math.max(end, from + length);
      covered += length;
    }
    // Data that no entry covers, behind a directory that is shorter than the leader says.
    boolean lostEntries =
        covered < limit - directoryEnd - 1
            && number(bytes, start + 12, 5) >= directoryEnd + 1 - start + ENTRY;
    return covered > end - directoryEnd || lostEntries
        ? null
        : new Iso2709Layout(latin1(bytes, start, LEADER), places, end);
  }

  /**
   * Pairs the directory's tags with the fields in order. What is left before them is the leader.
   */
  private static Iso2709Layout byTerminators(byte[] bytes, int start, int limit, UsedTags used) {
    int directoryEnd = terminator(bytes, start, limit);
    if (directoryEnd == limit) {
      throw new BadRecord("the record has no directory");
    }
    // Each field's offset, and then their end.
    IntArrayList offsets = new IntArrayList();
    int base = directoryEnd + 1;
    for (int end = directoryEnd; end < limit; end = terminator(bytes, end + 1, limit)) {
      offsets.add(end + 1 - base);
    }
    int[] entries = widenedEntries(bytes, start, directoryEnd, offsets);
    if (entries == null) {
      entries = plainEntries(bytes, start, directoryEnd, offsets);
    }
    String leader = MarcLeader.repaired(latin1(bytes, start, entries[0] - start));
    if (leader == null) {
      throw MarcLeader.unreadable();
    }
    int[] places = new int[PLACES * entries.length];
    for (int i = 0; i < entries.length; i++) {
      keep(bytes, entries[i], base + offsets.getInt(i), length(offsets, i) - 1, used, places, i);
    }
    return new Iso2709Layout(leader, places, limit);
  }

  /**
   * The entries' places if each states the truth, with more digits where a number needs them, as
   * MARC::Record writes them. Otherwise null.
   */
  private static int @Nullable [] widenedEntries(
      byte[] bytes, int start, int directoryEnd, IntArrayList offsets) {
    int[] entries = new int[offsets.size() - 1];
    int at = directoryEnd;
    for (int i = entries.length - 1; i >= 0; i--) {
      int lengthDigits = Math.max(4, Integer.toString(length(offsets, i)).length());
      int offsetDigits = Math.max(5, Integer.toString(offsets.getInt(i)).length());
      at -= 3 + lengthDigits + offsetDigits;
      if (at < start
          || number(bytes, at + 3, lengthDigits) != length(offsets, i)
          || number(bytes, at + 3 + lengthDigits, offsetDigits) != offsets.getInt(i)) {
        return null;
      }
      entries[i] = at;
    }
    return fitsLeader(entries.length, at - start) ? entries : null;
  }

  /** The places of entries of the usual width, whose numbers may be wrong. */
  private static int[] plainEntries(
      byte[] bytes, int start, int directoryEnd, IntArrayList offsets) {
    int[] entries = new int[offsets.size() - 1];
    int directory = directoryEnd - ENTRY * entries.length;
    if (!fitsLeader(entries.length, directory - start)) {
      throw new BadRecord("the record's leader and directory do not fit its fields");
    }
    int lastOffset = 0;
    int lastLength = 0;
    for (int i = 0; i < entries.length; i++) {
      entries[i] = directory + ENTRY * i;
      int length = number(bytes, entries[i] + 3, 4);
      int offset = number(bytes, entries[i] + 7, 5);
      // An entry that is read at its true place agrees with its field or with the one before it.
      boolean agrees =
          offset == offsets.getInt(i)
              || length == length(offsets, i)
              || offset == lastOffset + lastLength
              || offset == lastOffset + lastLength + 1;
      // Offsets overflow in a record of over 99,999 bytes. Before that they must rise.
      if (offsets.getInt(i) < MOST_OFFSET && (offset < lastOffset || !agrees)) {
        throw new BadRecord("the record's directory is damaged");
      }
      lastOffset = offset;
      lastLength = length;
    }
    return entries;
  }

  private static boolean fitsLeader(int entries, int leaderLength) {
    return entries > 0 && Math.abs(leaderLength - LEADER) < ENTRY;
  }

  private static int length(IntArrayList offsets, int field) {
    return offsets.getInt(field + 1) - offsets.getInt(field);
  }

  private static void keep(
      byte[] bytes, int entry, int start, int length, UsedTags used, int[] places, int field) {
    long tag = (ByteReader.longAt(bytes, entry) << 40) | (ByteSearch.ZEROS >>> 24);
    int key = used.key(ByteSearch.eightDigits(tag));
    // Of two ids marc4j would keep the last.
    for (int earlier = 0; key == MarcRecord.CONTROL + 1 && earlier < field; earlier++) {
      key = places[PLACES * earlier] == key ? MarcRecord.UNUSED : key;
    }
    places[PLACES * field] = key;
    places[PLACES * field + 1] = entry;
    places[PLACES * field + 2] = start;
    places[PLACES * field + 3] = start + length;
  }

  private static int terminator(byte[] bytes, int from, int limit) {
    return ByteSearch.distantIndexOf(bytes, Constants.FT, from, limit);
  }

  /** The decimal number, or -1 if it has another character. */
  static int number(byte[] bytes, int start, int digits) {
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
