package org.evenmatch.entity.explain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.entity.explain.EntityExplanation.Match;

/** Finds a chain of matches between two records, by looking up their pairs. */
final class MatchChains {
  private static final int MAX_LOOKUPS = 50;
  private static final int RECORDS_PER_END = 16;
  private static final int RECORDS_AT_ONCE = 2048;

  /** What the records that a search has reached may take. */
  private static final long MOST_SEARCH_BYTES = 6 << 20;

  private static final int REACHED_BYTES = 200;

  /** A match of two members, by their numbers. */
  private record Edge(int left, int right, double score) {}

  private final RunSpool spool;
  private final BiConsumer<List<String>, EntityExplainer.PairVisitor> matches;

  /** Takes what visits the matches of some records. */
  MatchChains(RunSpool spool, BiConsumer<List<String>, EntityExplainer.PairVisitor> matches) {
    this.spool = spool;
    this.matches = matches;
  }

  /**
   * The chain that joining best first makes among some connected records, which come in id order.
   * No rule leaves out a match within an entity, so there this is the chain that joined the two.
   */
  Iterable<Match> best(MappedMembers members, String from, String to) {
    List<Edge> edges = new ArrayList<>();
    lookUp(members, IntStream.range(0, members.size()).mapToObj(members::id).toList(), edges::add);
    edges.sort(
        Comparator.comparingDouble(Edge::score)
            .reversed()
            .thenComparingInt(Edge::left)
            .thenComparingInt(Edge::right));
    MatchForest forest = new MatchForest(spool, members);
    edges.forEach(edge -> forest.offer(edge.left(), edge.right(), edge.score()));
    return forest.chain(members.number(from), members.number(to));
  }

  /**
   * A chain among some records, however long it is, or an empty one if there is none. It looks up
   * their matches until the two are connected. The members of the largest tree, which may be a
   * giant block, are passed over: a match that leaves it is found from its other end.
   */
  Iterable<Match> any(MappedMembers members, String from, String to) {
    MatchForest forest = new MatchForest(spool, members);
    CheckedTable done = spool.allocate(Math.ceilDiv(members.size(), Byte.SIZE));
    int start = members.number(from);
    int goal = members.number(to);
    int next = 0;
    for (int most = RECORDS_PER_END;
        !forest.connects(start, goal);
        most = Math.min(2 * most, RECORDS_AT_ONCE)) {
      Waits.checkInterrupt();
      List<String> ids = new ArrayList<>();
      for (int passed = 0; passed < members.size() && ids.size() < most; passed++) {
        if (!done.getBit(next) && !forest.isInLargestTree(next)) {
          done.setBit(next);
          ids.add(members.id(next));
        }
        next = (next + 1) % members.size();
      }
      if (ids.isEmpty()) {
        break;
      }
      lookUp(members, ids, edge -> forest.offer(edge.left(), edge.right(), edge.score()));
    }
    return forest.chain(start, goal);
  }

  /** Gives the matches that these records have with members. */
  private void lookUp(MappedMembers members, List<String> ids, Consumer<Edge> edges) {
    matches.accept(
        ids,
        (left, right, score) -> {
          Edge edge = new Edge(members.number(left), members.number(right), score + 0.0);
          if (edge.left() != MappedMembers.ABSENT && edge.right() != MappedMembers.ABSENT) {
            edges.accept(edge);
          }
        });
  }

  /**
   * A short chain through allowed records, searched from both ends. Empty if none is found soon.
   */
  List<Match> shortest(Predicate<String> allowed, String from, String to) {
    Search forward = new Search(from, to);
    Search backward = new Search(to, from);
    for (int lookup = 0; lookup < MAX_LOOKUPS; lookup++) {
      Set<String> ahead = forward.next(RECORDS_PER_END);
      Set<String> behind = backward.next(RECORDS_PER_END);
      if (ahead.isEmpty() || behind.isEmpty()) {
        break;
      }
      matches.accept(
          Stream.concat(ahead.stream(), behind.stream()).toList(),
          (left, right, score) -> {
            if (allowed.test(left) && allowed.test(right)) {
              forward.reach(ahead, new Match(left, right, score));
              backward.reach(behind, new Match(left, right, score));
            }
          });
      Optional<String> met =
          forward.reached.keySet().stream().filter(backward.reached::containsKey).findFirst();
      if (forward.reached.containsKey(to)) {
        return forward.chainTo(to);
      } else if (met.isPresent()) {
        return Stream.concat(
                forward.chainTo(met.get()).stream(),
                backward.chainTo(met.get()).reversed().stream().map(MatchChains::turned))
            .toList();
      }
    }
    return List.of();
  }

  private static Match turned(Match match) {
    return new Match(match.to(), match.from(), match.score(), match.override());
  }

  /** A breadth-first search from one record. It reaches only as many as it has room for. */
  private static final class Search {
    private final String start;
    private final String goal;

    /** The match that led to each record but the start. */
    private final Map<String, Match> reached = new LinkedHashMap<>();

    private final ArrayDeque<String> open = new ArrayDeque<>();

    private long bytes;

    Search(String start, String goal) {
      this.start = start;
      this.goal = goal;
      open.add(start);
    }

    Set<String> next(int most) {
      Set<String> next = new HashSet<>();
      while (next.size() < most && !open.isEmpty()) {
        next.add(open.remove());
      }
      return next;
    }

    /** Follows a match, in either direction, if it leads out of these records. */
    void reach(Set<String> records, Match match) {
      Match step = records.contains(match.from()) ? match : turned(match);
      if (records.contains(step.from())
          && !step.to().equals(start)
          && (bytes < MOST_SEARCH_BYTES || step.to().equals(goal))
          && reached.putIfAbsent(step.to(), step) == null) {
        open.add(step.to());
        bytes += REACHED_BYTES + step.from().length() + step.to().length();
      }
    }

    List<Match> chainTo(String end) {
      ArrayDeque<Match> chain = new ArrayDeque<>();
      for (Match step = reached.get(end); step != null; step = reached.get(step.from())) {
        chain.addFirst(step);
      }
      return List.copyOf(chain);
    }
  }
}
