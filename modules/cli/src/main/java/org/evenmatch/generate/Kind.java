package org.evenmatch.generate;

/** What a block's records have in common. Only a small block has strays. */
public enum Kind {
  /** Varied titles under one key. */
  DISTINCT,
  /** The same few titles, by one author. */
  REPETITIVE,
  /** The numbered parts of a series. */
  SERIES,
  /** Unrelated titles of one body, with the same year and page count. */
  AGENCY,
  /** The editions of one work. */
  SMALL
}
