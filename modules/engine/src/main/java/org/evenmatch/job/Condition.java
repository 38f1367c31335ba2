package org.evenmatch.job;

import java.math.BigDecimal;

/** What must hold between two values for a level to apply. */
public sealed interface Condition {
  /** The name of its measure in a job file. */
  default String measure() {
    return switch (this) {
      case Exact _ -> "exact";
      case Levenshtein _ -> "levenshtein";
      case JaroWinkler _ -> "jaro_winkler";
      case TokenJaccard _ -> "token_jaccard";
      case TokenOverlap _ -> "token_overlap";
      case FirstWords _ -> "first_words";
      case Within _ -> "within";
    };
  }

  /** The values are equal. */
  record Exact() implements Condition {}

  /** The edit distance in code points is at most {@code limit}. */
  record Levenshtein(int limit) implements Condition {}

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
