package org.evenmatch.job;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes a statement such as "Bd. 2, Heft 3, Theory" apart into its numbering and its name. Two
 * state one part if the words of a reading of one are all in a reading of the other.
 */
final class PartStatement {
  /** What a number may count if its caption is missing or vague. */
  private static final List<String> USUAL_KINDS = List.of("volume", "issue", "series");

  /** Further numbers are compared without their captions. */
  private static final int MOST_CAPTIONS = 3;

  /** Each reading repeats the statement, so only its start is read. */
  private static final int MOST_CHARACTERS = 500;

  /** Longer numbers are mostly years. */
  private static final int COUNT_DIGITS = 3;

  /** A name's words are cut to each length, so that an abbreviation is part of the whole word. */
  private static final int[] STEMS = {2, 4, 6};

  private static final WordList JOINERS = new WordList("to bis and und u et");
  private static final WordList ADDERS = new WordList("and und et with mit avec");

  /** Letters that another spelling lacks: the e of an umlaut, or the a of "paediatrics". */
  private static final List<Pattern> SPARE_LETTERS =
      List.of(Pattern.compile("(?<=[aou])e"), Pattern.compile("[ao](?=e)"));

  private static final Pattern YEAR = Pattern.compile("[12][0-9]{3}");
  private static final Pattern CLAUSES = Pattern.compile("[,;:]");

  /** Turns what only case and punctuation tell into words, before fold drops them. */
  private static final List<Map.Entry<Pattern, String>> MARKS =
      List.of(
          mark("\\bv\\. ?(?=[0-9])|^ ?[vV](?=[0-9])", "vol "),
          mark(
              "(?iu)\\b(?:n\\. ?[sf]\\b|(?:new|neue|nouv|nouvelle|nuova|nueva)\\.? (?:s[e\u00E9]r(?:ies?)?|folge|reihe)\\b)",
              "newseries"),
          // Ordinals, as in "2d ser."
          mark("(?<=[0-9])[adeo](?=\\.? \\p{Ll})", ""),
          // Kinds of index, as in "author and subject index" and "Sachregister"
          mark(
              "(?i)\\b((?:(?:author|subject|name|title|general|cumulative)(?: and| &)? ){1,4})ind(?:ex|exes|ices)\\b",
              "index $1"),
          mark("(?iu)\\b(\\p{L}{3,20})register(?:band|bd)?\\b", "register $1"),
          // A subject, as in "consumer price index"
          mark("(?<=\\p{L}{3} \\p{L}{1,20} )index\\b", "indexed"),
          // A range of the alphabet that may start like an article, as in "A-Bar" and "La-Ma"
          mark("(?<=\\b\\p{Lu}[aeln]?)(?:[-\u2010-\u2014](?=\\p{Lu})|/(?=\\p{Lu}\\b))", " to "),
          // Letters, as in "2-A" and "2 A"
          mark("(?<=[0-9])-(?=[A-Za-z]\\b(?!\\. ?[0-9]))|(?<=[0-9]),? (?=[A-Z][. ]*+(?:,|$))", ""),
          mark("(?<=[0-9]|\\b[IVX]{1,6}) ?[-/\u2010-\u2014] ?", " to "));

  private static final Pattern RUN_ON =
      Pattern.compile("(?<=[a-z]{2}|[^\\x00-\\x7F])(?=[0-9])|(?<=[0-9])(?=[^\\x00-\\x7F])");

  /** A number and its caption, which may be missing, or an extra such as "supplement". */
  private record Step(String caption, String number) {}

  private final List<Step> steps = new ArrayList<>();
  private final List<String> nameWords = new ArrayList<>();

  /** Marks a numbering that has words before it, as in "Workbook 2". */
  private String heading = "";

  private boolean numbered;
  private boolean adding;
  private boolean hasRange;

  private PartStatement() {}

