package org.evenmatch.record;

import java.util.regex.Pattern;

/** The text under which a binary value is stored. */
public final class HexSpelling {
  private static final Pattern SPELLED = Pattern.compile("(sha256:)?[0-9a-f]++");

  private HexSpelling() {}

  /** Whether a text could stand for bytes. */
  public static boolean fits(String text) {
    return SPELLED.matcher(text).matches();
  }
}
