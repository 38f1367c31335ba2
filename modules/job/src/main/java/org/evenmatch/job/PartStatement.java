package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Takes a statement such as "Bd. 2, Heft 3, Theory" apart into its numbering and its name. Two
 * state one part if the words of a reading of one are all in a reading of the other.
 *
 * <p>A <i>narrow</i> reading has what the other statement must allow, and the <i>wide</i> one all
 * that this one allows. So neither lists every combination of what its numbers may count.
 */
final class PartStatement {
  /** What a number may count if its caption is missing or vague. */
  private static final List<String> USUAL_KINDS = List.of("volume", "issue", "series");

  /** Further numbers are compared without their captions. */
  private static final int MOST_CAPTIONS = 3;

  /** Longer numbers are mostly years. */
  private static final int COUNT_DIGITS = 3;

  /** A name's words are cut to each length, so that an abbreviation is part of the whole word. */
  private static final int[] STEMS = {2, 4, 6};

  private static final WordList JOINERS = Lexicon.wordList("part.joiners");
  private static final WordList ADDERS = Lexicon.wordList("part.adders", "part.remarks");
  private static final List<String> REMARKS = Lexicon.words("part.remarks");
  private static final List<String> RANGE_STARTS = Lexicon.words("part.range-starts");

  private static final Pattern UMLAUT_E = Pattern.compile("(?<=[aou])e");
  private static final Pattern BEFORE_E = Pattern.compile("[ao](?=e)");

  /** A number and its caption, which may be missing, or an extra such as "supplement". */
  private record Step(String caption, String number) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<String> nameWords = new ArrayList<>();

  /** Marks a numbering that has words before it, as in "Workbook 2". */
  private String heading = "";

  /** The counts of the name's words at its commas, semicolons and colons, and at its end. */
  private final BitSet clauseEnds = new BitSet();

  private boolean numbered;
  private boolean adding;
  private boolean hasRange;
  private boolean hasSpareLetters;

  private final boolean wholeWords;

  private PartStatement(boolean wholeWords) {
    this.wholeWords = wholeWords;
  }

  /** Gives its readings: a word for the numbering, the name's words or stems, and the kinds. */
  static Normalizer normalizer(boolean wholeWords) {
    PartClauses clauses = new PartClauses();
    return (utf8, offset, length, results) -> {
      PartStatement part = new PartStatement(wholeWords);
      clauses.forEach(utf8, offset, length, part::read);
      if (part.numbered) {
        part.addReadings(results);
      }
    };
  }

  private void addReadings(FieldBuilder results) {
    StringBuilder numbering = new StringBuilder();
    List<String> narrow = List.of("");
    StringBuilder wide = new StringBuilder();
    for (int step = 0; step < Math.min(steps.size(), MOST_CAPTIONS); step++) {
      List<String> kinds = kinds(step);
      boolean usual = USUAL_KINDS.contains(kinds.getFirst());
      numbering.append(usual ? "n" : kinds.getFirst()).append('.');
      if (usual) {
        List<String> words = new ArrayList<>();
        for (String kind : kinds) {
          words.add(" " + kind.charAt(0) + "=" + step);
          wide.append(words.getLast());
        }
        narrow = kinds.size() == USUAL_KINDS.size() ? narrow : extended(narrow, words);
      }
    }
    for (int step = 0; step < steps.size(); step++) {
      numbering.append(step == 0 ? "" : ".").append(steps.get(step).number());
    }
    String name = stems(false);
    addNamed(numbering.toString(), narrow, wide.toString(), name, results);
    String other = hasSpareLetters ? stems(true) : name;
    if (!other.equals(name)) {
      addNamed(numbering.toString(), narrow, wide.toString(), other, results);
    }
  }

  /**
   * A narrow reading has the name's length, and the wide one has all its ends. So a name is part of
   * a longer one only if that can end where it does, and "Virginia" is no part of "Virginia Beach".
   */
  private void addNamed(
      String numbering, List<String> narrow, String wide, String name, FieldBuilder results) {
    BitSet ends = wholeWords ? ends() : new BitSet();
    // Years or a remark alone have no length, and may be part of any name.
    ends.clear(0);
    String whole = ends.isEmpty() ? name : name + " #" + (ends.length() - 1);
    narrow.forEach(kinds -> add(heading + numbering + whole + kinds, results));
    StringBuilder all = new StringBuilder(heading).append(numbering).append(name);
    ends.stream().forEach(end -> all.append(" #").append(end));
    add(all.append(wide).toString(), results);
    if (!whole.isEmpty()) {
      // The same name may stand on the other side of the numbers.
      String joined = numbering + whole.replace(' ', '+');
      (heading.isEmpty() ? narrow : List.of(wide)).forEach(kinds -> add(joined + kinds, results));
    }
  }

