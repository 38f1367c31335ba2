package org.evenmatch.format;

import java.math.BigDecimal;

/** Spells the numbers of JSON and Parquet. */
public final class TypedNumbers {
  private TypedNumbers() {}

  /** Whether a floating-point number is so large that its neighbours are stored as the same. */
  public static boolean hasLostDigits(Number number) {
    return (number instanceof Float single ? Math.ulp(single) : Math.ulp(number.doubleValue())) > 1;
  }

  /** The shortest decimal without an exponent. */
  static String plainText(BigDecimal number) {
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
