package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.record.Text;

/** The normalizers that a job file can name. */
final class Normalizers {
  /** Written as a bare name. */
  static final Map<String, Supplier<Normalizer>> PLAIN =
      Map.ofEntries(
          Map.entry("fold", Fold::new),
          text("lower", TextNormalizers::lower),
          text("sort_words", TextNormalizers::sortWords),
          Map.entry("words", () -> Normalizer.ofTexts(text -> Text.words(text).toList())),
          Map.entry("word_pairs", () -> Normalizer.ofTexts(TextNormalizers::wordPairs)),
          Map.entry("metaphone", TextNormalizers::metaphone),
          Map.entry("present", Normalizers::present),
          Map.entry("together", Normalizers::together),
          Map.entry("letters", SpellingNormalizers::letters),
          Map.entry("scripts", Scripts::unify),
          text("han", Scripts::han),
          Map.entry(
              "gregorian", () -> new NormalizerCache(Normalizer.ofTexts(Statements::gregorian))),
          Map.entry("unillustrated", () -> Statements::unillustrated),
          Map.entry("class_stem", () -> Statements::classStem),
          Map.entry("signs", SpellingNormalizers::signs),
          spaced("squeeze", () -> SpellingNormalizers::squeeze),
          Map.entry("umlauts", SpellingNormalizers::umlauts),
          spaced("person", () -> SpellingNormalizers::person),
          spaced("surname", () -> SpellingNormalizers::surname),
          spaced("clauses", () -> Clauses::join),
          Map.entry("initial", () -> SpellingNormalizers::initial),
          Map.entry("articles", () -> WordNormalizers::articles),
          words("keywords", WordNormalizers::keywords),
          words("generic", WordNormalizers::generic),
          words("ends", WordNormalizers::ends),
          words("repeats", WordNormalizers::repeats),
          words("outline", WordNormalizers::outline),
          words("publisher", WordNormalizers::publisher),
          spaced("proper_names", () -> Words.normalizer(WordNormalizers::properNames)),
          Map.entry("isbn", IdentifierScan::isbn),
          text("nation", Normalizers::nation),
          Map.entry("local_id", () -> Normalizers::localId),
          text("issn", Identifiers::issn),
          Map.entry("oclc", IdentifierScan::oclc),
          Map.entry("lccn", IdentifierScan::lccn),
          text("doi", Identifiers::doi),
          text("doi_prefix", Identifiers::doiPrefix),
          Map.entry("scale", () -> new NormalizerCache(Normalizer.ofTexts(MapScales::ratios))),
          Map.entry(
              "scale_units", () -> new NormalizerCache(Normalizer.ofTexts(MapScales::withUnits))),
          spaced("subunits", ExtentScan::subunits),
          Map.entry("year", () -> NormalizerCache.ofText(NumberNormalizers::year)),
          spaced("pages", ExtentScan::pages),
          spaced("pagination", ExtentScan::pagination),
          spaced("volumes", ExtentScan::volumes),
          spaced("span", ExtentScan::span),
          words("numerals", NumberNormalizers::numerals),
          words("cardinals", NumberNormalizers::cardinals),
          Map.entry("numbers", NumberNormalizers::numbers),
          Map.entry("thousands", NumberNormalizers::thousands),
          words("captions", NumberNormalizers::captions),
          spaced("part_kinds", () -> new NormalizerCache(PartStatement.normalizer(false))),
          spaced("part_names", () -> new NormalizerCache(PartStatement.normalizer(true))),
          cachedWords("designation", Designations::designation),
          cachedWords("meeting", Designations::meeting),
          text("venue", Designations::venue),
          Map.entry("venues", () -> Normalizer.ofTexts(Designations::venues)),
          words("city", Cities::english),
          words("platform", EditionNormalizers::platform),
          cachedWords("edition", EditionNormalizers::number),
          cachedWords("edition_words", EditionNormalizers::words),
          Map.entry("edition_name", () -> new NormalizerCache(EditionNormalizers.name())),
          words("edition_variant", EditionNormalizers::variant));

  /** Written as {@code {name: N}}, where N is at least 1. */
  static final Map<String, IntFunction<Normalizer>> COUNTED =
      Map.ofEntries(
          Map.entry("prefix", Prefix::new),
          Map.entry("default", Normalizers::orDefault),
          Map.entry("min_length", Normalizers::minLength));

  /** Written with texts, as in {@code {name: [a, b]}}, which {@link StepReader} has checked. */
  static final Map<String, Function<List<String>, Normalizer>> LISTED =
      Map.ofEntries(
          Map.entry("missing", Normalizers::without),
          Map.entry("extract", texts -> TextNormalizers.extract(texts.getFirst())),
          Map.entry("replace", TextNormalizers::replace),
          Map.entry("date", DatePattern::normalizer));

  private Normalizers() {}

  static List<String> names() {
    return Stream.of(PLAIN, COUNTED, LISTED)
        .flatMap(kind -> kind.keySet().stream())
        .sorted()
        .toList();
  }

  static Normalizer create(DerivedField.Step step) {
    Function<List<String>, Normalizer> listed = LISTED.get(step.name());
    if (listed != null) {
      return listed.apply(step.texts());
    }
    Supplier<Normalizer> plain = PLAIN.get(step.name());
    return plain != null
        ? plain.get()
        : Objects.requireNonNull(COUNTED.get(step.name())).apply(step.count());
  }

