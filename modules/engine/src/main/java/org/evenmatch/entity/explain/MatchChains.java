package org.evenmatch.entity.explain;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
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
import java.util.stream.Stream;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.entity.explain.EntityExplanation.Match;
import org.jspecify.annotations.Nullable;

/** Finds a chain of matches between two records, by looking up their pairs. */
final class MatchChains {
  private static final int MAX_LOOKUPS = 50;
  private static final int RECORDS_PER_END = 16;
  private static final int RECORDS_AT_ONCE = 2048;

  /** What the records that a search has reached may take. */
  private static final long MOST_SEARCH_BYTES = 6 << 20;

  private static final int REACHED_BYTES = 200;

  /** A match of two members of a {@link Forest}. */
  private record Edge(int left, int right, double score) {
    int beyond(int end) {
      return end == left ? right : left;
    }
  }

  private final BiConsumer<List<String>, EntityExplainer.PairVisitor> matches;

  /** Takes what visits the matches of some records. */
  MatchChains(BiConsumer<List<String>, EntityExplainer.PairVisitor> matches) {
    this.matches = matches;
  }

  /**
   * The chain that joining best first makes among some connected records, which come in id order.
   * No rule leaves out a match within an entity, so there this is the chain that joined the two.
   */
  List<Match> best(List<String> members, String from, String to) {
    Forest forest = new Forest(members);
    List<Edge> edges = new ArrayList<>();
    forest.lookUp(members, edges::add);
    edges.sort(
        Comparator.comparingDouble(Edge::score)
            .reversed()
            .thenComparingInt(Edge::left)
            .thenComparingInt(Edge::right));
    edges.forEach(forest::offer);
    return forest.chain(from, to);
  }

  /**
   * A chain among some records, however long it is, or an empty one if there is none. It looks up
   * their matches until the two are connected, and keeps fewer of those than there are records.
   */
  List<Match> any(List<String> members, String from, String to) {
    Forest forest = new Forest(members);
    for (int first = 0;
        first < members.size() && !forest.connects(from, to);
        first += RECORDS_AT_ONCE) {
      forest.lookUp(
          members.subList(first, Math.min(members.size(), first + RECORDS_AT_ONCE)), forest::offer);
    }
    return forest.chain(from, to);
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

  /** The matches that first connected some records, in the order of offering. */
  private final class Forest {
    private final List<String> members;
    private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>();
    private final UnionFind joined = new UnionFind();

    /** Each member's match towards the root of its tree, or null at the root. */
    private final @Nullable Edge[] up;

    /** Each tree's members, at its root in {@link #joined}. */
    private final int[] sizes;

    Forest(List<String> members) {
      this.members = members;
      numbers.defaultReturnValue(-1);
      members.forEach(id -> numbers.put(id, numbers.size()));
      joined.growTo(members.size());
      up = new Edge[members.size()];
      sizes = new int[members.size()];
      Arrays.fill(sizes, 1);
    }

    /** Gives the matches that these records have with members. */
    void lookUp(List<String> ids, Consumer<Edge> edges) {
      matches.accept(
          ids,
          (left, right, score) -> {
            Edge edge = new Edge(numbers.getInt(left), numbers.getInt(right), score + 0.0);
            if (edge.left() >= 0 && edge.right() >= 0) {
              edges.accept(edge);
            }
          });
    }

    /** Hangs the smaller of two trees from the larger. */
    void offer(Edge edge) {
      int left = joined.root(edge.left());
      int right = joined.root(edge.right());
      if (left != right) {
        int lower = sizes[left] < sizes[right] ? edge.left() : edge.right();
        makeRoot(lower);
        up[lower] = edge;
        int size = sizes[left] + sizes[right];
        joined.unite(left, right);
        sizes[joined.root(left)] = size;
      }
    }

    boolean connects(String one, String other) {
      return joined.root(numbers.getInt(one)) == joined.root(numbers.getInt(other));
    }

    List<Match> chain(String from, String to) {
      List<Match> chain = new ArrayList<>();
      if (connects(from, to)) {
        makeRoot(numbers.getInt(to));
        int at = numbers.getInt(from);
        for (Edge edge = up[at]; edge != null; edge = up[at]) {
          chain.add(new Match(members.get(at), members.get(edge.beyond(at)), edge.score()));
          at = edge.beyond(at);
        }
      }
      return chain;
    }

    private void makeRoot(int member) {
      Edge edge = up[member];
      up[member] = null;
      for (int at = member; edge != null; ) {
        at = edge.beyond(at);
        Edge next = up[at];
        up[at] = edge;
        edge = next;
      }
    }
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
