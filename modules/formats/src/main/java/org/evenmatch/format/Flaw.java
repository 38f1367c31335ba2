package org.evenmatch.format;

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

  /** The same, if so many more lines, rows or records came before it. */
  Flaw shifted(long count) {
    return new Flaw(place.shifted(count), hash, kind);
  }
}
