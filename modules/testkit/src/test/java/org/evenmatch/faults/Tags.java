package org.evenmatch.faults;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Extra records through which a result shows which batches its snapshot holds, and in what order.
 *
 * <p>Every two batches i and j write the same id, {@code tag-i-j}. A load gives its tags the key of
 * its own record {@code mark-j}, and a deletion removes its tags. So the pair ({@code mark-j},
 * {@code tag-i-j}) is in a result exactly if load j is in the snapshot and batch i does not follow
 * it. Batch 0 is a load that is confirmed before any other batch is sent.
 */
final class Tags {
  static final int BATCHES = 12;

  private Tags() {}

  static List<String> ids(int batch) {
    return IntStream.range(0, BATCHES).mapToObj(other -> tag(batch, other)).toList();
  }

  static List<Row> rows(int batch) {
    return Stream.concat(Stream.of("mark-" + batch), ids(batch).stream())
        .map(id -> new Row(id, Map.of("mark", List.of("m" + batch))))
        .toList();
  }

  /** The pair as evidence for {@link #ranks}, if it is any. */
  static Optional<String> evidence(String left, String right) {
    return left.startsWith("mark-") && right.startsWith("tag-")
        ? Optional.of(left + " " + right)
        : Optional.empty();
  }

  /** The place of each batch in the snapshot. Deletions with no load between them share one. */
  static Map<Integer, Integer> ranks(Set<String> evidence) {
    List<Integer> loads =
        IntStream.range(0, BATCHES).boxed().filter(j -> shows(evidence, j, j)).toList();
    Map<Integer, Integer> ranks = new TreeMap<>();
    for (int batch = 0; batch < BATCHES; batch++) {
      int self = batch;
      int loadsBefore = (int) loads.stream().filter(j -> !shows(evidence, j, self)).count();
      if (loads.contains(batch)) {
        ranks.put(batch, 2 * loadsBefore);
      } else if (loadsBefore > 0) {
        ranks.put(batch, 2 * loadsBefore - 1);
      }
    }
    return ranks;
  }

  private static boolean shows(Set<String> evidence, int load, int other) {
    return evidence.contains("mark-" + load + " " + tag(load, other));
  }

  private static String tag(int a, int b) {
    return "tag-" + Math.min(a, b) + "-" + Math.max(a, b);
  }
}
