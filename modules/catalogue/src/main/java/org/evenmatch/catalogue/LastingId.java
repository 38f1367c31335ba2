package org.evenmatch.catalogue;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.table.ByteSlice;
import org.jspecify.annotations.Nullable;

/**
 * The id of a published entity, written as {@code e12-3456}.
 *
 * @param issue the number of the run that gave it out. No number serves twice, and later ones are
 *     higher.
 * @param serial tells apart the ids of one issue, and means nothing else
 */
public record LastingId(long issue, long serial) {
  private static final Pattern TEXT = Pattern.compile("e([1-9][0-9]{0,17})-(0|[1-9][0-9]{0,17})");

  /** Empty unless {@link #toString} could have written the text. */
  public static Optional<LastingId> parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? Optional.of(new LastingId(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))))
        : Optional.empty();
  }

  public static void write(@Nullable LastingId id, ByteWriter out) {
    out.writeVar(id == null ? 0 : id.issue);
    if (id != null) {
      out.writeVar(id.serial);
    }
  }

  public static @Nullable LastingId read(ByteReader in) {
    long issue = in.readVar();
    return issue == 0 ? null : new LastingId(issue, in.readVar());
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
    return "e" + issue + "-" + serial;
  }
}