  private static Map.Entry<String, Supplier<Normalizer>> text(
      String name, UnaryOperator<String> rewrite) {
    return Map.entry(name, () -> Normalizer.ofText(rewrite));
  }

  /** For a normalizer that looks for spaces in a text that may not be folded. */
  private static Map.Entry<String, Supplier<Normalizer>> spaced(
      String name, Supplier<Normalizer> normalizer) {
    return Map.entry(name, () -> new PlainSpaces(normalizer.get()));
  }

  private static Map.Entry<String, Supplier<Normalizer>> words(
      String name, Consumer<Words> rewrite) {
    return Map.entry(name, () -> Words.normalizer(rewrite));
  }

  private static Map.Entry<String, Supplier<Normalizer>> cachedWords(
      String name, Consumer<Words> rewrite) {
    return Map.entry(name, () -> new NormalizerCache(Words.normalizer(rewrite)));
  }

  /** MARC's three-letter country codes name a state, and end in a letter for its country. */
  private static String nation(String code) {
    return code.length() == 3 ? "xx" + code.charAt(2) : code;
  }

  /** An id without its source. */
  private static void localId(byte[] utf8, int offset, int length, FieldBuilder results) {
    int colon = 0;
    while (colon < length && utf8[offset + colon] != ':') {
      colon++;
    }
    int start = colon == length ? 0 : colon + 1;
    results.add(utf8, offset + start, length - start);
  }

  private static Normalizer present() {
    byte[] yes = "yes".getBytes(StandardCharsets.UTF_8);
    return new Normalizer() {
      @Override
      public void apply(byte[] utf8, int offset, int length, FieldBuilder results) {
        results.add(yes, 0, yes.length);
      }

      @Override
      public Column applyToAll(Column input) {
        int[] rowStarts = new int[input.rows() + 1];
        for (int row = 0; row < input.rows(); row++) {
          rowStarts[row + 1] = rowStarts[row] + Integer.signum(input.count(row));
        }
        int[] starts = new int[rowStarts[input.rows()] + 1];
        byte[] bytes = new byte[yes.length * starts.length + 2 * Long.BYTES];
        for (int value = 1; value < starts.length; value++) {
          System.arraycopy(yes, 0, bytes, starts[value - 1], yes.length);
          starts[value] = value * yes.length;
        }
        return new Column(input.rows(), rowStarts, starts, bytes);
      }
    };
  }

  /** Makes a record's values one, so that a level can ask whether all of them agree. */
  private static Normalizer together() {
    return new Normalizer() {
      @Override
      public void apply(byte[] utf8, int offset, int length, FieldBuilder results) {
        results.add(utf8, offset, length);
      }

      @Override
      public Column applyToAll(Column input) {
        if (!Normalizer.hasLists(input)) {
          return input;
        }
        FieldBuilder field = new FieldBuilder(input);
        int[] rowStarts = input.rowStarts();
        for (int row = 0; row < input.rows(); row++) {
          for (int value = rowStarts[row]; value < rowStarts[row + 1]; value++) {
            field.bytes().writeValue(input.bytes(), input.start(value), input.length(value));
            if (value + 1 < rowStarts[row + 1]) {
              field.bytes().writeByte(' ');
            } else {
              field.endValue();
            }
          }
          field.endRow();
        }
        return field.build();
      }
    };
  }

  private static Normalizer without(List<String> values) {
    Set<String> dropped = Set.copyOf(values);
    // For each first byte, a bit for each length that a dropped value has.
    long[] lengths = new long[256];
    for (String value : values) {
      byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
      lengths[bytes.length == 0 ? 0 : bytes[0] & 0xFF] |= 1L << bytes.length;
    }
    return (utf8, offset, length, results) -> {
      if ((lengths[utf8[offset] & 0xFF] >>> length & 1) == 0
          || !dropped.contains(new String(utf8, offset, length, StandardCharsets.UTF_8))) {
        results.add(utf8, offset, length);
      }
    };
  }

  private static Normalizer minLength(int codePoints) {
    return (utf8, offset, length, results) -> {
      if (length >= codePoints && Prefix.length(utf8, offset, length, codePoints - 1) < length) {
        results.add(utf8, offset, length);
      }
    };
  }

  private static Normalizer orDefault(int number) {
    byte[] digits = Integer.toString(number).getBytes(StandardCharsets.UTF_8);
    return new Normalizer() {
      @Override
      public void apply(byte[] utf8, int offset, int length, FieldBuilder results) {
        results.add(utf8, offset, length);
      }

      @Override
      public Column applyToAll(Column input) {
        int missing = 0;
        for (int row = 0; row < input.rows(); row++) {
          missing += 1 - Integer.signum(input.count(row));
        }
        if (missing == 0) {
          return input;
        }
        FieldBuilder field =
            new FieldBuilder(
                input.rows(), input.values() + missing, input.byteSize() + missing * digits.length);
        int run = 0;
        for (int row = 0; row < input.rows(); row++) {
          if (input.count(row) == 0) {
            field.addRows(input, run, row);
            field.add(digits, 0, digits.length);
            field.endRow();
            run = row + 1;
          }
        }
        field.addRows(input, run, input.rows());
        return field.build();
      }
    };
  }
}
