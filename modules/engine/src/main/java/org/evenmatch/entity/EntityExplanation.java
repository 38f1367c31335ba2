package org.evenmatch.entity;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why two records share an entity, or why they do not.
 *
 * @param connected whether any chain of matches leads from one to the other
 * @param matches such a chain, from the first record; if they are together, within their entity. It
 *     is empty if there is none, or if it is too long to find.
 * @param keptApart the rule that parted two connected records; otherwise null
 */
public record EntityExplanation(
    String entityIdL,
    String entityIdR,
    boolean together,
    boolean connected,
    List<Match> matches,
    @Nullable Conflict keptApart) {
  /** One step of a chain. */
  public record Match(String from, String to, double score) {}

  /**
   * Two records that a rule forbids in one entity. They are null if only the rule is known.
   *
   * @param rule its key in the job file
   * @param score the records' score, under {@code apart_below}
   * @param source their source, under {@code one_per_source}
   */
  public record Conflict(
      String rule,
      @Nullable String idL,
      @Nullable String idR,
      @Nullable Double score,
      @Nullable String source) {}
}
