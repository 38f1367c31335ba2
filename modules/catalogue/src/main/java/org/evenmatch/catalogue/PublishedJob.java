package org.evenmatch.catalogue;

import java.util.Optional;
import org.evenmatch.job.Revisions;
import org.jspecify.annotations.Nullable;

/**
 * What a catalogue must know of a job to keep publications in order.
 *
 * @param position where the job's snapshot stands in the order of the data set's changes
 * @param lastChange the position of the last load, delete or undo that the job saw
 * @param keys null if the job stored no analysis, as before release 0.6.0
 * @param inPlaceOf the later job with the same records and rules that it has replaced, if any
 */
public record PublishedJob(
    String id,
    long position,
    long lastChange,
    @Nullable PublishedKeys keys,
    @Nullable String inPlaceOf) {
  public PublishedJob(String id, long position, long lastChange, @Nullable PublishedKeys keys) {
    this(id, position, lastChange, keys, null);
  }

  /** A job without an analysis. */
  public PublishedJob(String id, long position, long lastChange) {
    this(id, position, lastChange, null);
  }

  /** An id ends in a number, and a later job has a higher one. */
  boolean startedBefore(PublishedJob other) {
    return number(id) < number(other.latestId());
  }

  /** The job as the successor of another, whose place in the order it keeps if that is later. */
  PublishedJob after(PublishedJob other) {
    return startedBefore(other)
        ? new PublishedJob(id, position, lastChange, keys, other.latestId())
        : this;
  }

  String latestId() {
    return inPlaceOf == null ? id : inPlaceOf;
  }

  Optional<Revisions> revisions() {
    return Optional.ofNullable(keys).map(PublishedKeys::revisions);
  }

  private static long number(String id) {
    return Long.parseLong(id.substring(id.lastIndexOf('-') + 1));
  }
}
