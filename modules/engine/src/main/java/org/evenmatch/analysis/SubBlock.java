package org.evenmatch.analysis;

import java.util.List;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * A share of a big block: the slices at one position in a few sorted runs, which hold like records.
 *
 * @param sets its members by their earlier keys, or null if the block's are too varied
 */
public record SubBlock(int size, @Nullable EarlierKeySets sets, List<Slice> slices) {
  /** A stored slice, and the worker that gathered it. */
  public record Slice(GatherWork.Slice place, FileRef file, String worker) {}

  public long bytes() {
    return slices.stream()
        .mapToLong(slice -> slice.place.overlapBytes() + slice.place.fieldBytes())
        .sum();
  }
}