  /**
   * The places from which a copy may leave out the rest of the name: after a clause, and beside a
   * date. The last is the name's length, without any remark.
   */
  private BitSet ends() {
    BitSet ends = new BitSet();
    BitSet ranges = rangeYears();
    int place = 0;
    for (int at = 0; at < nameWords.size() && !REMARKS.contains(nameWords.get(at)); at++) {
      String word = nameWords.get(at);
      if (clauseEnds.get(at)
          || isYear(word)
          || (at > 0 && isYear(nameWords.get(at - 1)))
          || leadsToRange(at, ranges)) {
        ends.set(place);
      }
      place += ranges.get(at) ? 0 : 1;
    }
    ends.set(place);
    return ends;
  }

  /** Whether only words such as "for the years" stand from here up to a range. */
  private boolean leadsToRange(int at, BitSet ranges) {
    int range = ranges.nextSetBit(at);
    return range > at && RANGE_STARTS.containsAll(nameWords.subList(at, range));
  }

  /** The name's words that are years of a range. They have no place, as it may stand anywhere. */
  private BitSet rangeYears() {
    BitSet years = new BitSet();
    for (int at = 0; at < nameWords.size(); at++) {
      years.set(at, isYear(nameWords.get(at)));
    }
    return hasRange || years.cardinality() > 1 ? years : new BitSet();
  }

  private static void add(String reading, FieldBuilder results) {
    byte[] utf8 = reading.getBytes(StandardCharsets.UTF_8);
    results.add(utf8, 0, utf8.length);
  }

  /**
   * The starts of the name's words without spare letters, each after a space. They carry their
   * place, so that "Virginia" is no part of "West Virginia".
   */
  private String stems(boolean keepsE) {
    BitSet ranges = rangeYears();
    StringBuilder stems = new StringBuilder(32 * nameWords.size());
    for (int at = 0, place = 0; at < nameWords.size(); at++) {
      addStems(
          withoutSpareLetters(nameWords.get(at), keepsE),
          ranges.get(at) ? "range" : Integer.toString(place),
          stems);
      place += wholeWords && ranges.get(at) ? 0 : 1;
    }
    return stems.toString();
  }

  /** Another spelling lacks the e of an umlaut, or else the a of "paediatrics". */
  private String withoutSpareLetters(String word, boolean keepsE) {
    if (!word.contains("ae") && !word.contains("oe") && !word.contains("ue")) {
      return word;
    }
    hasSpareLetters = true;
    return (keepsE ? BEFORE_E : UMLAUT_E).matcher(word).replaceAll("");
  }

  private void addStems(String word, String place, StringBuilder stems) {
    int length = word.codePointCount(0, word.length());
    if (wholeWords || length < STEMS[0] || Character.isDigit(word.charAt(0))) {
      stems
          .append(' ')
          .append(wholeWords ? WordNormalizers.singular(word) : word)
          .append('@')
          .append(place);
      return;
    }
    for (int i = 0; i < STEMS.length && STEMS[i] <= length; i++) {
      int end = length == word.length() ? STEMS[i] : word.offsetByCodePoints(0, STEMS[i]);
      stems.append(' ').append(word, 0, end).append('@').append(place);
    }
  }

  private static List<String> extended(List<String> starts, List<String> words) {
    List<String> all = new ArrayList<>();
    words.forEach(word -> starts.forEach(start -> all.add(start + word)));
    return all;
  }

  private List<String> kinds(int step) {
    String caption = steps.get(step).caption();
    if (caption.equals(PartWords.VAGUE) && step + 1 < steps.size()) {
      // In "book 1, vol. 2" the book is no volume.
      return USUAL_KINDS.stream().filter(k -> !k.equals(steps.get(step + 1).caption())).toList();
    }
    return caption.isEmpty() || caption.equals(PartWords.VAGUE) ? USUAL_KINDS : List.of(caption);
  }

  private void read(Words words) {
    boolean afterWord = false;
    for (int i = 0; i < words.count(); ) {
      int end = readNumber(words, i, afterWord);
      afterWord = end == i;
      if (afterWord) {
        readWord(words, end++);
      }
      i = end;
    }
    clauseEnds.set(nameWords.size());
  }

