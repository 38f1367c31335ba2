package org.evenmatch.entity.split;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.evenmatch.entity.rows.IdView;

/**
 * The owners of components, dealt by size, for a run in which a hash has crowded some owner.
 *
 * @param hashes those of the dealt components' least ids, rising
 * @param owners the owner of each
 * @param alone so many owners, from 0 on, have a giant, and no hash leads to them
 */
record ComponentOwners(long[] hashes, int[] owners, int alone) {
  static final String DECISION = "component-owners";

  /** A component that is worth dealing. */
  record Size(long hash, int members) {}

  /** Gives the largest first, each to the owner that has the fewest members so far. */
  static ComponentOwners deal(List<Size> sizes, int count, long usualMembers) {
    List<Size> byHash = new ArrayList<>(sizes);
    byHash.sort(Comparator.comparingLong(Size::hash));
    long[] loads = new long[count];
    PriorityQueue<Integer> lightest =
        new PriorityQueue<>(
            Comparator.comparingLong((Integer owner) -> loads[owner]).thenComparing(it -> it));
    IntStream.range(0, count).forEach(lightest::add);
    int[] owners = new int[byHash.size()];
    IntStream.range(0, owners.length)
        .boxed()
        .sorted(Comparator.comparingInt(place -> -byHash.get(place).members))
        .forEachOrdered(
            place -> {
              owners[place] = lightest.remove();
              loads[owners[place]] += byHash.get(place).members;
              lightest.add(owners[place]);
            });
    long giants = sizes.stream().filter(size -> size.members > usualMembers).count();
    return new ComponentOwners(
        byHash.stream().mapToLong(Size::hash).toArray(), owners, (int) Math.min(giants, count - 1));
  }

  int of(IdView component, int count) {
    long hash = component.hash();
    int place = Arrays.binarySearch(hashes, hash);
    return place >= 0 ? owners[place] : alone + IdView.partition(hash, count - alone);
  }
}
