package org.evenmatch.catalogue;

import java.util.Comparator;
import java.util.List;

/**
 * What a table of entities holds, or by how much an update changes that.
 *
 * @param largest largest first. No entity that it lacks is larger than its last.
 */
public record EntityCensus(long records, long entities, List<EntitySize> largest) {
  public static final EntityCensus NONE = new EntityCensus(0, 0, List.of());

  /** Readers get so many of the largest. */
  public static final int SHOWN = 200;

  /** The others take the places of those that shrink, so that a new count is seldom needed. */
  public static final int LISTED = 2 * SHOWN;

  public static final Comparator<EntitySize> LARGEST_FIRST =
      Comparator.comparingLong(EntitySize::members).reversed();

  /** Adds up the censuses of different keys. */
  public static EntityCensus sum(List<EntityCensus> parts) {
    return new EntityCensus(
        parts.stream().mapToLong(EntityCensus::records).sum(),
        parts.stream().mapToLong(EntityCensus::entities).sum(),
        parts.stream()
            .flatMap(part -> part.largest.stream())
            .sorted(LARGEST_FIRST)
            .limit(LISTED)
            .toList());
  }

  /** The fewest members with which a changed entity surely ranks among the listed. */
  public long leastListed() {
    return largest.size() == entities ? 1 : largest.getLast().members();
  }

  /** Whether enough of the largest are left. */
  public boolean listsEnough() {
    return largest.size() >= Math.min(SHOWN, entities);
  }
}
