package org.evenmatch.service.load;

/**
 * What a caller states of a dump, which becomes its source's whole holding.
 *
 * @param maxShrink the percentage of the source's records that it may remove
 * @param whole that it is finished, which a limit of 100 says too
 * @param allowsLostFields that it may lack a field which most of the source's records have
 * @param unfinished that it may lack records of its source, whatever else is stated
 * @param settled that no record has slipped between the pages of its harvest
 */
public record Replacement(
    double maxShrink,
    boolean whole,
    boolean allowsLostFields,
    boolean unfinished,
    boolean settled) {
  public static final Replacement DEFAULT = upTo(10);

  public Replacement(double maxShrink, boolean whole, boolean allowsLostFields) {
    this(maxShrink, whole, allowsLostFields, false, false);
  }

  public static Replacement upTo(double maxShrink) {
    return new Replacement(maxShrink, false, false);
  }
}
