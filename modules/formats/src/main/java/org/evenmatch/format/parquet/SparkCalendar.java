package org.evenmatch.format.parquet;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import org.evenmatch.format.BadRecord;
import org.jspecify.annotations.Nullable;

/**
 * How a file counts early days. Parquet has only the Gregorian calendar. Old Spark, and new Spark
 * in its legacy mode, use the Julian before 15 October 1582, and no local mean time before 1900.
 *
 * @param zone that of the writer's session, if the file names it
 */
record SparkCalendar(Kind kind, @Nullable String zone) {
  enum Kind {
    GREGORIAN,
    LEGACY,
    /** Spark's schema without its version: an early Spark, or a program that imitates it. */
    UNKNOWN
  }

  private static final String SPARK = "org.apache.spark.";
  private static final Instant REFORM = Instant.parse("1582-10-15T00:00:00Z");
  private static final Instant STANDARD_TIME = Instant.parse("1900-01-01T00:00:00Z");

  /** That of the dates and timestamps, or that of the columns of the type INT96. */
  static SparkCalendar of(Map<String, String> metadata, boolean int96) {
    String version = metadata.get(SPARK + "version");
    Kind kind;
    if (metadata.containsKey(SPARK + (int96 ? "legacyINT96" : "legacyDateTime"))) {
      kind = Kind.LEGACY;
    } else if (version != null) {
      kind =
          version.matches(int96 ? "([0-2]|3\\.0)\\..*" : "[0-2]\\..*")
              ? Kind.LEGACY
              : Kind.GREGORIAN;
    } else {
      kind = metadata.containsKey(SparkIntervals.SCHEMA) ? Kind.UNKNOWN : Kind.GREGORIAN;
    }
    return new SparkCalendar(kind, metadata.get(SPARK + "timeZone"));
  }

  LocalDate date(long daysSince1970) {
    if (kind == Kind.GREGORIAN
        || TimeUnit.DAYS.toSeconds(daysSince1970) >= REFORM.getEpochSecond()) {
      return LocalDate.ofEpochDay(daysSince1970);
    }
    return shown(Instant.ofEpochMilli(TimeUnit.DAYS.toMillis(daysSince1970)), ZoneOffset.UTC)
        .toLocalDate();
  }

  /** The instant that Spark reads back. */
  Instant instant(Instant stored) {
    if (kind == Kind.GREGORIAN || !stored.isBefore(zone == null ? REFORM : STANDARD_TIME)) {
      return stored;
    }
    ZoneId session = zone == null ? ZoneOffset.UTC : ZoneId.of(zone, ZoneId.SHORT_IDS);
    return shown(stored, session).atZone(session).withLaterOffsetAtOverlap().toInstant();
  }

  /** What the writer's calendar and clock showed. */
  private LocalDateTime shown(Instant stored, ZoneId session) {
    if (kind == Kind.UNKNOWN) {
      throw new BadRecord(
          "a date is before 1582-10-15, and the file has Spark's schema but names no calendar; write it again with Spark 3.1 or later, or cast the column to text");
    }
    Calendar old = new GregorianCalendar(TimeZone.getTimeZone(session));
    old.setTimeInMillis(stored.toEpochMilli());
    int year = old.get(Calendar.YEAR);
    // A Julian leap day that the Gregorian calendar lacks becomes 1 March, as in Spark.
    return LocalDate.of(
            old.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
            old.get(Calendar.MONTH) + 1,
            1)
        .plusDays(old.get(Calendar.DAY_OF_MONTH) - 1L)
        .atTime(
            old.get(Calendar.HOUR_OF_DAY),
            old.get(Calendar.MINUTE),
            old.get(Calendar.SECOND),
            stored.get(ChronoField.NANO_OF_SECOND));
  }
}
