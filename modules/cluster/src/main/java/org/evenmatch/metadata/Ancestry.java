package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A generation, and those from whose logs it descends. Empty where nothing is known, as in the
 * folders of formats 1 to 4.
 *
 * <p>It names up to 63 earlier generations. A node follows only a generation that has all it knows
 * to be committed, or was forced later. A node keeps its last leader's ancestry in a file, as CBOR
 * with a checksum. A damaged file counts as none.
 *
 * @param path oldest first. An ancestor's index is where the next generation left its log, and the
 *     last one's is of an entry that is known to be committed.
 * @param forced the latest generation that an operator started at the risk of a loss, or 0
 */
@JsonIgnoreProperties("moved") // Format 5 stored it.
public record Ancestry(List<Position> path, long forced) {
  /**
   * An entry of a generation's log.
   *
   * @param term 0 where it is not known. It is not stored then, as format 5's checksums lack it.
   */
  public record Position(
      long generation, long index, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long term) {
    public Position(long generation, long index) {
      this(generation, index, 0);
    }
  }

  public static final Ancestry NONE = new Ancestry(List.of(), 0);

  static final int KEPT = 64;

  /** A forced generation begins a step of this size, which leaves room for later restarts. */
  public static final long FORCED_STEP = 100_000_000;

  /** A cluster's id has 32 bits for the step. */
  private static final long STEPS = 1L << 32;

  /** Above every generation that was not forced, as those count milliseconds. */
  private static final long FIRST_STEP = 100_000_000;

  private static final long LAST_SECOND = 3_000_000_000L;

  /**
   * Draws the number of a forced generation. Whatever the clock says, it is far above all that the
   * histories which it replaces can reach by themselves, and {@link IdGaps} relies on that
   * distance. The clock only decides which of two recoveries that know nothing of each other counts
   * as later.
   */
  public static long forcedAfter(long generation, long epochSeconds) {
    long last = generation / FORCED_STEP;
    // About a million steps, and fewer as they run out.
    long next = last + 1 + (STEPS - last) / 2048;
    long step = Math.max(next, FIRST_STEP + Math.clamp(epochSeconds, 0, LAST_SECOND));
    return step * FORCED_STEP + ThreadLocalRandom.current().nextLong(FORCED_STEP / 10);
  }

  public Position last() {
    return path.isEmpty() ? new Position(0, 0) : path.getLast();
  }

  /** The ancestry of a generation that starts from this one's log, which ends at {@code end}. */
  public Ancestry child(Position end, long generation, boolean byForce) {
    List<Position> next = new ArrayList<>(path);
    next.removeIf(position -> position.generation() == end.generation());
    next.add(end);
    next.add(new Position(generation, 0));
    return new Ancestry(
        List.copyOf(next.subList(Math.max(0, next.size() - KEPT), next.size())),
        byForce ? generation : forced);
  }

  /** The same, knowing that this entry of the last generation is committed. */
  public Ancestry reaching(Position committed) {
    List<Position> next = new ArrayList<>(path);
    next.removeIf(position -> position.generation() == committed.generation());
    next.add(committed);
    return new Ancestry(List.copyOf(next), forced);
  }

  /** Whether this knows of an entry or a generation after the given one. */
  public boolean isPast(Position position) {
    return last().generation() == position.generation()
        ? last().index() > position.index()
        : last().generation() > position.generation();
  }

  /** Whether the other is empty, or ends in this generation or in one of its ancestors. */
  public boolean includesGenerationOf(Ancestry other) {
    return other.path.isEmpty()
        || path.stream().anyMatch(it -> it.generation() == other.last().generation());
  }

  /**
   * Whether a log that ends at this entry of an ancestor may have confirmed what this lacks. A
   * shorter log may too, in a later term, as a leader that was cut off appends entries in vain.
   */
  public boolean lacks(Position end) {
    return end.generation() > 0
        && path.stream()
            .noneMatch(
                it ->
                    it.generation() == end.generation()
                        && it.index() >= end.index()
                        && it.term() >= end.term());
  }

  /** Of two rivals, whether the other started from a log that this one had left behind. */
  public boolean outlasts(Ancestry other) {
    if (forced != other.forced || other.succeeds(this) || succeeds(other)) {
      return false;
    }
    for (Position mine : path.reversed()) {
      for (Position theirs : other.path) {
        if (mine.generation() == theirs.generation()) {
          return mine.index() > theirs.index();
        }
      }
    }
    return false;
  }

  /** Whether this has all that the other knows to be committed, or was forced to replace it. */
  public boolean succeeds(Ancestry other) {
    if (forced != other.forced) {
      return forced > other.forced;
    }
    Position theirs = other.last();
    return other.path.isEmpty()
        || last().generation() == theirs.generation()
        || (path.size() >= KEPT && theirs.generation() < path.getFirst().generation())
        || path.stream()
            .anyMatch(p -> p.generation() == theirs.generation() && p.index() >= theirs.index());
  }
}
