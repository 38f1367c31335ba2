package org.evenmatch.job;

import java.math.BigDecimal;

/** What must hold between two values for a level to apply. */
public sealed interface Condition {
  /** The name of its measure in a job file. */
  default String measure() {
    return switch (this) {
      case Exact _ -> "exact";
      case Levenshtein _ -> "levenshtein";
      case DamerauLevenshtein _ -> "damerau_levenshtein";
      case JaroWinkler _ -> "jaro_winkler";
      case TokenJaccard _ -> "token_jaccard";
      case TokenOverlap _ -> "token_overlap";
      case FirstWords _ -> "first_words";
      case Within _ -> "within";
    };
  }

  /** The values are equal. */
  record Exact() implements Condition {}

  /** At most {@code limit} edits of code points turn one value into the other. */
  sealed interface Edits extends Condition {
    int limit();

    /** Whether swapping two neighbours is one edit. */
    default boolean swaps() {
      return this instanceof DamerauLevenshtein;
    }
  }

  /** An edit inserts, deletes or substitutes. */
  record Levenshtein(int limit) implements Edits {}

  /**
   * An edit may also swap two neighbours, which no other edit touches: optimal string alignment.
   */
  record DamerauLevenshtein(int limit) implements Edits {}

  /** The Jaro-Winkler similarity reaches {@code threshold}. */
  record JaroWinkler(double threshold) implements Condition {}

  /** The Jaccard similarity of the sets of words reaches {@code threshold}. */
  record TokenJaccard(double threshold) implements Condition {}

  /** The share of the smaller set of words that is also in the other reaches {@code threshold}. */
  record TokenOverlap(double threshold) implements Condition {}

  /** The values are equal, or one starts with the whole of the other and then a space. */
  record FirstWords() implements Condition {}

  /** Both values are plain decimals, but for white space around them, at most this far apart. */
  record Within(BigDecimal distance) implements Condition {}
}
