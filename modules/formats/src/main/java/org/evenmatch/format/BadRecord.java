package org.evenmatch.format;

import java.util.Objects;

/** The record being read is unusable, but the next one can be found. */
final class BadRecord extends RuntimeException {
  BadRecord(String cause) {
    super(cause, null, false, false);
  }

  static BadRecord noSubfield(String tag) {
    return new BadRecord("field " + tag + " has text, but no subfield");
  }

  static BadRecord tooLarge() {
    return new BadRecord(
        "the record is over the limit of " + (InputLimits.RECORD_BYTES >> 20) + " MiB");
  }

  static BadRecord tooManyDigits() {
    return new BadRecord("a number is over the limit of " + InputLimits.NUMBER_DIGITS + " digits");
  }

  String reason() {
    return Objects.requireNonNull(getMessage());
  }
}
