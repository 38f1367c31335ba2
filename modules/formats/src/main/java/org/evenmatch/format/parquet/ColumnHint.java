package org.evenmatch.format.parquet;

import java.time.LocalDate;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.function.LongFunction;
import org.evenmatch.format.BadRecord;

/** What a column's integers mean, where only the writer's own schema in the metadata says so. */
sealed interface ColumnHint {
  record DurationUnit(ChronoUnit unit) implements ColumnHint {}

  /** The zone in which the writer shows a column of instants. */
  record DisplayZone(ZoneId zone) implements ColumnHint {}

  /** A pandas period, which is stored as the number of periods since 1970. */
  record PeriodText(LongFunction<String> text) implements ColumnHint {
    static PeriodText of(String column, String frequency) {
      return new PeriodText(
          switch (frequency.replaceFirst("-[A-Z]{3}$", "")) {
            case "D" -> days -> LocalDate.ofEpochDay(days).toString();
            case "M" -> months -> YearMonth.of(1970, 1).plusMonths(months).toString();
            case "Q" ->
                quarters ->
                    year(Math.floorDiv(quarters, 4)) + "Q" + (Math.floorMod(quarters, 4) + 1);
            case "Y", "A" -> PeriodText::year;
            default ->
                throw new BadRecord(
                    "the column '%s' has pandas periods of the frequency %s; cast it to text or to timestamps"
                        .formatted(column, frequency));
          });
    }

    private static String year(long since1970) {
      return Year.of(1970).plusYears(since1970).toString();
    }
  }
}
