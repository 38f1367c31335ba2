package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * Gives the results of {@link Extents} without its patterns, for a statement in ASCII that counts
 * pages in plain numbers. An instance serves one thread.
 */
final class ExtentScan {
  private static final WordList VOLUMES = new WordList(Extents.VOLUME_WORDS.replace('|', ' '));
  private static final WordList UNITS = new WordList(Extents.UNITS.replace('|', ' '));
  private static final byte[] ONE = "one".getBytes(StandardCharsets.UTF_8);
  private static final int LONGEST = 200;
  private static final int MOST_DIGITS = 6;

  /** Zeros on either side of the text, so that no look before or past it needs a test. */
  private static final int MARGIN = 16;

  /** What {@link #countPages} gives for a statement that needs the patterns. */
  private static final int UNUSUAL = -1;

  /** The statement in lower case, from {@link #MARGIN} up to {@link #end}. */
  private final byte[] text = new byte[LONGEST + 3 * MARGIN];

  private int end;

  private ExtentScan() {}

  static Normalizer pages() {
    return NormalizerCache.ofText(Extents::pages).unless(new ExtentScan()::pages);
  }

  static Normalizer pagination() {
    return new NormalizerCache(Normalizer.ofTexts(Extents::pagination))
        .unless(new ExtentScan()::pagination);
  }

  static Normalizer subunits() {
    return NormalizerCache.ofText(Extents::subunits).unless(new ExtentScan()::subunits);
  }

  static Normalizer volumes() {
    ExtentScan scan = new ExtentScan();
    return NormalizerCache.ofText(Extents::volumes)
        .unless((utf8, from, to, _) -> scan.read(utf8, from, to) && !scan.mayCountVolumes(MARGIN));
  }

  static Normalizer span() {
    return NormalizerCache.ofText(Extents::span).unless(new ExtentScan()::span);
  }

  private boolean pages(byte[] utf8, int from, int to, FieldBuilder results) {
    int pages = read(utf8, from, to) ? countPages() : UNUSUAL;
    if (pages > 0) {
      write(pages, results);
      results.endValue();
    }
    return pages != UNUSUAL;
  }

  private boolean span(byte[] utf8, int from, int to, FieldBuilder results) {
    int pages = read(utf8, from, to) && !mayCountVolumes(MARGIN) ? countPages() : UNUSUAL;
    if (pages > 0) {
      results.add(ONE, 0, ONE.length);
    }
    return pages != UNUSUAL;
  }

  private boolean subunits(byte[] utf8, int from, int to, FieldBuilder results) {
    if (!read(utf8, from, to)) {
      return false;
    }
    for (int at = find(MARGIN, '(', '('); at < end; at = find(at + 1, '(', '(')) {
      if (mayCountVolumes(at)) {
        return false;
      }
    }
    results.add(utf8, from, to - from);
    return true;
  }

  private boolean pagination(byte[] utf8, int from, int to, FieldBuilder results) {
    int pages = read(utf8, from, to) ? countPages() : UNUSUAL;
    int found = 0;
    for (int at = MARGIN; pages > 0 && at < end && found < Extents.MOST_SEQUENCES; at++) {
      int last = sequenceEnd(at);
      if (last > at && (text[at] == '0' || text[at] > '9' || number(at, last) != pages)) {
        write(pages, results);
        results.bytes().writeByte(' ');
        results.add(text, at, last - at);
        found++;
      }
      while (isInWord(at)) {
        at++;
      }
    }
    return pages != UNUSUAL;
  }

  /** Where the count ends that a word starts with, if it is too rare to agree by chance. */
  private int sequenceEnd(int start) {
    int last = digitsEnd(start);
    boolean fits = last - start == 1 ? text[start] >= '3' : last - start <= 4;
    if (last == start) {
      boolean large = text[start] == 'l' || text[start] == 'c';
      int first = large ? start + 1 : start;
      last = first;
      while (text[last] == 'i'
          || text[last] == 'v'
          || text[last] == 'x'
          || (large && text[last] == 'l')) {
        last++;
      }
      fits = last > first && last - first <= 8;
    }
    return fits && (!isInWord(last) || text[last] == 'p') ? last : start;
  }

  private boolean read(byte[] utf8, int from, int to) {
    if (to - from > LONGEST) {
      return false;
    }
    long all = 0;
    end = MARGIN + to - from;
    for (int at = from; at < to; at += Long.BYTES) {
      long word = ByteReader.wordAt(utf8, at, to);
      all |= word;
      ByteWriter.setLong(text, MARGIN + at - from, word | (ByteScan.within(word, 'A', 'Z') >>> 2));
    }
    ByteWriter.setLong(text, end, 0);
    return (all & ByteScan.TOP_BITS) == 0;
  }

