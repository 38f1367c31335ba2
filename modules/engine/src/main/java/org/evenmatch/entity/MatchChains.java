package org.evenmatch.entity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.entity.EntityExplanation.Match;

/** Finds a chain of matches between two records, by looking up their pairs. */
final class MatchChains {
  private static final int MAX_LOOKUPS = 50;
  private static final int RECORDS_PER_END = 16;

  private final EntityExplainer.Pairs pairs;
  private final double minScore;

  MatchChains(EntityExplainer.Pairs pairs, double minScore) {
    this.pairs = pairs;
    this.minScore = minScore;
  }

  /**
   * The chain that joining best first makes among some connected records, which come in id order.
   * No rule leaves out a match within an entity, so there this is the chain that joined the two.
   */
  List<Match> best(List<String> members, String from, String to) {
    Map<String, Integer> numbers = new HashMap<>();
    members.forEach(id -> numbers.put(id, numbers.size()));
    record Edge(int left, int right, double score) {}
    List<Edge> edges = new ArrayList<>();
    pairs.of(
        members,
        minScore,
        (left, right, score) -> {
          Integer one = numbers.get(left);
          Integer other = numbers.get(right);
          if (one != null && other != null) {
            edges.add(new Edge(one, other, score + 0.0));
          }
        });
    edges.sort(
        Comparator.comparingDouble(Edge::score)
            .reversed()
            .thenComparingInt(Edge::left)
            .thenComparingInt(Edge::right));
    UnionFind joined = new UnionFind();
    joined.growTo(members.size());
    Search search = new Search(from);
    List<Match> joins = new ArrayList<>();
    for (Edge edge : edges) {
      if (joined.root(edge.left()) != joined.root(edge.right())) {
        joined.unite(edge.left(), edge.right());
        joins.add(new Match(members.get(edge.left()), members.get(edge.right()), edge.score()));
      }
    }
    while (!search.open.isEmpty()) {
      Set<String> next = search.next(members.size());
      joins.forEach(join -> search.reach(next, join));
    }
    return search.chainTo(to);
  }

  /**
   * A short chain through allowed records, searched from both ends. Empty if none is found soon.
   */
  List<Match> shortest(Predicate<String> allowed, String from, String to) {
    Search forward = new Search(from);
    Search backward = new Search(to);
    for (int lookup = 0; lookup < MAX_LOOKUPS; lookup++) {
      Set<String> ahead = forward.next(RECORDS_PER_END);
      Set<String> behind = backward.next(RECORDS_PER_END);
      if (ahead.isEmpty() || behind.isEmpty()) {
        break;
      }
      pairs.of(
          Stream.concat(ahead.stream(), behind.stream()).toList(),
          minScore,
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
    return new Match(match.to(), match.from(), match.score());
  }

  /** A breadth-first search from one record. */
  private static final class Search {
    private final String start;

    /** The match that led to each record but the start. */
    private final Map<String, Match> reached = new LinkedHashMap<>();

    private final ArrayDeque<String> open = new ArrayDeque<>();

    Search(String start) {
      this.start = start;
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
          && reached.putIfAbsent(step.to(), step) == null) {
        open.add(step.to());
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
