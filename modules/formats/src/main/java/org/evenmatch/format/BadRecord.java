package org.evenmatch.format;

import java.util.Objects;

/** The record being read is unusable, but the next one can be found. */
final class BadRecord extends RuntimeException {
  private final boolean lacksId;

  BadRecord(String cause) {
    this(cause, false);
  }

  private BadRecord(String cause, boolean lacksId) {
    super(cause, null, false, false);
    this.lacksId = lacksId;
  }

  /** The fault of what is no version of a stored record: it plainly has no id, or is no record. */
  static BadRecord withoutId(String cause) {
    return new BadRecord(cause, true);
  }

  static BadRecord noSubfield(String tag) {
    return new BadRecord("field " + tag + " has text, but no subfield for it");
  }

  static BadRecord badText(String where) {
    return new BadRecord(
        where
            + " is not valid text; if the file is not UTF-8, name its encoding, as in --encoding windows-1252");
  }

  static BadRecord tooLarge() {
    return new BadRecord(
        "the record is over the limit of " + (InputLimits.RECORD_BYTES >> 20) + " MiB");
  }

  static BadRecord tooManyDigits() {
    return new BadRecord("a number is over the limit of " + InputLimits.NUMBER_DIGITS + " digits");
  }

  boolean lacksId() {
    return lacksId;
  }

  String reason() {
    return Objects.requireNonNull(getMessage());
  }
}
