package org.evenmatch.entity.repair;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.entity.repair.Regions.Entity;

/**
 * Which of a region's members may have a match that counts, so that no others are scored. Unchanged
 * records of two entities have one only if those are neighbours. If neither of them is dirty, it is
 * refused as it was before, and changes nothing.
 */
final class PossibleMatches {
  /** The group of the members that may match any other. */
  private static final int ANY = 0;

  private final int[] groups;

  /** For each group, those with which it may have matches, in rising order. */
  private final int[][] partners;

  private final List<IntList> members = new ArrayList<>();

  PossibleMatches(Regions regions, List<RepairedRegion.Member> all) {
    Map<Entity, Integer> numbers = new LinkedHashMap<>();
    groups = new int[all.size()];
    for (int member = 0; member < groups.length; member++) {
      Entity entity = all.get(member).entity();
      boolean known =
          entity.stored && !entity.isBound() && !regions.hasChanged(all.get(member).id());
      groups[member] = known ? numbers.computeIfAbsent(entity, _ -> numbers.size() + 1) : ANY;
    }
    partners = new int[numbers.size() + 1][];
    partners[ANY] = IntStream.range(0, partners.length).toArray();
    numbers.forEach(
        (entity, number) ->
            partners[number] =
                IntStream.concat(
                        IntStream.of(ANY, number),
                        regions
                            .neighbours(entity)
                            .filter(other -> entity.isDirty() || other.isDirty())
                            .mapToInt(other -> numbers.getOrDefault(other, ANY)))
                    .sorted()
                    .distinct()
                    .toArray());
    Stream.generate(IntArrayList::new).limit(partners.length).forEach(members::add);
    for (int member = 0; member < groups.length; member++) {
      members.get(groups[member]).add(member);
    }
  }

  /** So many members, of which any two may match. */
  PossibleMatches(int count) {
    groups = new int[count];
    partners = new int[][] {{ANY}};
    members.add(IntArrayList.toList(IntStream.range(0, count)));
  }

  boolean between(int one, int other) {
    return groups[one] == ANY || Arrays.binarySearch(partners[groups[one]], groups[other]) >= 0;
  }

  /** Lists that have each such member once. */
  List<IntList> of(int member) {
    return IntStream.of(partners[groups[member]]).mapToObj(members::get).toList();
  }
}
