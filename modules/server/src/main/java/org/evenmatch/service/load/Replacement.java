package org.evenmatch.service.load;

/**
 * What a caller states of a dump, which becomes its source's whole holding.
 *
 * @param maxShrink the percentage of the source's records that it may remove
 * @param usualFlaws that the source's exports always have its rejects and flaws. That counts only
 *     where no earlier dump tells which are usual.
 */
public record Replacement(double maxShrink, boolean usualFlaws) {
  public static final Replacement DEFAULT = upTo(10);

  public static Replacement upTo(double maxShrink) {
    return new Replacement(maxShrink, false);
  }
}
