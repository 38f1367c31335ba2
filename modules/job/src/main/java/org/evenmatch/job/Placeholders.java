package org.evenmatch.job;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.record.Column;

/**
 * Tells the loaded values that a job's {@code missing} steps drop, such as "n/a". An instance
 * serves one thread.
 */
public final class Placeholders {
  private static final String MISSING = "missing";

  /** What a field of another name drops after these is no value, but a part such as a domain. */
  private static final Set<String> TAKING_PARTS =
      Set.of("extract", "prefix", "initial", "metaphone", "doi_prefix");

  private final Map<String, DerivedField> rules;
  private final Set<String> loaded = new HashSet<>();
  private final Map<DerivedField.Step, Normalizer> normalizers = new HashMap<>();

  /** Takes what {@link #rules} gives. */
  public Placeholders(Map<String, DerivedField> rules) {
    this.rules = rules;
    rules.forEach(
        (name, field) ->
            field.from().stream().filter(from -> isLoaded(from, name)).forEach(loaded::add));
  }

  /** The fields with a {@code missing} step, and the derived fields that they come from. */
  public static SortedMap<String, DerivedField> rules(JobSpec job) {
    List<String> dropping =
        job.fields().entrySet().stream()
            .filter(field -> field.getValue().steps().stream().anyMatch(Placeholders::isMissing))
            .map(Map.Entry::getKey)
            .toList();
    SortedMap<String, DerivedField> rules = new TreeMap<>(job.fields());
    rules.keySet().retainAll(DerivedField.closure(dropping, job.fields()));
    return rules;
  }

  /** Whether a loaded field can have any. */
  public boolean concerns(String field) {
    return loaded.contains(field);
  }

  /** Whether all these values of a loaded field are placeholders. */
  public boolean areAll(String field, List<String> values) {
    return values.stream()
        .allMatch(value -> drops(field, true, Column.of(List.of(List.of(value))), new HashSet<>()));
  }

  /** Follows a value into each field that reads it, unless it has been there. */
  private boolean drops(String from, boolean isLoaded, Column value, Set<String> visited) {
    for (Map.Entry<String, DerivedField> rule : rules.entrySet()) {
      String name = rule.getKey();
      DerivedField field = rule.getValue();
      if (field.joined()
          || !field.from().contains(from)
          || isLoaded(from, name) != isLoaded
          || !visited.add(name)) {
        continue;
      }
      Column rest = value;
      for (DerivedField.Step step : field.steps()) {
        if (rest.values() == 0 || (TAKING_PARTS.contains(step.name()) && !name.equals(from))) {
          rest = Column.missing(1);
          break;
        }
        rest = normalizers.computeIfAbsent(step, Normalizers::create).applyToAll(rest);
        if (rest.values() == 0 && isMissing(step)) {
          return true;
        }
      }
      if (rest.values() > 0 && drops(name, false, rest, visited)) {
        return true;
      }
    }
    return false;
  }

  private boolean isLoaded(String from, String reader) {
    return from.equals(reader) || !rules.containsKey(from);
  }

  private static boolean isMissing(DerivedField.Step step) {
    return step.name().equals(MISSING);
  }
}