  /** Each way to read it, as one word for the numbering and the stems of the name. */
  static List<String> readings(String statement) {
    PartStatement part = new PartStatement();
    String marked = statement.substring(0, Math.min(statement.length(), MOST_CHARACTERS));
    for (Map.Entry<Pattern, String> mark : MARKS) {
      marked = mark.getKey().matcher(marked).replaceAll(mark.getValue());
    }
    for (String clause : CLAUSES.split(marked, -1)) {
      String folded = RUN_ON.matcher(UnicodeFold.fold(clause)).replaceAll(" ");
      part.read(Words.of(folded, NumberNormalizers::cardinals));
    }
    return part.numbered ? part.readings() : List.of();
  }

  private List<String> readings() {
    List<String> readings = List.of("");
    for (int i = 0; i < steps.size(); i++) {
      readings = i < MOST_CAPTIONS ? extended(readings, kinds(i)) : readings;
    }
    String numbers = steps.stream().map(Step::number).collect(Collectors.joining("."));
    List<String> all = new ArrayList<>();
    for (String name : SPARE_LETTERS.stream().map(this::stems).distinct().toList()) {
      for (String kinds : readings) {
        all.add(heading + kinds + numbers + name);
        if (!name.isEmpty()) {
          // The same name may stand on either side of the numbers.
          all.add(kinds + numbers + name.replace(' ', '+'));
        }
      }
    }
    return all;
  }

  /**
   * The starts of the name's words without these letters, each after a space. They carry their
   * place, so that "Virginia" is no part of "West Virginia". A range of years may stand anywhere.
   */
  private String stems(Pattern spareLetters) {
    StringBuilder stems = new StringBuilder();
    boolean range = hasRange || nameWords.stream().filter(PartStatement::isYear).count() > 1;
    for (int place = 0; place < nameWords.size(); place++) {
      String word = nameWords.get(place);
      for (String stem : stems(spareLetters.matcher(word).replaceAll(""))) {
        stems.append(' ').append(stem).append('@').append(range && isYear(word) ? "range" : place);
      }
    }
    return stems.toString();
  }

  private static List<String> stems(String word) {
    int length = word.codePointCount(0, word.length());
    return length < STEMS[0] || Character.isDigit(word.charAt(0))
        ? List.of(word)
        : IntStream.of(STEMS)
            .filter(stem -> stem <= length)
            .mapToObj(stem -> word.substring(0, word.offsetByCodePoints(0, stem)))
            .toList();
  }

  private static List<String> extended(List<String> starts, List<String> kinds) {
    return starts.stream()
        .flatMap(start -> kinds.stream().map(kind -> start + kind + "."))
        .toList();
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
    String caption = i > start ? caption(words, start) : "";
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
      caption = caption(words, i);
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
        && (i + 1 == words.count() || (caption(words, i + 1).isEmpty() && !isExtra(words, i + 1)));
  }

  private static boolean isLetter(String word) {
    return word.length() == 1 && Character.isLetter(word.charAt(0));
  }

  private static boolean isYear(String number) {
    return YEAR.matcher(number).matches();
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
    for (int i = start; i < start + 2 && !caption(words, i).isEmpty(); i++) {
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
      steps.add(new Step("extra", PartWords.extra(words.text(i))));
    } else if (words.length(i) > 0 && !words.isIn(i, JOINERS) && !isArticle(words, i)) {
      nameWords.add(WordNormalizers.american(words.text(i)));
    }
    // "Poems, with an index" is no index.
    adding |= words.isIn(i, ADDERS) && !nameWords.isEmpty();
  }

  private static String caption(Words words, int i) {
    return i < words.count() ? PartWords.caption(words.text(i)) : "";
  }

  private static boolean isExtra(Words words, int i) {
    return !PartWords.extra(words.text(i)).isEmpty();
  }

  private static Map.Entry<Pattern, String> mark(String pattern, String replacement) {
    return Map.entry(Pattern.compile(pattern), replacement);
  }
}
