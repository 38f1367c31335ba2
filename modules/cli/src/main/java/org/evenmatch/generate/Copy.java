package org.evenmatch.generate;

/**
 * What decides a record's keys, relative to its family: a run of records outside which its own
 * identifiers and names never occur.
 *
 * @param edition the place in the family of the first copy of the same edition, the true entity
 * @param marks which of its edition's keys the record has, one bit for each
 */
record Copy(Heading heading, int edition, int marks) {
  /** An edition has two ISBNs, for two bindings. */
  static final int ISBNS = 0b11;

  static final int OCLC = 1 << 2;
  static final int LCCN = 1 << 3;

  /** The edition's year and extent, which make a key with the author's name. */
  static final int YEAR_AND_EXTENT = 1 << 4;

  /** Whether the title and author give the key of the record's block, and if not, why. */
  enum Heading {
    INTACT,
    MISTYPED,
    NO_AUTHOR,
    NO_TITLE
  }

  boolean isIntact() {
    return heading == Heading.INTACT;
  }

  boolean has(int mark) {
    return (marks & mark) != 0;
  }

  boolean sharesKeyWith(Copy other) {
    return (isIntact() && other.isIntact()) || (edition == other.edition && other.has(marks));
  }
}
