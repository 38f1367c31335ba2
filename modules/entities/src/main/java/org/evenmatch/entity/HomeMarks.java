package org.evenmatch.entity;

import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Each home's marks, as views whose content can be dropped. The leader keeps a run's tasks to its
 * end, and would otherwise hold the marks of all decisions once for each pass.
 */
final class HomeMarks {
  private final Supplier<List<Map<String, int[]>>> make;
  private @Nullable List<Map<String, int[]>> made;

  /** Takes what always gives the same marks. */
  HomeMarks(Supplier<List<Map<String, int[]>>> make) {
    this.make = make;
  }

  List<Map<String, int[]>> views(int homes) {
    return IntStream.range(0, homes).mapToObj(this::view).toList();
  }

  /** Frees the marks until a task that must run again reads them. */
  synchronized void drop() {
    made = null;
  }

  private Map<String, int[]> view(int home) {
    return new AbstractMap<>() {
      @Override
      public Set<Map.Entry<String, int[]>> entrySet() {
        return of(home).entrySet();
      }
    };
  }

  private synchronized Map<String, int[]> of(int home) {
    if (made == null) {
      made = make.get();
    }
    return made.get(home);
  }
}
