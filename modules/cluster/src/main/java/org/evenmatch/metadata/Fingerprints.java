package org.evenmatch.metadata;

import org.jspecify.annotations.Nullable;

/**
 * The layout of an upload's fingerprint. Its lower half is a checksum of the content: the options
 * for reading, and the bytes. Its upper half covers the rest of the request. Formats 3 and 4 have
 * only the lower half, as an {@code int}.
 */
public final class Fingerprints {
  private Fingerprints() {}

  public static long of(int content, int rest) {
    // These two bits keep it out of the range of an int.
    long upper = (rest & ~2) | 1;
    return upper << Integer.SIZE | Integer.toUnsignedLong(content);
  }

  /** Whether two are of the same request, as far as the stored one can tell. */
  public static boolean match(@Nullable Long stored, long fingerprint) {
    return stored == null || stored == (isWhole(stored) ? fingerprint : (int) fingerprint);
  }

  /** Whether it is of format 5 or later, and its batch so under the rules that came with that. */
  static boolean isWhole(@Nullable Long fingerprint) {
    return content(fingerprint) != null;
  }

  /** The lower half of a whole one. */
  static @Nullable Integer content(@Nullable Long fingerprint) {
    return fingerprint == null || fingerprint == fingerprint.intValue()
        ? null
        : fingerprint.intValue();
  }
}
