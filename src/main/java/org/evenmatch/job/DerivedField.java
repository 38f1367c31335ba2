package org.evenmatch.job;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A field made by pooling the values of others and applying normalizers to them in order. */
public record DerivedField(List<String> from, List<Step> steps) {
  /** A normalizer's name, and its count or 0 if it takes none. */
  public record Step(String name, int count) {}

  /** The given names and all that they derive from. */
  static Set<String> closure(List<String> names, Map<String, DerivedField> fields) {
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
