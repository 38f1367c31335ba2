package org.evenmatch.job;

/**
 * The job file's {@code entities} section: which records may not share an entity.
 *
 * @param apartBelow two records that score below this stay apart; negative infinity if not set
 * @param onePerSource whether two records of one source stay apart
 */
public record EntityRules(double apartBelow, boolean onePerSource) {
  /** One task scores all pairs of a component up to this size. */
  public static final int MAX_FULLY_SCORED = 1000;

  /** Entities are then the connected components of the matches. */
  public static final EntityRules NONE = new EntityRules(Double.NEGATIVE_INFINITY, false);

  /** Whether {@code apart_below} is set. */
  public boolean limitsScores() {
    return apartBelow > Double.NEGATIVE_INFINITY;
  }
}
