package org.evenmatch.format.marc;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.marc4j.converter.impl.CodeTableGenerated;
import org.marc4j.converter.impl.CodeTableInterface;

/**
 * Builds text from MARC-8's codes by the code tables alone. marc4j's converter mends sound text
 * too, and has one width for both halves of the code.
 */
final class Marc8Text {
  static final char ASCII = 'B';
  static final char EXTENDED_LATIN = 'E';
  private static final char EAST_ASIAN = '1';

  private static final CodeTableInterface TABLES = new CodeTableGenerated();

  /** The ideographs of Unicode's plane 2, of which those tables have the low 16 bits. */
  private static final Set<Integer> IN_PLANE_2 = Set.of(0x217559, 0x222A34, 0x223339);

  /** Its last character names the set. One with a closing bracket or a hyphen is for G1. */
  private static final Pattern DESIGNATION =
      Pattern.compile("\\e(?:[bgps]|[-(,)](?:[234BENQS]|!E)|\\$[-(,)]?1)");

  private final StringBuilder text = new StringBuilder();

  /** MARC-8 has marks before their letter, and Unicode behind it. */
  private final StringBuilder marks = new StringBuilder();

  /** The text of a subfield's bytes, given as Latin-1, or null unless they are sound. */
  static @Nullable String of(String raw) {
    Marc8Text decoded = new Marc8Text();
    char[] sets = {ASCII, EXTENDED_LATIN};
    Matcher escape = DESIGNATION.matcher(raw);
    for (int at = 0; at < raw.length(); ) {
      char first = raw.charAt(at);
      if (first == Marc8Converter.ESCAPE) {
        if (!escape.region(at, raw.length()).lookingAt()) {
          return null;
        }
        at = escape.end();
        int half = escape.group().contains(")") || escape.group().contains("-") ? 1 : 0;
        sets[half] = raw.charAt(at - 1) == 's' ? ASCII : raw.charAt(at - 1);
      } else if (sets[first >> 7] == EAST_ASIAN && (first & 0x7F) > ' ') {
        if (at + 3 > raw.length() || !decoded.addWide(raw.substring(at, at + 3))) {
          return null;
        }
        at += 3;
      } else if (decoded.addCode(first, sets[first >> 7])) {
        at++;
      } else {
        return null;
      }
    }
    return decoded.marks.isEmpty() ? decoded.toString() : null;
  }

  /** Adds a byte of a set, and tells whether that has it. */
  boolean addCode(int code, char set) {
    if (code == ' ') {
      add(" ");
      return true;
    }
    if (code < ' ') {
      return false;
    }
    // The joiners and the marks for sorting belong to no set.
    char table = code > 0x7F && code <= 0xA0 ? EXTENDED_LATIN : set;
    char character = TABLES.getChar(code, table);
    if (TABLES.isCombining(code, table, table)) {
      // The second half of a ligature has no character, as the first spans both letters.
      addMark(character == 0 ? "" : String.valueOf(character));
    } else if (character != 0) {
      add(String.valueOf(character));
    } else {
      return false;
    }
    return true;
  }

  private boolean addWide(String bytes) {
    int code = 0;
    for (int i = 0; i < bytes.length(); i++) {
      if (bytes.charAt(i) >> 7 != bytes.charAt(0) >> 7) {
        return false;
      }
      code = (code << 8) | (bytes.charAt(i) & 0x7F);
    }
    char character = TABLES.getChar(code, EAST_ASIAN);
    if (character != 0) {
      add(Character.toString(character + (IN_PLANE_2.contains(code) ? 0x20000 : 0)));
    }
    return character != 0;
  }

  /** Adds one letter or sign, which takes the marks that came before it. */
  void add(String letter) {
    text.append(letter).append(marks);
    marks.setLength(0);
  }

  void addMark(String mark) {
    marks.append(mark);
  }

  @Override
  public String toString() {
    return Marc8Converter.withWholeReferences(text.toString()) + marks;
  }
}
