package org.evenmatch.metadata;

import java.util.HexFormat;

/** The ids of uploads. They sort by the {@code DatasetPosition} that their node had read. */
public final class UploadIds {
  /** Sorts before them all. No other owner's name starts so. */
  static final String LEAST = "batch-";

  private static final int DIGITS = 12;

  /** Sorts after every digit, and marks a position that needs more digits. */
  private static final String WIDE = "x";

  private UploadIds() {}

  public static String of(long position, String random) {
    return before(position) + "-" + random;
  }

  /** Sorts after the ids of earlier positions, and before all others. */
  static String before(long position) {
    return (position >>> (4 * DIGITS)) == 0
        ? LEAST + HexFormat.of().toHexDigits(position, DIGITS)
        : LEAST + WIDE + HexFormat.of().toHexDigits(position);
  }
}
