package org.evenmatch.dataset.index;

import java.util.List;
import java.util.stream.IntStream;

/** An inclusive range of the upper halves of id hashes. */
public record HashRange(long first, long last) {
  public static final HashRange ALL = new HashRange(Long.MIN_VALUE, Long.MAX_VALUE);

  /** One of some equal ranges that together cover all hashes. */
  public static HashRange slice(int slice, int slices) {
    long width = Long.divideUnsigned(-1L, slices);
    long first = Long.MIN_VALUE + slice * width;
    return new HashRange(first, slice == slices - 1 ? Long.MAX_VALUE : first + width - 1);
  }

  /** So many ranges of about one width that together cover this. */
  public List<HashRange> cut(int count) {
    long width = Long.divideUnsigned(last - first, count);
    return IntStream.range(0, count)
        .mapToObj(
            at ->
                new HashRange(
                    first + at * width, at == count - 1 ? last : first + (at + 1) * width - 1))
        .toList();
  }

  public boolean holds(long high) {
    return first <= high && high <= last;
  }

  /** The files of an index that may hold hashes of this range. */
  public List<IndexFile> filesOf(List<IndexFile> index) {
    return index.stream()
        .filter(file -> file.firstHash() <= last && first <= file.lastHash())
        .toList();
  }
}
