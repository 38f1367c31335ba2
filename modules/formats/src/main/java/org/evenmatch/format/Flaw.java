package org.evenmatch.format;

/**
 * A sign of damage that a reader met. Damage can join one record's start to a later one's end and
 * leave a sound structure, so even a record that loads may stand for others.
 *
 * @param hash the same whenever a file has this flaw, at whatever place
 * @param habit whether some writers leave it in every record, so that its number tells nothing
 * @param slight whether it is too small for an overwritten sector, as a letter in another encoding
 *     is
 */
public record Flaw(Reject place, long hash, boolean habit, boolean slight) {
  /** The same, if so many more lines, rows or records came before it. */
  Flaw shifted(long count) {
    return new Flaw(place.shifted(count), hash, habit, slight);
  }
}
