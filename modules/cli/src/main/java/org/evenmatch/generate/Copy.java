package org.evenmatch.generate;

/**
 * What decides a record's keys, relative to its family: a run of records outside which its own
 * ISBNs and OCLC number never occur.
 *
 * @param edition the place in the family of the first copy of the same edition, the true entity
 * @param isbns bit b stands for the family's ISBN number b; an edition owns two
 * @param oclc the edition whose OCLC number the record has, or {@link #NO_OCLC}
 */
record Copy(Heading heading, int edition, int isbns, int oclc, boolean changed) {
  static final int NO_OCLC = -1;

  /** Whether the title and author give the key of the record's block, and if not, why. */
  enum Heading {
    INTACT,
    MISTYPED,
    NO_AUTHOR,
    NO_TITLE
  }

  /** A copy of an edition, with some of that edition's identifiers. */
  static Copy of(Heading heading, int edition, SplitMix64 random) {
    int bindings = random.chance(0.3) ? 0 : random.chance(0.8) ? 1 : random.between(2, 3);
    return new Copy(
        heading, edition, bindings << (2 * edition), random.chance(0.4) ? NO_OCLC : edition, false);
  }

  boolean sharesKeyWith(Copy other) {
    return (heading == Heading.INTACT && other.heading == Heading.INTACT)
        || (isbns & other.isbns) != 0
        || (oclc != NO_OCLC && oclc == other.oclc);
  }

  Copy changedTo(Heading newHeading) {
    return new Copy(newHeading, edition, isbns, oclc, true);
  }
}
