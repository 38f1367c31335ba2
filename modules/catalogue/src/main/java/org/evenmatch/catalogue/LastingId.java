package org.evenmatch.catalogue;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.table.ByteSlice;
import org.jspecify.annotations.Nullable;

/**
 * The id of a published entity. One that the cluster has issued is written as {@code e12-3456}, and
 * an imported one is any text. In one catalogue, no two are written alike.
 *
 * @param issue the number of the run that gave it out, or zero if it was imported. No number serves
 *     twice, and later ones are higher.
 * @param serial tells apart the ids of one issue, and means nothing else
 * @param text that of an imported id
 */
public record LastingId(
    long issue, long serial, @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String text) {
  /** The limit on an imported id, in UTF-8. */
  public static final int MOST_BYTES = 200;

  /** Every serial is below this. */
  public static final long SERIAL_LIMIT = 1L << 62;

  private static final Pattern ISSUED = Pattern.compile("e([1-9][0-9]{0,17})-(0|[1-9][0-9]{0,18})");

  public LastingId(long issue, long serial) {
    this(issue, serial, null);
  }

  public static LastingId imported(String text) {
    return new LastingId(0, 0, text);
  }

  /** The issued id that is written so, if there can be one. An imported id may look the same. */
  public static Optional<LastingId> issued(String text) {
    Matcher parts = ISSUED.matcher(text);
    if (!parts.matches()) {
      return Optional.empty();
    }
    long serial = Long.parseUnsignedLong(parts.group(2));
    return Long.compareUnsigned(serial, SERIAL_LIMIT) < 0
        ? Optional.of(new LastingId(Long.parseLong(parts.group(1)), serial))
        : Optional.empty();
  }

  /** An imported id starts with a zero in two bytes, which no number is written as. */
  public static void write(@Nullable LastingId id, ByteWriter out) {
    if (id == null) {
      out.writeVar(0);
    } else if (id.text == null) {
      out.writeVar(id.issue);
      out.writeVar(id.serial);
    } else {
      out.writeByte(0x80);
      out.writeByte(0);
      ByteSlice.of(id.text).write(out);
    }
  }

  public static @Nullable LastingId read(ByteReader in) {
    int start = in.position();
    long issue = in.readVar();
    if (issue != 0) {
      return new LastingId(issue, in.readVar());
    }
    return in.position() == start + 1 ? null : imported(ByteSlice.read(in).toString());
  }

  public static LastingId ofKey(ByteSlice key) {
    return Objects.requireNonNull(read(key.reader()));
  }

  /** Its key in the table of entities. */
  public ByteSlice key() {
    ByteWriter key = new ByteWriter(20);
    write(this, key);
    return ByteSlice.of(key);
  }

  @Override
  public String toString() {
    return text != null ? text : "e" + issue + "-" + serial;
  }
}
