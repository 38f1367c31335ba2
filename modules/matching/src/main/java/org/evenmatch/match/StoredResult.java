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
 * @param scores the number of pairs that have each score, or that lie in the bin from it on
 * @param binWidth 0 unless the scores are too many to count one by one
 */
public record StoredResult(
    String yaml,
    JobSpec spec,
    Outcomes outcomes,
    MatchResult result,
    Manifest manifest,
    SortedMap<Double, Long> scores,
    double binWidth) {
  /** So many pairs for each record repay a dictionary of ids. */
  private static final int RECURRING = 10;

  public static StoredResult open(FileSource files, String yaml, MatchResult result) {
    JobSpec parsed = JobFile.parse(yaml);
    Manifest manifest = Manifest.read(files, result.manifest(), parsed);
    JobSpec spec = parsed.with(manifest.index().keyHash()).counted(files, result.commonValues());
    Outcomes outcomes = new Outcomes(spec.model());
    Histogram histogram = manifest.histogram(outcomes);
    return new StoredResult(
        yaml, spec, outcomes, result, manifest, histogram.byScore(), histogram.binWidth());
  }

  /** The number of pairs that score at least this, but for those in a bin that it cuts through. */
  public long pairs(double minScore) {
    return scores.tailMap(minScore + 0.0).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether a limit cuts through a bin, so that only the files know how many pairs it selects. */
  public boolean cutsBin(double minScore) {
    SortedMap<Double, Long> below = scores.headMap(minScore + 0.0);
    return !below.isEmpty() && minScore < below.lastKey() + binWidth;
  }

  /** Whether those are many for each record. */
  public boolean idsRecur(double minScore) {
    return pairs(minScore) > RECURRING * result.findings().records();
  }

  /** A limit that selects the same pairs. If scores are exact, all such limits give the same. */
  public double lowestScore(double minScore) {
    if (Double.isNaN(minScore)) {
      throw Failure.badInput("--min-score must be a number");
    }
    if (cutsBin(minScore)) {
      return minScore + 0.0;
    }
    return scores.keySet().stream()
        .filter(score -> score >= minScore)
        .findFirst()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
