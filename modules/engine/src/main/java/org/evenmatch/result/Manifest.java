package org.evenmatch.result;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.KeyHash;
import org.evenmatch.job.Keys;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * The list of a result's files, and the index from a blocking key to those that hold its pairs.
 *
 * @param histogram all pairs by outcome, as {@link Histogram#encode} writes it
 * @param firstBuckets of each shard, and then the number of buckets. Version 1 had equal shards.
 * @param shardStarts the files of shard s's unsplit blocks are {@code shardStarts[s]} up to {@code
 *     shardStarts[s + 1]}
 */
public record Manifest(
    int version,
    List<Part> parts,
    byte[] histogram,
    int[] firstBuckets,
    int[] shardStarts,
    List<Split> splits) {
  private static final int LAYOUT_CHANGES = 2;
  private static final int NORMALIZER_CHANGES = 4;

  /** Rises with the layout, the meaning of the stored outcomes, and corrections of normalizers. */
  public static final int VERSION = Outcomes.VERSION + LAYOUT_CHANGES + NORMALIZER_CHANGES;

  private static final int OLDEST = 1;
  private static final int STRONG_KEYS = 6;

  public Manifest {
    firstBuckets =
        Objects.requireNonNullElse(firstBuckets, IntStream.range(0, shardStarts.length).toArray());
  }

  /** The shard that has the block of a key which was not split. */
  int shardOf(long keyHigh) {
    int found =
        Arrays.binarySearch(
            firstBuckets, Keys.range(keyHigh, firstBuckets[firstBuckets.length - 1]));
    return found >= 0 ? found : -found - 2;
  }

  /** A {@link ResultFile} with its pair count and highest score. */
  public record Part(FileRef file, long pairs, double maxScore) {}

  /**
   * Sorted members of a split block.
   *
   * @param ranks a 32-bit hash of each member's id, in rank order
   * @param slices how many of them are in the sub-block {@code firstSubBlock}, and in each after it
   */
  public record Run(FileRange ranks, int firstSubBlock, int[] slices) {
    int subBlockOf(int rank) {
      int slice = 0;
      for (int end = slices[0]; rank >= end; end += slices[slice]) {
        slice++;
      }
      return firstSubBlock + slice;
    }
  }

  /**
   * A block that was split.
   *
   * @param tiles four numbers a tile: its two sub-blocks, its first part and the part after its
   *     last
   */
  public record Split(long keyHigh, long keyLow, List<Run> runs, int[] tiles) {
    /** Version 1 stored one run of equal sub-blocks. */
    @JsonCreator
    static Split stored(
        @JsonProperty("keyHigh") long keyHigh,
        @JsonProperty("keyLow") long keyLow,
        @JsonProperty("runs") @Nullable List<Run> runs,
        @JsonProperty("subBlockSize") @Nullable Integer subBlockSize,
        @JsonProperty("ranks") @Nullable FileRange ranks,
        @JsonProperty("tiles") int[] tiles) {
      if (ranks == null || subBlockSize == null) {
        return new Split(keyHigh, keyLow, Objects.requireNonNull(runs), tiles);
      }
      int[] slices = new int[Math.ceilDiv(ranks.length() / Integer.BYTES, subBlockSize)];
      Arrays.fill(slices, subBlockSize);
      return new Split(keyHigh, keyLow, List.of(new Run(ranks, 0, slices)), tiles);
    }
  }

  public FileRef save(FileSink sink) {
    byte[] encoded = Wire.encode(this);
    byte[] packed = Compression.compress(encoded, 0, encoded.length);
    return sink.save(packed, packed.length);
  }

  public static Manifest read(FileSource files, FileRef file) {
    Manifest manifest = Wire.decode(Compression.decompress(files.read(file)), Manifest.class);
    if (manifest.version() < OLDEST || manifest.version() > VERSION) {
      throw Failure.damaged(
          "manifest " + file.name() + " has unknown format version " + manifest.version());
    }
    return manifest;
  }

  /**
   * Whether the job's keys and scores come out the same when they are made again. They need not, if
   * an earlier release ran it with normalizers that have since been corrected.
   */
  public boolean reproducible(JobSpec job) {
    return version == VERSION
        || job.fields().values().stream()
            .flatMap(field -> field.steps().stream())
            .allMatch(step -> Set.of("fold", "prefix").contains(step.name()));
  }

  /** The hash by which it knows its keys. */
  public KeyHash keyHash() {
    return version >= STRONG_KEYS ? KeyHash.STRONG : KeyHash.XXH3;
  }

  /** The split blocks that own their pairs before all other keys, in that order. */
  public List<Split> firstOwners() {
    return version == OLDEST ? List.of() : splits;
  }

  /** The parts' files and the index's. */
  public List<FileRef> files() {
    return Stream.concat(parts.stream().map(Part::file), indexFiles().stream()).distinct().toList();
  }

  public List<FileRef> indexFiles() {
    return splits.stream()
        .flatMap(split -> split.runs().stream())
        .map(run -> run.ranks().file())
        .distinct()
        .toList();
  }
}
