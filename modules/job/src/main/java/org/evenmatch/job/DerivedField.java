package org.evenmatch.job;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A field made by applying normalizers in order to the values of others.
 *
 * @param joined whether the fields' values are put together, instead of being pooled in a list
 */
public record DerivedField(List<String> from, boolean joined, List<Step> steps) {
  public DerivedField(List<String> from, List<Step> steps) {
    this(from, false, steps);
  }

  /** A normalizer's name, its count or 0 if it takes none, and the texts that it takes. */
  public record Step(String name, int count, List<String> texts) {
    public Step(String name, int count) {
      this(name, count, List.of());
    }
  }

  /** The given names and all that they derive from. */
  public static Set<String> closure(List<String> names, Map<String, DerivedField> fields) {
    Set<String> reached = new LinkedHashSet<>(names);
    ArrayDeque<String> open = new ArrayDeque<>(names);
    while (!open.isEmpty()) {
      DerivedField field = fields.get(open.remove());
      if (field != null) {
        field.from().stream().filter(reached::add).forEach(open::add);
      }
    }
    return reached;
  }
}
