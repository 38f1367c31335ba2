package org.evenmatch.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The values of a field that fewer than {@code limit} live records have. A level with {@code
 * rarer_than} tests a derived field that keeps only those, so no scorer knows of frequency. A job
 * file cannot name that field, so no key depends on a count, and no count on another.
 */
public record Rarity(String field, int limit) {
  /** The key in a level, and the name of the derived field's only step. */
  static final String KEY = "rarer_than";

  /** A canonical name has no spaces. */
  String name() {
    return field + " (rarer than " + limit + ")";
  }

  DerivedField definition() {
    return new DerivedField(List.of(field), List.of(step()));
  }

  private DerivedField.Step step() {
    return new DerivedField.Step(KEY, limit, List.of(field));
  }

  /** The normalizers of a job's steps of this kind. Throws if it has any, but no table. */
  static Map<DerivedField.Step, Normalizer> normalizers(JobSpec job) {
    Map<DerivedField.Step, Normalizer> made = new HashMap<>();
    int number = 0;
    for (Map.Entry<String, NavigableSet<Integer>> counted : limits(job).entrySet()) {
      for (int limit : counted.getValue()) {
        made.put(
            new Rarity(counted.getKey(), limit).step(),
            job.requireCommonValues().rarerThan(number, limit));
      }
      number++;
    }
    return made;
  }

  private static Optional<Rarity> of(DerivedField.Step step) {
    return step.name().equals(KEY)
        ? Optional.of(new Rarity(step.texts().getFirst(), step.count()))
        : Optional.empty();
  }

  /** Empty for a field that the job file names. */
  public static Optional<Rarity> of(JobSpec job, String name) {
    return Optional.ofNullable(job.fields().get(name))
        .flatMap(field -> field.steps().stream().findFirst())
        .flatMap(Rarity::of);
  }

  /** The fields whose values a job counts, with the limits of each. Their order numbers them. */
  public static SortedMap<String, NavigableSet<Integer>> limits(JobSpec job) {
    SortedMap<String, NavigableSet<Integer>> limits = new TreeMap<>();
    for (String name : job.model().fields()) {
      of(job, name)
          .ifPresent(
              rare -> limits.computeIfAbsent(rare.field, _ -> new TreeSet<>()).add(rare.limit));
    }
    return limits;
  }
}
