package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evenmatch.dataset.index.StrongHash;

/**
 * Equal for jobs that find the same pairs with the same levels, so that each can build on the
 * others. They may differ in weights, prior, threshold, entity rules and unused fields.
 */
public record JobFamily(JobSpec shape, Revisions revisions) {
  private static final int NAME_BYTES = 12;

  public static JobFamily of(JobSpec job) {
    Map<String, DerivedField> used = new TreeMap<>(job.fields());
    used.keySet().retainAll(DerivedField.closure(job.usedFields(), job.fields()));
    List<Comparison> comparisons =
        job.model().comparisons().stream().map(JobFamily::withoutWeights).toList();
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
    return new JobFamily(shape, Revisions.current(job));
  }

  /** A short name by which to find its jobs. Rarely, other families have it too. */
  public String name() {
    // Format 6 stored names that were made without this component.
    return hash(toString().replace(", truncates=false", ""));
  }

  /** A short name for a job's weights, prior and threshold. */
  public static String variant(JobSpec job) {
    return hash(job.model() + " " + job.threshold());
  }

  private static Comparison withoutWeights(Comparison comparison) {
    return new Comparison(
        comparison.field(),
        comparison.levels().stream()
            .map(level -> new Comparison.Level(level.condition(), 0, level.otherField()))
            .toList(),
        0);
  }

  private static String hash(String text) {
    byte[] digest = StrongHash.newDigest().digest(text.getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(digest, 0, NAME_BYTES);
  }
}
