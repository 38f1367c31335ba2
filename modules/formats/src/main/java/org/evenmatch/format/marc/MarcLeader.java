package org.evenmatch.format.marc;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.format.BadRecord;
import org.jspecify.annotations.Nullable;

/** Repairs leaders that have lost or gained characters. */
final class MarcLeader {
  static final int LENGTH = 24;

  /** Status, type and level are recognizable even when they are not at their positions. */
  private static final Pattern CODES =
      Pattern.compile("[0-9\\s]*+([acdnp][acdefgijkmoprt][abcdims].{0,19})", Pattern.DOTALL);

  /** The encoding level and what follows it, which keep their distance from an intact end. */
  private static final int TAIL = 7;

  private MarcLeader() {}

  /** A leader of the right length with the same status, type and level, or null. */
  static @Nullable String repaired(String written) {
    // Text that is copied from a web page has no-break spaces for blanks.
    String leader = written.replace('\u00A0', ' ');
    if (leader.length() == LENGTH) {
      return leader;
    }
    Matcher codes = CODES.matcher(leader);
    if (!codes.lookingAt()) {
      return null;
    }
    String padded = "00000" + codes.group(1) + " ".repeat(LENGTH);
    return leader.endsWith("4500")
        ? padded.substring(0, LENGTH - TAIL) + leader.substring(leader.length() - TAIL)
        : padded.substring(0, LENGTH);
  }

  static BadRecord missing() {
    return new BadRecord("the record has no readable leader");
  }

  static BadRecord unreadable() {
    return new BadRecord(
        "the leader does not have 24 characters, and its status, type and level cannot be found");
  }
}
