package org.evenmatch.dataset.write;

/**
 * What a batch does to the live records. Each id counts once.
 *
 * @param added ids that were not live before
 * @param replaced ids that are live before and after, and whose record the batch supplies
 * @param removed ids that it deletes, or that it lacks while it replaces their source
 * @param unknown ids that are live neither before nor after
 */
public record BatchEffect(long added, long replaced, long removed, long unknown) {
  static final BatchEffect NONE = new BatchEffect(0, 0, 0, 0);

  BatchEffect plus(BatchEffect other) {
    return new BatchEffect(
        added + other.added,
        replaced + other.replaced,
        removed + other.removed,
        unknown + other.unknown);
  }
}
