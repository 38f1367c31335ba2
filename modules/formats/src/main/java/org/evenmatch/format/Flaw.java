package org.evenmatch.format;

import java.nio.ByteBuffer;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * A sign of damage that a reader met. Damage can join one record's start to a later one's end and
 * leave a sound structure, so even a record that loads may stand for others.
 *
 * @param hash the same whenever a file has this flaw, at whatever place
 */
public record Flaw(Reject place, long hash, Kind kind) {
  /** How it counts. */
  public enum Kind {
    /** Each time that it comes. */
    SINGLE,
    /** Once, as some writers leave it in every record. */
    HABIT,
    /** Not at all: it shows a habit, but has no room to hide a record this time. */
    HARMLESS
  }

  /** A habit is the same wherever its cause is. */
  public static Flaw habit(Reject place) {
    return new Flaw(place, hashOf(place.cause()), Kind.HABIT);
  }

  public static long hashOf(String content) {
    return ByteBuffer.wrap(DigestUtils.sha256(content)).getLong();
  }

  /** The same, if so many more lines, rows or records came before it. */
  Flaw shifted(long count) {
    return new Flaw(place.shifted(count), hash, kind);
  }
}
