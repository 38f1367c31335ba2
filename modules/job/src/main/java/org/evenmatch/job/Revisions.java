package org.evenmatch.job;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/**
 * The revision of each function that turned a job's records into keys and outcomes: its
 * normalizers, its measures, the deriving of fields and the making of keys.
 *
 * <p>A revision rises whenever any input would give another output. So equal revisions mean that a
 * stored result's keys and outcomes can be made again from its records. {@code RevisionsTest} pins
 * the outputs of every revision.
 *
 * @param byName normalizers and measures go by their names in a job file
 */
public record Revisions(SortedMap<String, Integer> byName) {
  /** Pooling and joining of fields, and the dropping of blank and repeated values. */
  static final String FIELDS = "fields";

  /** The text of a key. Its hash is a {@link KeyHash}, of which a result may have either. */
  static final String KEYS = "keys";

  /** What {@code oversized: truncate} leaves out. */
  static final String TRUNCATE = "truncate";

  /** The revision of release 0.5.0, and of a function that is new. */
  public static final int FIRST = 1;

  /** Every function that has changed since its {@link #FIRST} revision. */
  private static final Map<String, Integer> RAISED =
      Map.ofEntries(
          // A long list gives all its keys, and one of identifiers is compared whole.
          Map.entry(TRUNCATE, 2),
          // Ignores white space around a number.
          Map.entry("within", 2),
          // A single y fits no year of two digits.
          Map.entry("date", 2),
          // A code has no spaces.
          Map.entry("metaphone", 2),
          // Up to four digits are no number if other digits follow.
          Map.entry("oclc", 3),
          // A DOI ends at its last letter or digit, and before an address's query.
          Map.entry("doi", 2),
          Map.entry("doi_prefix", 2),
          // A clock time and its offset hold no year.
          Map.entry("year", 2),
          // Only a letter is an initial.
          Map.entry("initial", 2),
          // A tab or a no-break space is a space.
          Map.entry("squeeze", 2),
          Map.entry("clauses", 2),
          Map.entry("proper_names", 2),
          Map.entry("subunits", 2),
          Map.entry("pages", 2),
          Map.entry("pagination", 2),
          Map.entry("volumes", 2),
          Map.entry("span", 2),
          Map.entry("surname", 2),
          Map.entry("person", 2),
          // Contractions are spelled out, and a short word without a period is whole.
          Map.entry("edition_name", 3),
          // What the numbers may count is in words of their own.
          Map.entry("part_kinds", 3),
          Map.entry("part_names", 4));

  public Revisions {
    byName = Collections.unmodifiableSortedMap(new TreeMap<>(byName));
  }

  /** This program's revisions of the functions that a job uses. */
  public static Revisions current(JobSpec job) {
    return of(job, Revisions::current);
  }

  static int current(String name) {
    return RAISED.getOrDefault(name, FIRST);
  }

  /** The given revisions of the functions that a job uses. */
  public static Revisions of(JobSpec job, ToIntFunction<String> revision) {
    SortedMap<String, Integer> byName = new TreeMap<>();
    usedBy(job).forEach(name -> byName.put(name, revision.applyAsInt(name)));
    return new Revisions(byName);
  }

  /** Whether this program has these revisions of all functions that the job uses. */
  public boolean reproduce(JobSpec job) {
    return usedBy(job).stream().allMatch(name -> Objects.equals(byName.get(name), current(name)));
  }

  private static SortedSet<String> usedBy(JobSpec job) {
    SortedSet<String> names = new TreeSet<>();
    names.add(FIELDS);
    names.add(KEYS);
    if (job.truncates()) {
      names.add(TRUNCATE);
    }
    for (String name : DerivedField.closure(job.usedFields(), job.fields())) {
      DerivedField field = job.fields().get(name);
      if (field != null) {
        field.steps().forEach(step -> names.add(step.name()));
      }
    }
    for (Comparison comparison : job.model().comparisons()) {
      comparison.levels().forEach(level -> names.add(level.condition().measure()));
    }
    return names;
  }
}
