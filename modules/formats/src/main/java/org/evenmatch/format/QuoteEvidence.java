package org.evenmatch.format;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table's rows so far show of whether its writer quotes values. It applies the run rule: a
 * file is refused if some rows need their quotes, and each of those spans a run of lines that have
 * a row's delimiters. Unlike {@link StrayQuotes}, it reads nothing into the cells' text.
 *
 * @param sound whether a row has needed its quotes without such a run, or has doubled a quote
 * @param firstRun the position of the first row with a run
 */
public record QuoteEvidence(boolean sound, @Nullable String firstRun) {
  public static final QuoteEvidence NONE = new QuoteEvidence(false, null);
  public static final QuoteEvidence SOUND = new QuoteEvidence(true, null);

  public static final String REMEDY =
      "if they are rows, add --format plain-tsv, which reads quotes as text with any delimiter;"
          + " if they are one value, add --format quoted-csv";

  /** The lines of a run. */
  public static final int RUN = 3;

  /** Adds a row that has a delimiter or a line end in quotes. */
  public QuoteEvidence with(List<String> cells, int width, char delimiter, String position) {
    int run = 0;
    for (String line : String.join(String.valueOf(delimiter), cells).lines().toList()) {
      run = line.chars().filter(c -> c == delimiter).count() == width - 1 ? run + 1 : 0;
      if (run == RUN) {
        return then(new QuoteEvidence(false, position), 0);
      }
    }
    return cells.size() == width ? SOUND : this;
  }

  /** Adds the evidence of later rows, whose positions are short by so many lines. */
  QuoteEvidence then(QuoteEvidence later, long shift) {
    if (sound || later.sound) {
      return SOUND;
    }
    return firstRun != null || later.firstRun == null
        ? this
        : new QuoteEvidence(false, Reject.shifted(later.firstRun, shift));
  }
}