  /** Whether the next word names volumes. The "v" of "v, 25 p." does not. */
  private boolean mayCountVolumes(int from) {
    int start = find(from, 'a', 'z');
    int last = lettersEnd(start);
    if (VOLUMES.find(text, start, last - start) == 0) {
      return false;
    }
    int digit = find(from, '0', '9');
    return digit < start || find(last, ')', ')') <= digit || find(digit, 'n', 'z') == end;
  }

  /** What {@link Extents#pages} gives, or 0 for nothing, or {@link #UNUSUAL}. */
  private int countPages() {
    if (find(MARGIN, '<', '<') < end) {
      return UNUSUAL;
    }
    int pages = 0;
    int plates = 0;
    for (int at = find(MARGIN, '0', '9'); at < end; at = find(at, '0', '9')) {
      int last = digitsEnd(at);
      boolean isGroup =
          (text[at - 1] == ',' || text[at - 1] == '.') && ByteScan.isDigit(text[at - 2]);
      if (isGroup || text[at - 1] == 'l' || last - at > MOST_DIGITS) {
        return UNUSUAL;
      }
      int next = text[last] == ']' ? last + 1 : last;
      next += text[next] == ' ' ? 1 : 0;
      if (!isUnit(next) && !countsBindings(at)) {
        if (arePlates(next)) {
          plates = Math.max(plates, number(at, last));
        } else {
          pages = Math.max(pages, number(at, last));
        }
      }
      at = last;
    }
    return Extents.largest(pages, plates);
  }

  private boolean isUnit(int start) {
    int last = lettersEnd(start);
    return UNITS.find(text, start, last - start) > 0 && !isInWord(last);
  }

  /** As the 1 of "2 v. in 1" does. */
  private boolean countsBindings(int at) {
    return text[at - 2] == 'n' && (has(at - 6, "v. in ") || has(at - 11, "volumes in "));
  }

  /** Whether plates follow, perhaps after up to three words and "of". */
  private boolean arePlates(int start) {
    boolean found = arePlatesOfAKind(start);
    for (int words = 0, at = start; words < 3 && !found; words++) {
      int last = abbreviationEnd(at);
      if (last == at || last - at > 12 || text[last] != ' ') {
        return false;
      }
      at = last + 1;
      found = has(at, "of ") && arePlatesOfAKind(at + 3);
    }
    return found;
  }

  /** Whether plates follow, perhaps after up to two words such as "col." and "folded". */
  private boolean arePlatesOfAKind(int start) {
    for (int words = 0, at = start; words <= 2; words++) {
      if (has(at, "plates") && !isInWord(at + 6)) {
        return true;
      }
      int stem = has(at, "col") ? 3 : has(at, "fold") ? 4 : has(at, "photo") ? 5 : 0;
      int last = stem == 0 ? at : abbreviationEnd(at);
      if (stem == 0 || last - at - stem > 8 || text[last] != ' ') {
        return false;
      }
      at = last + 1;
    }
    return false;
  }

  private boolean has(int at, String part) {
    int same = 0;
    while (same < part.length() && text[at + same] == part.charAt(same)) {
      same++;
    }
    return same == part.length();
  }

  private int find(int from, char first, char last) {
    return ByteScan.find(text, from, end, first, last);
  }

  private int digitsEnd(int start) {
    return runEnd(start, '0', '9');
  }

  private int lettersEnd(int start) {
    return runEnd(start, 'a', 'z');
  }

  private int runEnd(int start, char first, char last) {
    for (int at = start; ; at += Long.BYTES) {
      long others = ByteScan.within(ByteReader.longAt(text, at), first, last) ^ ByteScan.TOP_BITS;
      if (others != 0) {
        return ByteScan.first(others, at, text.length);
      }
    }
  }

  private int abbreviationEnd(int start) {
    int at = lettersEnd(start);
    while (text[at] == '.') {
      at = lettersEnd(at + 1);
    }
    return at;
  }

  private boolean isInWord(int at) {
    return (text[at] >= 'a' && text[at] <= 'z') || ByteScan.isDigit(text[at]) || text[at] == '_';
  }

  private int number(int start, int last) {
    int number = 0;
    for (int at = start; at < last; at++) {
      number = 10 * number + text[at] - '0';
    }
    return number;
  }

  private static void write(int number, FieldBuilder results) {
    if (number >= 10) {
      write(number / 10, results);
    }
    results.bytes().writeByte('0' + number % 10);
  }
}
