package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The order to keep one data set published. It has rules in force, next rules, or both. */
public final class StandingOrder {
  /**
   * What one {@code follow} asked for.
   *
   * @param id the position at which it was placed. Each step of a round names it, and is refused
   *     once these rules have gone.
   * @param renews whether the cluster itself has placed them, as a copy of those in force, so that
   *     a full job replaces a worn chain of jobs
   * @param oldIds the name of the table that their first publication takes over
   */
  public record Rules(
      long id,
      String jobFile,
      double maxChurn,
      double keepDays,
      boolean renews,
      @Nullable String oldIds) {}

  /**
   * The latest publication of the rules in force.
   *
   * @param first the first that they made
   * @param position it has all changes up to this one
   */
  public record Progress(long first, long publication, String job, long position) {}

  /**
   * A new base has shown that wrong answers were published.
   *
   * @param rules those of the base
   */
  public record Mismatch(long rules, String how, long time) {}

  /** A refused request that has taken a position, and the position of the change before it. */
  record Refusal(long position, long lastChange) {}

  @JsonProperty public @Nullable Rules rules;

  /** These take over with their first publication. */
  @JsonProperty public @Nullable Rules next;

  @JsonProperty public @Nullable Progress progress;

  /** Why the rules in force publish no more. */
  @JsonProperty public @Nullable String halted;

  /** The latest one. It stays for as long as the order. */
  @JsonProperty public @Nullable Mismatch mismatch;

  /** The position of the latest job's snapshot. */
  @JsonProperty public long started;

  /** The latest one. */
  @JsonProperty @Nullable Refusal refusal;

  /** The time of the first change after each snapshot that is not published, by its position. */
  @JsonProperty private final TreeMap<Long, Long> waiting = new TreeMap<>();

  /** The rules of this id, if they may still publish. */
  public Optional<Rules> live(long id) {
    return live().stream().filter(each -> each.id == id).findAny();
  }

  /** The rules that may still publish. */
  public List<Rules> live() {
    return Stream.of(halted == null ? rules : null, next).filter(Objects::nonNull).toList();
  }

  /** Whether a new base has found the published answers wrong, and is yet to replace them. */
  public boolean awaitsMending() {
    return mismatch != null && next != null && mismatch.rules == next.id;
  }

  /** All changes up to this position are published. */
  public long position() {
    return progress == null ? -1 : progress.position;
  }

  /** When the oldest change that is not published was saved, or null if there is none. */
  public @Nullable Long behindSince() {
    return waiting.isEmpty() ? null : waiting.firstEntry().getValue();
  }

  public void published(Progress now) {
    progress = now;
    halted = null;
    waiting.headMap(now.position, true).clear();
  }

  void notice(long change, long time) {
    if (change > position()
        && (waiting.isEmpty() || (waiting.lastKey() <= started && change > started))) {
      waiting.put(change, time);
    }
  }
}
