package org.evenmatch.faults;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.faults.Feeds.Book;

/** The job that follows the {@link Feeds}, and its result by brute force. */
final class FeedRules {
  static final int THRESHOLD = 5;

  record Pair(String left, String right, int score) {}

  private FeedRules() {}

  static String jobFile(String dataset) {
    return """
      dataset: %s
      blocking: [[title], [author]]
      threshold: %d
      compare:
        - {field: title, levels: [{exact: true, weight: 9}], else: 0}
        - {field: author, levels: [{exact: true, weight: 4}], else: 0}
        - {field: edition, levels: [{exact: true, weight: 1}], else: -100}
      entities: {apart_below: -20}
      """
        .formatted(dataset, THRESHOLD);
  }

  /** Best first, and ties in the order of their ids. */
  static List<Pair> pairs(Map<String, Book> records) {
    List<String> ids = records.keySet().stream().sorted().toList();
    List<Book> books = ids.stream().map(records::get).toList();
    List<Pair> pairs = new ArrayList<>();
    for (int left = 0; left < ids.size(); left++) {
      for (int right = left + 1; right < ids.size(); right++) {
        Book one = books.get(left);
        Book other = books.get(right);
        int keys =
            (agree(one.title(), other.title()) ? 9 : 0)
                + (agree(one.author(), other.author()) ? 4 : 0);
        if (keys > 0) {
          int edition = differ(one, other) ? -100 : agree(one.edition(), other.edition()) ? 1 : 0;
          pairs.add(new Pair(ids.get(left), ids.get(right), keys + edition));
        }
      }
    }
    pairs.sort(Comparator.comparingInt(pair -> -pair.score));
    return pairs;
  }

  /** Each entity's members, in order. A join that would unite two editions is left out. */
  static Set<List<String>> entities(Map<String, Book> records) {
    Map<String, String> parents = new HashMap<>();
    for (Pair pair : pairs(records)) {
      String left = FollowedChanges.root(parents, pair.left);
      String right = FollowedChanges.root(parents, pair.right);
      // A root has its entity's edition, if there is one.
      if (pair.score >= THRESHOLD && !differ(records.get(left), records.get(right))) {
        boolean leftHasNone = records.get(left).edition().isEmpty();
        FollowedChanges.join(parents, leftHasNone ? left : right, leftHasNone ? right : left);
      }
    }
    return Set.copyOf(
        records.keySet().stream()
            .sorted()
            .collect(Collectors.groupingBy(id -> FollowedChanges.root(parents, id)))
            .values());
  }

  private static boolean agree(String one, String other) {
    return !one.isEmpty() && one.equals(other);
  }

  private static boolean differ(Book one, Book other) {
    return !one.edition().isEmpty()
        && !other.edition().isEmpty()
        && !one.edition().equals(other.edition());
  }
}
