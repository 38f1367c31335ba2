package org.evenmatch.membership;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A {@link StateFile} of a few numbers that change often. Each is followed by its complement,
 * big-endian, which was the only check up to format 7.
 */
public final class NumberFile {
  private static final int BYTES_EACH = 2 * Long.BYTES;

  private NumberFile() {}

  /** Writes in place, which needs no room after the first time. */
  public static void write(Path path, long... numbers) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(numbers.length * BYTES_EACH);
    for (long number : numbers) {
      bytes.putLong(number).putLong(~number);
    }
    StateFile.overwrite(path, bytes.array());
  }

  /** Empty if the file is missing or damaged. */
  public static Optional<long[]> read(Path path, int count) throws IOException {
    ByteBuffer stored = ByteBuffer.wrap(StateFile.read(path, _ -> true).orElse(new byte[0]));
    long[] numbers = new long[count];
    boolean whole = stored.limit() == count * BYTES_EACH;
    for (int i = 0; whole && i < count; i++) {
      numbers[i] = stored.getLong();
      whole = numbers[i] == ~stored.getLong();
    }
    return whole ? Optional.of(numbers) : Optional.empty();
  }
}
