package org.evenmatch.job;

import java.text.Normalizer.Form;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a map's statement of scale as ratios, such as "1:63360" for "1 in. = 1 mile". */
final class MapScales {
  /** Digits, which may be grouped in threes, or as in India's 2,50,000. */
  private static final String WHOLE =
      "[0-9]{1,3}(?:(?:,[0-9]{2}(?=,))*+(?:, ?[0-9]{3})++|(?:\\.[0-9]{3})++|(?:[ ']?[0-9]{3})++)(?![0-9])|[0-9]++";

  private static final Pattern RATIO =
      Pattern.compile(
          "(?<![0-9])1 ?[:;] ?(" + WHOLE + ")(?:[.,]([0-9]{1,2})(?![0-9]))?( ?(?:mill|mio))?");
  private static final Pattern NUMBER = Pattern.compile(WHOLE);

  /** A number such as 2, 2.5, 1,000, 1/4 or 1 1/2, which "to the inch" leaves out, and a unit. */
  private static final Pattern LENGTH =
      Pattern.compile(
          "(?<![0-9a-z])(?:(?:([0-9]{1,3}(?:,[0-9]{3}){1,3}|[0-9]{0,9}[.,]?[0-9]{1,9})(?![0-9/]))?[ -]?(?:([0-9]{1,3})/([1-9][0-9]{0,2}))?[ -]?)([a-z]{1,12}+|[\"'])");

  private static final Map<String, Double> MILLIMETRES =
      Map.ofEntries(
          Map.entry("mm|millimet(?:er|re)s?", 1.0),
          Map.entry("cm|centimet(?:er|re)s?", 10.0),
          Map.entry("m|met(?:er|re)s?", 1e3),
          Map.entry("km|kilomet(?:er|re)s?", 1e6),
          Map.entry("\"|ins?|inch(?:es)?", 25.4),
          Map.entry("'|ft|foot|feet", 304.8),
          Map.entry("yds?|yards?", 914.4),
          Map.entry("chains?", 20_116.8),
          Map.entry("mi|miles?", 1_609_344.0));

  private static final Pattern UNIT = Pattern.compile("[0-9] ?(\\p{L}{1,2})");
  private static final Pattern VERTICAL = Pattern.compile("\\bvertical");

  private static final Pattern FRACTION = Pattern.compile("[¼-¾⅐-⅞]");
  private static final Pattern SPACES = Pattern.compile("\\s+");
  private static final Pattern HALF = Pattern.compile("\\bhalf(?: an?)?\\b");
  private static final Pattern NO_DIGIT = Pattern.compile("[^0-9]");

  private MapScales() {}

  /**
   * The stated ratios, or else that of two lengths. A statement with neither keeps its numbers in
   * their order, so that it still differs from another.
   */
  static List<String> ratios(String statement) {
    return ratios(statement, false);
  }

  private static List<String> ratios(String statement, boolean withUnits) {
    String text = plain(statement);
    List<String> stated = RATIO.matcher(text).results().map(MapScales::ratio).toList();
    if (!stated.isEmpty()) {
      return stated;
    }
    double[] lengths =
        LENGTH
            .matcher(text.replaceAll(" (?:statute|english) ", " "))
            .results()
            .mapToDouble(MapScales::millimetres)
            .filter(length -> length > 0)
            .limit(2)
            .sorted()
            .toArray();
    if (lengths.length == 2) {
      return List.of("1:" + Math.round(lengths[1] / lengths[0]));
    }
    List<String> numbers =
        NUMBER.matcher(text).results().map(number -> digits(number.group())).toList();
    String units =
        withUnits && (numbers.size() > 1 || text.contains(" to "))
            ? UNIT.matcher(text)
                .results()
                .map(unit -> ":" + unit.group(1))
                .collect(Collectors.joining())
            : "";
    return List.of((numbers.size() == 1 ? "1:" : "") + String.join(":", numbers) + units);
  }

  /** Like {@link #ratios(String)}, but lengths in unknown units keep the starts of those. */
  static List<String> withUnits(String statement) {
    return ratios(statement, true);
  }

  /** The second number may have decimals, and may count millions. */
  private static String ratio(MatchResult stated) {
    String whole = "1:" + digits(stated.group(1));
    String decimals = Objects.requireNonNullElse(stated.group(2), "");
    if (stated.group(3) != null) {
      return whole + decimals + "0".repeat(6 - decimals.length());
    }
    return decimals.isEmpty() ? whole : whole + "." + decimals;
  }

  /** In lower case and with numbers in digits, up to any vertical scale. */
  private static String plain(String statement) {
    String spaced = FRACTION.matcher(statement).replaceAll(" $0");
    for (int i = 0; i < 3; i++) {
      spaced = spaced.replace("ʺ″”".charAt(i), '"').replace("ʹ′’".charAt(i), '\'');
    }
    String text =
        java.text.Normalizer.normalize(spaced, Form.NFKC)
            .replace('⁄', '/')
            .toLowerCase(Locale.ROOT);
    String horizontal = SPACES.matcher(VERTICAL.split(text, 2)[0]).replaceAll(" ");
    Words words =
        Words.of(HALF.matcher(horizontal).replaceAll("1/2"), NumberNormalizers::cardinals);
    return IntStream.range(0, words.count()).mapToObj(words::text).collect(Collectors.joining(" "));
  }

  /** Is 0 for a word that is no unit. */
  private static double millimetres(MatchResult length) {
    String unit = length.group(4);
    double count = length.group(1) == null ? 0 : decimal(length.group(1));
    if (length.group(2) != null) {
      count += Double.parseDouble(length.group(2)) / Double.parseDouble(length.group(3));
    }
    boolean implied =
        length.group(1) == null && length.group(2) == null && unit.matches("inch|mile|foot|cm");
    return (implied ? 1 : count)
        * MILLIMETRES.entrySet().stream()
            .filter(known -> unit.matches(known.getKey()))
            .mapToDouble(Map.Entry::getValue)
            .sum();
  }

  private static double decimal(String number) {
    return Double.parseDouble(number.replaceAll(",(?=[0-9]{3}(?![0-9]))", "").replace(',', '.'));
  }

  private static String digits(String grouped) {
    return NO_DIGIT.matcher(grouped).replaceAll("");
  }
}
