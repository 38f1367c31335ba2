package org.evenmatch.metadata;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.metadata.BatchList.Entry;
import org.jspecify.annotations.Nullable;

/**
 * The places of a {@link BatchList}'s entries, so that a load and a job's changes cost the same
 * however many there are. The key null stands for the entries without a source.
 */
final class BatchIndex {
  private final Map<@Nullable String, List<Integer>> current = new HashMap<>();
  private final Map<@Nullable String, List<Integer>> all = new HashMap<>();

  /** By the numbers at which they came, and at which they went. */
  private final TreeMap<Long, List<Integer>> byChange = new TreeMap<>();

  private final List<Integer> removed = new ArrayList<>();

  BatchIndex(List<Entry> entries) {
    for (int place = 0; place < entries.size(); place++) {
      add(entries.get(place), place);
    }
  }

  void add(Entry entry, int place) {
    note(all, entry.batch().source(), place);
    note(byChange, entry.added(), place);
    if (entry.current()) {
      note(current, entry.batch().source(), place);
    } else {
      noteRemoval(place, entry.removed());
    }
  }

  /** Notes that a source's current entries have gone, and returns their places. */
  List<Integer> removeAll(@Nullable String source, long sequence) {
    List<Integer> places = current(source);
    current.remove(source);
    places.forEach(place -> noteRemoval(place, sequence));
    return places;
  }

  private void noteRemoval(int place, long sequence) {
    note(byChange, sequence, place);
    removed.add(place);
  }

  private static <K extends @Nullable Object> void note(
      Map<K, List<Integer>> places, K key, int place) {
    places.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(place);
  }

  boolean anyCurrent() {
    return !current.isEmpty();
  }

  List<Integer> current(@Nullable String source) {
    return current.getOrDefault(source, List.of());
  }

  List<Integer> all(@Nullable String source) {
    return all.getOrDefault(source, List.of());
  }

  List<Integer> removed() {
    return removed;
  }

  /** Those that came or went after one number and up to another, in order. */
  Stream<Integer> changed(long after, long upTo) {
    return byChange.subMap(after, false, upTo, true).values().stream()
        .flatMap(List::stream)
        .sorted()
        .distinct();
  }
}
