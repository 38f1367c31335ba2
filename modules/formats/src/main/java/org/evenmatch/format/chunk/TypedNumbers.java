package org.evenmatch.format.chunk;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.jspecify.annotations.Nullable;

/** Spells the numbers and times of JSON and Parquet. */
public final class TypedNumbers {
  private TypedNumbers() {}

  /** Whether a floating-point number is so large that its neighbours are stored as the same. */
  public static boolean hasLostDigits(Number number) {
    return (number instanceof Float single ? Math.ulp(single) : Math.ulp(number.doubleValue())) > 1;
  }

  /** Data frames have no type for a date, and store it as midnight. */
  public static String timestamp(LocalDateTime time, @Nullable ZoneOffset offset) {
    if (time.toLocalTime().equals(LocalTime.MIDNIGHT)) {
      return time.toLocalDate().toString();
    }
    return offset == null
        ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)
        : time.toInstant(ZoneOffset.UTC).toString().replace("Z", offset.getId());
  }

  /** The shortest decimal without an exponent. */
  public static String plainText(BigDecimal number) {
    // Stripping zeros from a number with such an exponent could overflow.
    if (number.signum() != 0 && number.scale() < -InputLimits.NUMBER_DIGITS) {
      throw BadRecord.tooManyDigits();
    }
    BigDecimal shortest = number.stripTrailingZeros();
    if (Math.max(shortest.precision(), Math.abs((long) shortest.scale()))
        > InputLimits.NUMBER_DIGITS) {
      throw BadRecord.tooManyDigits();
    }
    return shortest.toPlainString();
  }
}
