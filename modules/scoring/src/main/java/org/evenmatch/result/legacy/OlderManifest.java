package org.evenmatch.result.legacy;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.KeyHash;
import org.evenmatch.job.Revisions;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.ScoreSummary;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * A manifest as releases up to 0.5.0 stored it. Its version rose with the layout, and also whenever
 * any normalizer was corrected.
 *
 * <p>Versions 1 to 7 have no version byte and no revisions, and list each file with its highest
 * score. Version 7 stands for revision 1 of everything. Earlier ones stand for revision 0 of all
 * normalizers but {@code fold} and {@code prefix}. Before version 6, a key's hash is its XXH3-128.
 * Version 1 had one run for each block, and no order of ownership among split blocks.
 *
 * @param histogram before version 3, of any number of outcomes
 * @param firstBuckets null in version 1, which had equal shards
 */
public record OlderManifest(
    int version,
    List<Part> parts,
    byte[] histogram,
    int @Nullable [] firstBuckets,
    int[] shardStarts,
    List<Split> splits) {
  public static final int OLDEST = 1;
  public static final int NEWEST = 7;

  private static final int STRONG_KEYS = 6;

  /** Stands for any revision before 0.5.0's, as a version does not say what was corrected. */
  private static final int EARLIER = Revisions.FIRST - 1;

  /** What no release up to 0.5.0 changed. */
  private static final Set<String> UNCHANGED =
      Set.of(
          "fields",
          "keys",
          "fold",
          "prefix",
          "exact",
          "levenshtein",
          "jaro_winkler",
          "token_jaccard",
          "token_overlap",
          "first_words",
          "within");

  public record Part(FileRef file, long pairs, double maxScore) {}

  /** Version 1 has one run of equal sub-blocks in place of {@code runs}. */
  public record Split(
      long keyHigh,
      long keyLow,
      @Nullable List<Manifest.Run> runs,
      @Nullable Integer subBlockSize,
      @Nullable FileRange ranks,
      int[] tiles) {
    Manifest.Split upgrade() {
      if (ranks == null || subBlockSize == null) {
        return new Manifest.Split(keyHigh, keyLow, Objects.requireNonNull(runs), 0, tiles);
      }
      int[] slices = new int[Math.ceilDiv(ranks.length() / Integer.BYTES, subBlockSize)];
      Arrays.fill(slices, subBlockSize);
      return new Manifest.Split(
          keyHigh, keyLow, List.of(new Manifest.Run(ranks, 0, slices)), 0, tiles);
    }
  }

  public Manifest upgrade(JobSpec job) {
    Manifest.Index index =
        new Manifest.Index(
            version >= STRONG_KEYS ? KeyHash.STRONG : KeyHash.XXH3,
            Objects.requireNonNullElse(
                firstBuckets, IntStream.range(0, shardStarts.length).toArray()),
            shardStarts,
            splits.stream().map(Split::upgrade).toList(),
            version != OLDEST);
    return Manifest.of(
        Revisions.of(
            job, name -> version == NEWEST || UNCHANGED.contains(name) ? Revisions.FIRST : EARLIER),
        parts.stream().map(part -> new Manifest.Part(part.file(), part.pairs())).toList(),
        index,
        new Histogram(new Outcomes(job.model())).addEncoded(histogram),
        parts.stream().mapToDouble(Part::maxScore).toArray(),
        ScoreSummary.Kept.NONE);
  }
}
