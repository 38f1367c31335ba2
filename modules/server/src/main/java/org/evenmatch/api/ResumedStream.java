package org.evenmatch.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out the start of an export that the client already has. The client names its length and
 * checksum, so an export that would come out differently here is refused instead of spliced.
 */
final class ResumedStream extends OutputStream {
  private static final Pattern POSITION = Pattern.compile("([0-9]{1,18})-([0-9]{1,10})");

  private final OutputStream out;
  private final long expected;
  private final CRC32C checksum = new CRC32C();
  private long toSkip;

  private ResumedStream(OutputStream out, long length, long expected) {
    this.out = out;
    this.toSkip = length;
    this.expected = expected;
  }

  /**
   * Writes what follows the position, which is {@code LENGTH-CRC32C} in decimal. The export may be
   * made more than once: see {@link AnswerStream#writeInTurns}.
   */
  static Download.Writer from(@Nullable String position, Download.Writer whole) {
    Download.Writer rest = after(position, whole);
    return out -> {
      if (out instanceof AnswerStream answer) {
        answer.writeInTurns(rest);
      } else {
        rest.writeTo(out);
      }
    };
  }

  private static Download.Writer after(@Nullable String position, Download.Writer whole) {
    if (position == null) {
      return whole;
    }
    Matcher parts = POSITION.matcher(position);
    if (!parts.matches()) {
      throw Failure.badInput("resume must be LENGTH-CRC32C, not '" + position + "'");
    }
    return after(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)), whole);
  }

  static Download.Writer after(long length, long checksum, Download.Writer whole) {
    return out -> {
      ResumedStream rest = new ResumedStream(out, length, checksum);
      whole.writeTo(rest);
      rest.check();
    };
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    int skipped = (int) Math.min(toSkip, length);
    checksum.update(bytes, from, skipped);
    toSkip -= skipped;
    if (skipped < length) {
      check();
      out.write(bytes, from + skipped, length - skipped);
    }
  }

  private void check() {
    if (toSkip > 0 || checksum.getValue() != expected) {
      throw HttpFailure.conflict("the export broke off and cannot be resumed; start it again");
    }
  }
}
