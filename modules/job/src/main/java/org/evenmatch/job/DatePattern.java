package org.evenmatch.job;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/** One format of the {@code date} normalizer. It is strict, and has English names everywhere. */
final class DatePattern {

  private static final Pattern MONTH_AFTER_HOUR = Pattern.compile("[Hh][:.]?M");

  /** A format, and the first of the hundred years that its year of two digits can mean. */
  private static final Pattern WITH_CENTURY = Pattern.compile("(.*) from ([1-9][0-9]{3})");

  private static final Pattern QUOTE_OR_YEAR = Pattern.compile("'[^']*'|y+|u+");
  private static final Pattern QUOTE = Pattern.compile("'[^']*'");
  private static final Pattern PAD = Pattern.compile("p+\\z");

  /** For a format that {@link #lacksCentury}. */
  private static final int USUAL_FIRST_YEAR = 2000;

  private final String pattern;
  private final boolean lacksCentury;
  private final LocalDate probe;
  private final DateTimeFormatter format;

  /** Throws an {@link IllegalArgumentException} for a malformed pattern. */
  DatePattern(String text) {
    Matcher century = WITH_CENTURY.matcher(text);
    boolean stated = century.matches();
    pattern = stated ? century.group(1) : withFullYears(text);
    int firstYear = stated ? Integer.parseInt(century.group(2)) : USUAL_FIRST_YEAR;
    probe = LocalDate.of(firstYear + 31, 2, 23);

    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    int read = 0;
    for (Matcher part = QUOTE_OR_YEAR.matcher(pattern); part.find(); ) {
      int letters = part.group().length();
      if ((letters == 2 || (letters == 1 && stated)) && !part.group().startsWith("'")) {
        ChronoField year =
            part.group().startsWith("y") ? ChronoField.YEAR_OF_ERA : ChronoField.YEAR;
        String before = pattern.substring(read, part.start());
        String unpadded = PAD.matcher(before).replaceFirst("");
        builder.appendPattern(unpadded);
        if (unpadded.length() < before.length()) {
          builder.padNext(before.length() - unpadded.length());
        }
        builder.appendValueReduced(year, 2, letters == 2 ? 2 : 4, firstYear);
        read = part.end();
      }
    }
    if (stated && read == 0) {
      throw new IllegalArgumentException("only a format with y or yy takes 'from'");
    }
    lacksCentury = read > 0 && !stated;
    format =
        builder
            .appendPattern(pattern.substring(read))
            // Without an era, the strict style does not resolve yyyy.
            .parseDefaulting(ChronoField.ERA, 1)
            .toFormatter(Locale.US)
            .withResolverStyle(ResolverStyle.STRICT);
  }

  /** A single y would read 85 as the year 85, which is meant only beside an era. */
  private static String withFullYears(String pattern) {
    return QUOTE.matcher(pattern).replaceAll("").contains("G")
        ? pattern
        : QUOTE_OR_YEAR
            .matcher(pattern)
            .replaceAll(part -> part.group().length() == 1 ? "$0$0$0" : "$0");
  }

  /** The formats of the {@code date} steps through which these fields pass. */
  static List<String> formatsOf(List<String> names, Map<String, DerivedField> fields) {
    return DerivedField.closure(names, fields).stream()
        .flatMap(name -> Stream.ofNullable(fields.get(name)))
        .flatMap(derived -> derived.steps().stream())
        .filter(step -> step.name().equals("date"))
        .flatMap(step -> step.texts().stream())
        .distinct()
        .toList();
  }

  /** True for {@code yy} without {@code from}, which only a stored job may have. */
  boolean lacksCentury() {
    return lacksCentury;
  }

  /** Gives the days since 1970, by the first pattern that fits. */
  static Normalizer normalizer(List<String> patterns) {
    List<DatePattern> all = patterns.stream().map(DatePattern::new).toList();
    return NormalizerCache.ofText(
        text -> {
          for (DatePattern pattern : all) {
            LocalDate date = pattern.read(Text.strip(text));
            if (date != null) {
              return Long.toString(date.toEpochDay());
            }
          }
          return "";
        });
  }

  /** False for {@code yyyy-MM}, and for the usual slips YYYY, mm and DD in place of yyyy-MM-dd. */
  boolean namesADay() {
    try {
      String text = format.format(probe.atStartOfDay(ZoneOffset.UTC));
      TemporalAccessor parts = format.parseUnresolved(text, new ParsePosition(0));
      return probe.equals(read(text))
          && parts.isSupported(ChronoField.MONTH_OF_YEAR)
              == parts.isSupported(ChronoField.DAY_OF_MONTH);
    } catch (DateTimeException e) {
      return false;
    }
  }

  /**
   * True for the usual slips hh without AM or PM, and MM for minutes, with which most times do not
   * fit. Only for a pattern that {@link #namesADay}.
   */
  boolean hasBrokenTime() {
    TemporalAccessor parts = format.parse(format.format(probe.atStartOfDay(ZoneOffset.UTC)));
    boolean hasTime =
        Stream.of(ChronoField.values())
            .anyMatch(field -> field.isTimeBased() && parts.isSupported(field));
    return hasTime
        && (parts.query(TemporalQueries.localTime()) == null
            || MONTH_AFTER_HOUR.matcher(pattern).find());
  }

  /** The day as it is written, whatever time and zone follow; null if the text does not fit. */
  private @Nullable LocalDate read(String text) {
    try {
      // Most texts that do not fit are told without the cost of an exception.
      ParsePosition end = new ParsePosition(0);
      return format.parseUnresolved(text, end) == null || end.getIndex() < text.length()
          ? null
          : LocalDate.parse(text, format);
    } catch (RuntimeException e) {
      // The JDK's parser also reads past the end of some texts, such as "GMT+1" under OOOO.
      return null;
    }
  }
}
