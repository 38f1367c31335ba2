package org.evenmatch.format;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The record being read is unusable, but the next one can be found. */
public final class BadRecord extends RuntimeException {
  private final @Nullable String id;
  private final @Nullable String content;

  public BadRecord(String cause) {
    this(cause, null, null);
  }

  private BadRecord(String cause, @Nullable String id, @Nullable String content) {
    super(cause, null, false, false);
    this.id = id;
    this.content = content;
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
    return new BadRecord(reason(), readId, content);
  }

  /** The same fault, with all that the record holds. Equal content means the same record. */
  public BadRecord in(CharSequence record) {
    return new BadRecord(reason(), id, record.toString());
  }

  public @Nullable String id() {
    return id;
  }

  public @Nullable String content() {
    return content;
  }

  public String reason() {
    return Objects.requireNonNull(getMessage());
  }
}
