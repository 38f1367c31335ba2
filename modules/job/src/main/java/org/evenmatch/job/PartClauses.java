package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.ByteWriter;

/** Cuts the statement of a part into clauses of folded words. An instance serves one thread. */
final class PartClauses {
  /** Each reading repeats the statement, so only its start is read. */
  private static final int MOST_CHARACTERS = 500;

  /**
   * Turns what only case and punctuation tell into words, before fold drops them.
   *
   * @param cue three classes of characters between spaces. Each match has such characters, or ones
   *     beyond ASCII, in a row, so the pattern is tried only where they are. Each end of the text
   *     counts as a space.
   * @param startsAtCue whether a match starts at the cue's second character
   */
  record Mark(Pattern pattern, String replacement, String cue, boolean startsAtCue) {
    static Mark at(String cue, String pattern, String replacement) {
      return new Mark(Pattern.compile(pattern), replacement, cue, true);
    }

    static Mark around(String cue, String pattern, String replacement) {
      return new Mark(Pattern.compile(pattern), replacement, cue, false);
    }
  }

  static final List<Mark> MARKS =
      List.of(
          Mark.around("\\W [vV] [.0-9]", "\\bv\\. ?(?=[0-9])|^ ?[vV](?=[0-9])", "vol "),
          Mark.at(
              "\\W [nN] [.eEoOuU]",
              "(?iu)\\b(?:n\\. ?[sf]\\b|(?:new|neue|nouv|nouvelle|nuova|nueva)\\.? (?:s[e\u00E9]r(?:ies?)?|folge|reihe)\\b)",
              "newseries"),
          // Ordinals, as in "2d ser."
          Mark.at("\\d [adeo] [.\\s]", "(?<=[0-9])[adeo](?=\\.? \\p{Ll})", ""),
          // Kinds of index, as in "author and subject index" and "Sachregister"
          Mark.around(
              "[dD] [eiEI] [xcXC]",
              "(?i)\\b((?:(?:author|subject|name|title|general|cumulative)(?: and| &)? ){1,4})ind(?:ex|exes|ices)\\b",
              "index $1"),
          Mark.around(
              "[gG] [iI] [sS]", "(?iu)\\b(\\p{L}{3,20})register(?:band|bd)?\\b", "register $1"),
          // A subject, as in "consumer price index"
          Mark.around("d e x", "(?<=\\p{L}{3} \\p{L}{1,20} )index\\b", "indexed"),
          // A range of the alphabet that may start like an article, as in "A-Bar" and "La-Ma"
          Mark.at(
              "[A-Zaeln] [-/] [A-Z]",
              "(?<=\\b\\p{Lu}[aeln]?)(?:[-\u2010-\u2014](?=\\p{Lu})|/(?=\\p{Lu}\\b))",
              " to "),
          // Letters, as in "2-A" and "2 A"
          Mark.at(
              "\\d [-,\\s] [A-Za-z\\s]",
              "(?<=[0-9])-(?=[A-Za-z]\\b(?!\\. ?[0-9]))|(?<=[0-9]),? (?=[A-Z][. ]*+(?:,|$))",
              ""),
          Mark.at(
              "[0-9IVX] [-/\\s] (?s).", "(?<=[0-9]|\\b[IVX]{1,6}) ?[-/\u2010-\u2014] ?", " to "));

  /** By place in a cue and by character, a bit for each mark. The last stands for all others. */
  private static final int[][] CUES = new int[3][0x81];

  static {
    for (int mark = 0; mark < MARKS.size(); mark++) {
      String[] classes = MARKS.get(mark).cue().split(" ", -1);
      for (int place = 0; place < CUES.length; place++) {
        Matcher fits = Pattern.compile(classes[place]).matcher("");
        for (int c = 0; c <= 0x80; c++) {
          CUES[place][c] |=
              c == 0x80 || fits.reset(Character.toString(c)).matches() ? 1 << mark : 0;
        }
      }
    }
  }

  private final List<Matcher> matchers =
      MARKS.stream()
          .map(mark -> mark.pattern().matcher(""))
          .map(matcher -> matcher.useTransparentBounds(true).useAnchoringBounds(false))
          .toList();

  private final ByteWriter folded = new ByteWriter();
  private final ByteWriter spaced = new ByteWriter();
  private final Words words = new Words();

  /** By character of the text, a bit for each mark whose cue has its middle there. */
  private int[] cues = {};

  void forEach(byte[] utf8, int offset, int length, Consumer<Words> reader) {
    String statement = new String(utf8, offset, length, StandardCharsets.UTF_8);
    byte[] text =
        marked(statement.substring(0, Math.min(statement.length(), MOST_CHARACTERS)))
            .getBytes(StandardCharsets.UTF_8);
    for (int start = 0, at = 0; at <= text.length; at++) {
      if (at == text.length || text[at] == ',' || text[at] == ';' || text[at] == ':') {
        folded.truncate(0);
        Fold.fold(text, start, at, folded);
        partNumbersFromWords();
        words.become(spaced.array(), spaced.size(), NumberNormalizers::cardinals);
        reader.accept(words);
        start = at + 1;
      }
    }
  }

  /** The text after each of the {@link #MARKS} in turn. */
  String marked(String statement) {
    String text = statement;
    int cued = findCues(text);
    for (int mark = 0; cued >>> mark != 0; mark++) {
      if ((cued >>> mark & 1) != 0) {
        String next = apply(mark, text);
        cued = next.equals(text) ? cued : findCues(next);
        text = next;
      }
    }
    return text;
  }

  /** Returns the marks that have a cue anywhere. */
  private int findCues(String text) {
    if (cues.length < text.length()) {
      cues = new int[2 * text.length()];
    }
    int all = 0;
    int afterOne = CUES[0][' '];
    int afterTwo = 0;
    for (int at = 0; at <= text.length(); at++) {
      int c = at == text.length() ? ' ' : Math.min(text.charAt(at), 0x80);
      int found = afterTwo & CUES[2][c];
      if (at > 0) {
        cues[at - 1] = found;
      }
      all |= found;
      afterTwo = afterOne & CUES[1][c];
      afterOne = CUES[0][c];
    }
    return all;
  }

  private String apply(int number, String text) {
    Mark mark = MARKS.get(number);
    Matcher matcher = matchers.get(number).reset(text);
    if (!mark.startsAtCue()) {
      return matcher.replaceAll(mark.replacement());
    }
    StringBuilder out = new StringBuilder(text.length() + 16);
    int run = 0;
    for (int at = 0; at < text.length(); at++) {
      if ((cues[at] >>> number & 1) != 0
          && at >= run
          && matcher.region(at, text.length()).lookingAt()) {
        out.append(text, run, at).append(mark.replacement());
        run = matcher.end();
      }
    }
    return run == 0 ? text : out.append(text, run, text.length()).toString();
  }

  /** Puts a space between a number and two letters before it, or another script on either side. */
  private void partNumbersFromWords() {
    byte[] text = folded.array();
    byte[] target = spaced.room(2 * folded.size());
    int size = 0;
    int letters = 0;
    int last = ' ';
    for (int at = 0; at < folded.size(); at++) {
      byte c = text[at];
      if (ByteScan.isDigit(c) ? letters >= 2 || last < 0 : c < 0 && ByteScan.isDigit(last)) {
        target[size++] = ' ';
      }
      target[size++] = c;
      letters = c >= 'a' ? letters + 1 : 0;
      last = c;
    }
    spaced.truncate(size);
  }
}
