package org.evenmatch.entity.explain;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import org.evenmatch.dataset.override.Decision;
import org.jspecify.annotations.Nullable;

/**
 * Why two records share an entity, or why they do not.
 *
 * @param connected whether any chain of matches leads from one to the other
 * @param matches such a chain, from the first record; if they are together, within their entity. It
 *     is empty if there is none. One that is too long for an answer ends before the second record.
 * @param keptApart the rule that parted two connected records, or an override that parts the two
 *     records; otherwise null
 */
public record EntityExplanation(
    String entityIdL,
    String entityIdR,
    boolean together,
    boolean connected,
    List<Match> matches,
    @Nullable Conflict keptApart) {
  /** One step of a chain: a match with its score, or else an override that joins. */
  public record Match(
      String from,
      String to,
      @Nullable Double score,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Decided override) {
    public Match(String from, String to, double score) {
      this(from, to, score, null);
    }
  }

  /** An override, without its records. */
  public record Decided(String decision, String time, String by, String reason) {
    public static Decided of(Decision.Note note) {
      return new Decided(
          note.kind().label(),
          Instant.ofEpochMilli(note.time()).toString(),
          note.by(),
          note.reason());
    }
  }

  /**
   * Two records that a rule forbids in one entity. They are null if only the rule is known.
   *
   * @param rule its key in the job file, or {@code override}
   * @param score the records' score, under {@code apart_below}
   * @param source their source, under {@code one_per_source}
   */
  public record Conflict(
      String rule,
      @Nullable String idL,
      @Nullable String idR,
      @Nullable Double score,
      @Nullable String source,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Decided override) {
    /** A conflict under one of the job file's rules. */
    public Conflict(
        String rule,
        @Nullable String idL,
        @Nullable String idR,
        @Nullable Double score,
        @Nullable String source) {
      this(rule, idL, idR, score, source, null);
    }
  }
}
