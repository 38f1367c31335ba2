package org.evenmatch.match;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import org.evenmatch.base.Failure;
import org.evenmatch.format.marc.MarcRevisions;
import org.evenmatch.job.JobSpec;
import org.jspecify.annotations.Nullable;

/**
 * MARC fields that a job uses, and the sources in which an earlier release did not make them as
 * this one does.
 *
 * @param sources the first of them
 * @param count all of them
 */
public record OlderMarc(List<String> fields, List<String> sources, int count) {
  private static final int NAMED_IN_REFUSAL = 200;

  /** Every result keeps its warning. */
  private static final int NAMED_IN_WARNING = 20;

  /**
   * Refuses a job that uses a field which a source's reader made by other rules, or did not make
   * although the job needs it.
   *
   * @param sources by the version of their reader
   */
  public static void check(JobSpec job, Map<Integer, Set<String>> sources) {
    OlderMarc found =
        find(
            job,
            sources,
            NAMED_IN_REFUSAL,
            (reader, field) ->
                MarcRevisions.changedSince(reader).contains(field)
                    || (lacks(reader, field) && !job.optionalFields().contains(field)));
    if (found != null) {
      throw Failure.badInput(
          ("an earlier release loaded %s, and did not read %s as this one does. Load again with"
                  + " --replace, or use other fields. A rejected record keeps its stored version"
                  + " until it is mended or deleted")
              .formatted(found.namedSources(), found.namedFields()));
    }
  }

  /** The job's fields that some sources lack, or null if there are none. */
  static @Nullable OlderMarc lacking(JobSpec job, Map<Integer, Set<String>> sources) {
    return find(job, sources, NAMED_IN_WARNING, OlderMarc::lacks);
  }

  String warning() {
    return "An earlier release loaded %s without %s. Load again with --replace for better matches."
        .formatted(namedSources(), namedFields());
  }

  private static boolean lacks(int reader, String field) {
    return MarcRevisions.addedSince(reader).contains(field);
  }

  private static @Nullable OlderMarc find(
      JobSpec job,
      Map<Integer, Set<String>> byReader,
      int named,
      BiPredicate<Integer, String> affected) {
    SortedSet<String> fields = new TreeSet<>();
    SortedSet<String> sources = new TreeSet<>();
    byReader.forEach(
        (reader, own) -> {
          List<String> found =
              job.loadedFields().stream().filter(field -> affected.test(reader, field)).toList();
          if (!found.isEmpty()) {
            fields.addAll(found);
            sources.addAll(own);
          }
        });
    return sources.isEmpty()
        ? null
        : new OlderMarc(
            List.copyOf(fields), sources.stream().limit(named).toList(), sources.size());
  }

  private String namedSources() {
    return (count == 1 ? "the source " : "the sources ")
        + String.join(", ", sources)
        + (count > sources.size() ? " and " + (count - sources.size()) + " more" : "");
  }

  private String namedFields() {
    return (fields.size() == 1 ? "the MARC field " : "the MARC fields ")
        + String.join(", ", fields);
  }
}
