package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import org.evenmatch.files.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * A share of a big block: the slices at one position in a few sorted runs, which hold like records.
 *
 * @param sets its members by their earlier keys, or null if the block's are too varied
 * @param gone a bit for each member of the slices that went since they were stored. Such members
 *     count neither in {@code size} nor in {@code sets}.
 */
public record SubBlock(int size, @Nullable EarlierKeySets sets, List<Slice> slices, byte[] gone) {
  /** A stored slice, and the worker that gathered it. */
  public record Slice(GatherWork.Slice place, FileRef file, String worker) {}

  public static SubBlock of(int size, @Nullable EarlierKeySets sets, List<Slice> slices) {
    return new SubBlock(size, sets, slices, new byte[0]);
  }

  public long bytes() {
    return slices.stream()
        .mapToLong(slice -> slice.place.headBytes() + slice.place.fieldBytes())
        .sum();
  }

  /** In the order in which to ask them, which spreads a file's sub-blocks over all its holders. */
  public List<String> holders() {
    return slices.getFirst().file.holders().stream()
        .sorted(Comparator.comparingInt(this::rankAt))
        .toList();
  }

  /** By rendezvous hashing, the node with the lowest rank keeps it. It must have slices. */
  public int rankAt(String node) {
    Slice first = slices.getFirst();
    return HashCommon.murmurHash3(
        (first.file.name() + "@" + first.place.offset() + node).hashCode());
  }
}
