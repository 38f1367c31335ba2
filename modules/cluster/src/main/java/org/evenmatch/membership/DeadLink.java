package org.evenmatch.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The first member has been without an answer from the second for so many milliseconds. */
record DeadLink<E extends DeadLink.End>(E from, E to, long age, boolean probed) {
  /** A member at one end of a link. */
  interface End {
    boolean leads();

    boolean stores();
  }

  boolean joinsStorageNodes() {
    return from.stores() && to.stores();
  }

  /**
   * The end of a dead link that is cut off from the most others, counting younger reports too. A
   * tie goes against one that complains, since a bad gateway has many accusers. A link with a
   * compute node never condemns a storage node, whose copies would then have to be healed.
   */
  static <E extends End> E worst(List<DeadLink<E>> links, long timeout) {
    Map<E, Set<E>> others = otherEnds(links);
    List<E> ends = new ArrayList<>();
    for (DeadLink<E> link : links) {
      if (link.age >= timeout && (link.joinsStorageNodes() || !link.from.stores())) {
        ends.addFirst(link.from);
      }
      if (link.age >= timeout && (link.joinsStorageNodes() || !link.to.stores())) {
        ends.addLast(link.to);
      }
    }
    ends.removeIf(End::leads);
    return Collections.max(
        ends, Comparator.comparingInt(end -> others.getOrDefault(end, Set.of()).size()));
  }

  /** For each member, those from which it is cut off. */
  static <E extends End> Map<E, Set<E>> otherEnds(List<DeadLink<E>> links) {
    Map<E, Set<E>> others = new HashMap<>();
    for (DeadLink<E> link : links) {
      others.computeIfAbsent(link.from, _ -> new HashSet<>()).add(link.to);
      others.computeIfAbsent(link.to, _ -> new HashSet<>()).add(link.from);
    }
    return others;
  }
}
