package org.evenmatch.entity.stored;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The start of the exact ranking of all entities with several records: by falling size, then by id.
 *
 * @param whole whether the ranking ends here
 */
public record LargestEntities(List<Sized> entities, boolean whole) {
  /** A reader may ask for so many. */
  public static final int MOST = 100;

  /** More are kept, so that a run from changes seldom has to count all entities again. */
  static final int KEPT = 2 * MOST;

  static final Comparator<Sized> RANK =
      Comparator.comparingLong(Sized::size).reversed().thenComparing(Sized::entityId);

  /** An entity with its number of records. */
  public record Sized(String entityId, long size) {}

  /** Ranks entities, among which must be the first {@link #KEPT} of all. */
  static LargestEntities of(Stream<Sized> entities) {
    List<Sized> first = entities.sorted(RANK).limit(KEPT).toList();
    return new LargestEntities(first, first.size() < KEPT);
  }

  /** At most {@link #MOST}. */
  public List<Sized> first(int limit) {
    return entities.stream().limit(Math.min(limit, MOST)).toList();
  }

  /** The entity after which the ranking is not known, if there is one. */
  public @Nullable Sized last() {
    return whole ? null : entities.getLast();
  }

  /**
   * The ranking after changes, given the entities that now rank no lower than {@link #last} did.
   * Null if too few do.
   */
  public @Nullable LargestEntities next(Stream<Sized> reaching) {
    LargestEntities next = of(reaching);
    if (whole) {
      return next;
    }
    return next.entities.size() < MOST ? null : new LargestEntities(next.entities, false);
  }
}
