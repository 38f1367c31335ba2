package org.evenmatch.format.chunk;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ids of a table that a spreadsheet has cut to 15 digits and filled with zeros. One id
 * cannot show that. A file does if an id comes twice, and no long id has another digit after its
 * 15th.
 */
public final class LongIds {
  public static final int KEPT_DIGITS = 15;
  private static final int MOST_REMEMBERED = 250_000;

  private final LongSet seen = new LongOpenHashSet();
  private final LongSet earlier;
  private boolean exact;
  private @Nullable String repeated;

  /** Takes the ids of the batch's files that ended in doubt. */
  LongIds(boolean exact, LongSet earlier) {
    this.earlier = earlier;
    this.exact = exact;
  }

  void add(byte[] bytes, int start, int length) {
    if (exact || length <= KEPT_DIGITS || bytes[start] == '0') {
      return;
    }
    long number = length % 1000;
    boolean zeros = true;
    for (int i = 0; i < length; i++) {
      int digit = bytes[start + i] - '0';
      if (digit < 0 || digit > 9) {
        return;
      }
      number = i < KEPT_DIGITS ? number * 10 + digit : number;
      zeros &= i < KEPT_DIGITS || digit == 0;
    }
    exact = !zeros;
    if (seen.size() == MOST_REMEMBERED) {
      seen.clear();
    }
    if ((!seen.add(number) || earlier.contains(number)) && repeated == null) {
      repeated = new String(bytes, start, length, StandardCharsets.US_ASCII);
    }
  }

  /** The id that a member of {@code earlier} stands for. */
  public static String spelled(long number) {
    int length = (int) (number / 1_000_000_000_000_000L);
    return number % 1_000_000_000_000_000L + "0".repeat(Math.max(0, length - KEPT_DIGITS));
  }

  /** Whether an id has shown that none was cut. */
  boolean hasExact() {
    return exact;
  }

  /** Whether the ids so far matter for judging later ones. */
  public boolean isInDoubt() {
    return !exact && !seen.isEmpty();
  }

  /** Leaves the ids that are still in doubt to the batch's next file. */
  public void endFile() {
    if (isInDoubt()) {
      if (earlier.size() > MOST_REMEMBERED) {
        earlier.clear();
      }
      earlier.addAll(seen);
    }
  }

  /** An id that stands for several, if the file has ended. */
  public @Nullable String merged() {
    return exact ? null : repeated;
  }
}
