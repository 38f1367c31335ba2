package org.evenmatch.job;

import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.index.StrongHash;

/**
 * All that decides a job's answers, besides its records and overrides. A job stores this with its
 * result. Work that builds on that result names the inputs whose change it can handle, and must
 * start afresh if any other differs, also one that only another release knows.
 *
 * @param digests 128 bits for each {@link Input}, by its name
 */
public record JobInputs(SortedMap<String, String> digests) {
  private static final int DIGEST_BYTES = 16;

  /** The names are stored. */
  public enum Input {
    /** All of the job that no other input covers, but for what only decides warnings. */
    RULES(JobInputs::rules),
    REVISIONS(Revisions::current),
    /** With the prior. */
    WEIGHTS(JobSpec::model),
    THRESHOLD(JobSpec::threshold),
    ENTITY_RULES(JobSpec::entities);

    @SuppressWarnings("ImmutableEnumChecker") // They are pure.
    private final Function<JobSpec, Object> value;

    Input(Function<JobSpec, Object> value) {
      this.value = value;
    }
  }

  public JobInputs {
    digests = Collections.unmodifiableSortedMap(new TreeMap<>(digests));
  }

  /** Those with which this program runs a job. */
  public static JobInputs of(JobSpec job) {
    SortedMap<String, String> digests = new TreeMap<>();
    for (Input input : Input.values()) {
      digests.put(input.name(), digest(input.value.apply(job)));
    }
    return new JobInputs(digests);
  }

  /** The names of the inputs that differ, other than the handled ones. */
  public List<String> unhandledChanges(JobInputs earlier, Set<Input> handled) {
    Set<String> names = new TreeSet<>(digests.keySet());
    names.addAll(earlier.digests.keySet());
    handled.forEach(input -> names.remove(input.name()));
    return names.stream()
        .filter(name -> !Objects.equals(digests.get(name), earlier.digests.get(name)))
        .toList();
  }

  /** A name that is equal for just those jobs that differ only in these inputs. */
  public String nameWithout(Set<Input> inputs) {
    Map<String, String> others = new TreeMap<>(digests);
    inputs.forEach(input -> others.remove(input.name()));
    return digest(others);
  }

  private static Object rules(JobSpec job) {
    Map<String, DerivedField> used = new TreeMap<>(job.fields());
    used.keySet().retainAll(DerivedField.closure(job.usedFields(), job.fields()));
    List<Comparison> comparisons =
        job.model().comparisons().stream().map(JobInputs::withoutWeights).toList();
    JobSpec shape =
        new JobSpec(
            job.dataset(),
            used,
            job.blocking(),
            Set.of(),
            Set.of(),
            job.acrossSources(),
            job.truncates(),
            new ScoreModel(0, comparisons),
            0,
            EntityRules.NONE,
            job.keyHash(),
            null);
    // An encoded condition has only its limit.
    List<String> measures =
        comparisons.stream()
            .flatMap(comparison -> comparison.levels().stream())
            .map(level -> level.condition().measure())
            .toList();
    return List.of(shape, measures);
  }

  private static Comparison withoutWeights(Comparison comparison) {
    return new Comparison(
        comparison.field(),
        comparison.levels().stream()
            .map(level -> new Comparison.Level(level.condition(), 0, level.otherField()))
            .toList(),
        0);
  }

  private static String digest(Object value) {
    return HexFormat.of()
        .formatHex(StrongHash.newDigest().digest(Wire.encode(value)), 0, DIGEST_BYTES);
  }
}
