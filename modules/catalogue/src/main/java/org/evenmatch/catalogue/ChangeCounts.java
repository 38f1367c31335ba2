package org.evenmatch.catalogue;

/**
 * What a publication changed, in records.
 *
 * @param edited those in both publications whose content differs
 * @param moved those in both publications whose entity id differs
 */
public record ChangeCounts(long added, long removed, long edited, long moved) {
  public static final ChangeCounts NONE = new ChangeCounts(0, 0, 0, 0);

  public ChangeCounts plus(ChangeCounts other) {
    return new ChangeCounts(
        added + other.added, removed + other.removed, edited + other.edited, moved + other.moved);
  }

  ChangeCounts minus(ChangeCounts other) {
    return new ChangeCounts(
        added - other.added, removed - other.removed, edited - other.edited, moved - other.moved);
  }

  /** About the number of changed records. One that was edited and moved counts twice. */
  public long sum() {
    return added + removed + edited + moved;
  }

  /** The published records that left, or changed their entity id. */
  long churn() {
    return removed + moved;
  }

  ChangeCounts reversed() {
    return new ChangeCounts(/* added= */ removed, /* removed= */ added, edited, moved);
  }
}
