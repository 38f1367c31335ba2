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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/** One format of the {@code date} normalizer. It is strict, and has English names everywhere. */
final class DatePattern {
  private static final LocalDate PROBE = LocalDate.of(2031, 2, 23);

  private static final Pattern MONTH_AFTER_HOUR = Pattern.compile("[Hh][:.]?M");

  private final String pattern;
  private final DateTimeFormatter format;

  /** Throws an {@link IllegalArgumentException} for a malformed pattern. */
  DatePattern(String pattern) {
    this.pattern = pattern;
    format =
        new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern(pattern)
            // Without an era, the strict style does not resolve yyyy.
            .parseDefaulting(ChronoField.ERA, 1)
            .toFormatter(Locale.US)
            .withResolverStyle(ResolverStyle.STRICT);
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
      String text = format.format(PROBE.atStartOfDay(ZoneOffset.UTC));
      TemporalAccessor parts = format.parseUnresolved(text, new ParsePosition(0));
      return PROBE.equals(read(text))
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
    TemporalAccessor parts = format.parse(format.format(PROBE.atStartOfDay(ZoneOffset.UTC)));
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
