package org.evenmatch.match;

import java.util.SortedMap;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.score.Outcomes;

/**
 * A job's result, opened for reading.
 *
 * @param scores the number of pairs that have each score
 */
public record StoredResult(
    String yaml,
    JobSpec spec,
    Outcomes outcomes,
    MatchResult result,
    Manifest manifest,
    SortedMap<Double, Long> scores) {
  /** So many pairs for each record repay a dictionary of ids. */
  private static final int RECURRING = 10;

  public static StoredResult open(FileSource files, String yaml, MatchResult result) {
    JobSpec spec = JobFile.parse(yaml);
    Outcomes outcomes = new Outcomes(spec.model());
    Manifest manifest = Manifest.read(files, result.manifest());
    SortedMap<Double, Long> scores =
        new Histogram().addEncoded(manifest.histogram()).byScore(outcomes);
    return new StoredResult(yaml, spec, outcomes, result, manifest, scores);
  }

  /** The number of pairs that score at least this. */
  public long pairs(double minScore) {
    return scores.tailMap(minScore + 0.0).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether those are many for each record. */
  public boolean idsRecur(double minScore) {
    return pairs(minScore) > RECURRING * result.findings().records();
  }

  /** The lowest score that a limit selects. Limits that select the same pairs give the same. */
  public double lowestScore(double minScore) {
    if (Double.isNaN(minScore)) {
      throw Failure.badInput("--min-score must be a number");
    }
    return scores.keySet().stream()
        .filter(score -> score >= minScore)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
