package org.evenmatch.format;

import java.math.BigDecimal;

/** Spells the numbers of JSON and Parquet. */
final class TypedNumbers {
  private TypedNumbers() {}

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
