package org.evenmatch.format;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The record being read is unusable, but the next one can be found. */
public final class BadRecord extends RuntimeException {
  /** Ends the refusal of a table that lacks the id column. */
  public static final String WITHOUT_IDS =
      ". If it has no ids, dedupe, suggest and train take --number-rows";

  private final @Nullable String id;

  public BadRecord(String cause) {
    this(cause, null);
  }

  private BadRecord(String cause, @Nullable String id) {
    super(cause, null, false, false);
    this.id = id;
  }

  public static BadRecord noSubfield(String tag) {
    return new BadRecord("field " + tag + " has text, but no subfield for it");
  }

  public static BadRecord badText(String where) {
    return new BadRecord(
        where
            + " is not valid text; if the file is not UTF-8, name its encoding, as in --encoding windows-1252");
  }

  public static BadRecord tooLarge() {
    return new BadRecord(
        "the record is over the limit of " + (InputLimits.RECORD_BYTES >> 20) + " MiB");
  }

  public static BadRecord tooManyDigits() {
    return new BadRecord("a number is over the limit of " + InputLimits.NUMBER_DIGITS + " digits");
  }

  /** The same fault in a record of sound structure with this id, or for null in damaged bytes. */
  public BadRecord withId(@Nullable String readId) {
    return new BadRecord(reason(), readId);
  }

  public @Nullable String id() {
    return id;
  }

  public String reason() {
    return Objects.requireNonNull(getMessage());
  }
}