  /** Reads any number that starts here, with its captions and its range. Returns where it ends. */
  private int readNumber(Words words, int start, boolean afterWord) {
    int i = afterCaptions(words, start);
    boolean captioned = i > start || (i > 0 && isExtra(words, i - 1));
    String number = number(words, i, captioned);
    if (number.isEmpty()) {
      return start;
    }
    if (numbered && !captioned && isOfName(words, i, number, afterWord)) {
      nameWords.add(number);
      hasRange |= words.isIn(i + 1, JOINERS) && i + 2 < words.count() && words.isDigit(i + 2, 0);
      return i + 1;
    }
    String caption = i > start ? PartWords.caption(words, start) : "";
    if (!numbered && !nameWords.isEmpty()) {
      heading = "named.";
    }
    numbered = true;
    for (i++; words.isIn(i, JOINERS) && number.length() <= COUNT_DIGITS; ) {
      int at = afterCaptions(words, i + 1);
      String last = at < words.count() ? PartWords.number(words, at, true) : "";
      if (isLetter(number) && at < words.count() && isLetter(words.text(at))) {
        last = words.text(at);
      }
      if (last.isEmpty() || last.length() > COUNT_DIGITS) {
        break;
      }
      number += "-" + last;
      i = at + 1;
    }
    // In "1. Band" and "2nd supplement" the caption follows its number.
    if (!captioned && i < words.count() && words.length(i) > 1) {
      caption = PartWords.caption(words, i);
      if (isExtra(words, i)) {
        readWord(words, i++);
      } else if (!caption.isEmpty()) {
        i++;
      }
    }
    steps.add(new Step(caption, number));
    return i;
  }

  /** Whether it is a year of a name, as in "1900-1950" and "To 1877". One alone may count parts. */
  private boolean isOfName(Words words, int i, String number, boolean afterWord) {
    return isYear(number)
        && !isYear(steps.getLast().number())
        && (afterWord || words.isIn(i + 1, JOINERS))
        && (i + 1 == words.count()
            || (PartWords.caption(words, i + 1).isEmpty() && !isExtra(words, i + 1)));
  }

  private static boolean isLetter(String word) {
    return word.length() == 1 && Character.isLetter(word.charAt(0));
  }

  private static boolean isYear(String number) {
    return number.length() == 4
        && (number.charAt(0) == '1' || number.charAt(0) == '2')
        && ByteScan.isDigit(number.charAt(1))
        && ByteScan.isDigit(number.charAt(2))
        && ByteScan.isDigit(number.charAt(3));
  }

  /** The "A" of "A to L" and of "subpart A" is none. */
  private static boolean isArticle(Words words, int i) {
    return words.isIn(i, WordNormalizers.ARTICLES)
        && i + 1 < words.count()
        && !words.isIn(i + 1, JOINERS)
        && (words.length(i) > 1 || words.length(i + 1) > 2);
  }

  /** Passes over a caption such as "vol" or "vol no", if a number follows. */
  private int afterCaptions(Words words, int start) {
    for (int i = start; i < start + 2 && !PartWords.caption(words, i).isEmpty(); i++) {
      if (!number(words, i + 1, true).isEmpty()) {
        return i + 1;
      }
    }
    return start;
  }

  /** A letter is a number after a caption, unless both are letters, as in "T-Z". */
  private String number(Words words, int i, boolean captioned) {
    if (i >= words.count()) {
      return "";
    }
    boolean first = i == 0 && steps.isEmpty() && nameWords.isEmpty();
    String number = PartWords.number(words, i, captioned || first);
    boolean letter = captioned && words.length(i) == 1 && words.length(i - 1) > 1;
    return number.isEmpty() && letter ? words.text(i) : number;
  }

  private void readWord(Words words, int i) {
    if (isExtra(words, i) && !adding) {
      steps.add(new Step("extra", PartWords.extra(words, i)));
    } else if (words.length(i) > 0 && !words.isIn(i, JOINERS) && !isArticle(words, i)) {
      nameWords.add(WordNormalizers.american(words.text(i)));
    }
    // "Poems, with an index" is no index.
    adding |= words.isIn(i, ADDERS) && !nameWords.isEmpty();
  }

  private static boolean isExtra(Words words, int i) {
    return !PartWords.extra(words, i).isEmpty();
  }
}
