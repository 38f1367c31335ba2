package org.evenmatch.result;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.KeyHash;
import org.evenmatch.job.Keys;
import org.evenmatch.job.Revisions;
import org.evenmatch.result.legacy.OlderManifest;
import org.evenmatch.score.Outcomes;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.jspecify.annotations.Nullable;

/**
 * The list of a result's files, and the index from a blocking key to those that hold its pairs.
 *
 * <p>A full job's result is one <i>layer</i>. A job that builds on another adds a layer with the
 * pairs of the record versions that came, and lists those that went as {@link Gone}. It stores only
 * a {@link ResultHead}, from which this is put together. Parts are numbered through all layers, and
 * are read as the {@link MaskedFile}s that the manifest gives.
 *
 * <p>Only {@code scores} and the counts of factored pages depend on the job's weights, prior and
 * threshold. The rest, and the levels in every part, hold for any job that differs only in those.
 *
 * @param revisions of the functions that made its keys and outcomes
 * @param layers the index of each; the full job's comes first
 * @param outcomes all unmasked pairs by outcome, as {@link Histogram#encode} writes them; null if
 *     there are too many outcomes, or if a page is factored
 * @param gone null before format 8, and while no version has gone
 * @param shelves the files that it was put together from, beside its head; null if there are none
 */
public record Manifest(
    Revisions revisions,
    List<Part> parts,
    List<Index> layers,
    Mask mask,
    byte @Nullable [] outcomes,
    ScoreSummary scores,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Gone gone,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<FileRef> shelves)
    implements FileList {
  /** A manifest's first byte. It rises with the layout, and with the numbering of outcomes. */
  static final int VERSION = Outcomes.VERSION + OlderManifest.NEWEST;

  public Manifest(
      Revisions revisions,
      List<Part> parts,
      List<Index> layers,
      Mask mask,
      byte @Nullable [] outcomes,
      ScoreSummary scores) {
    this(revisions, parts, layers, mask, outcomes, scores, null, null);
  }

  /** A {@link ResultFile} with the number of pairs that it stores, masked ones too. */
  public record Part(FileRef file, long pairs) {}

  /**
   * Which parts of one layer hold the pairs of a key.
   *
   * @param keyHash the hash by which it knows its keys
   * @param firstBuckets of each shard, and then the number of buckets
   * @param shardStarts the files of shard s's unsplit blocks are {@code shardStarts[s]} up to
   *     {@code shardStarts[s + 1]}
   * @param splitsOwnFirst false only for results of release 0.1.0
   * @param round the earliest of its pairs, as {@link Gone} counts. If null, it is the layer's
   *     position.
   */
  public record Index(
      KeyHash keyHash,
      int[] firstBuckets,
      int[] shardStarts,
      List<Split> splits,
      boolean splitsOwnFirst,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer round) {
    public Index(
        KeyHash keyHash,
        int[] firstBuckets,
        int[] shardStarts,
        List<Split> splits,
        boolean splitsOwnFirst) {
      this(keyHash, firstBuckets, shardStarts, splits, splitsOwnFirst, null);
    }

    /** For so many parts, each of which may have pairs of any key. */
    public static Index ofAllKeys(KeyHash keyHash, int parts, int round) {
      return new Index(keyHash, new int[] {0, 1}, new int[] {0, parts}, List.of(), true, round);
    }

    /** For parts that all hold tiles of these blocks. */
    public static Index ofSplits(KeyHash keyHash, List<Split> splits, int round) {
      return new Index(keyHash, new int[] {0, 1}, new int[] {0, 0}, splits, true, round);
    }

    /** The number of the first part with tiles. All later ones have tiles too. */
    public int firstTilePart() {
      return shardStarts[shardStarts.length - 1];
    }

    /** For the parts before that one alone. */
    public Index withoutTiles() {
      return new Index(keyHash, firstBuckets, shardStarts, List.of(), splitsOwnFirst, round);
    }

    /** For the parts with tiles alone, counted from 0. */
    public Index onlyTiles(int number) {
      return ofSplits(keyHash, renumbered(part -> part - firstTilePart()).splits, number);
    }

    public Index inRound(int number) {
      return new Index(keyHash, firstBuckets, shardStarts, splits, splitsOwnFirst, number);
    }

    /** The ascending spans of {@link Gone#table} that have the keys of a part's pairs. */
    List<HashSpan> spansOf(int part) {
      int buckets = firstBuckets[firstBuckets.length - 1];
      for (int shard = 0; shard < shardStarts.length - 1; shard++) {
        if (shardStarts[shard] <= part && part < shardStarts[shard + 1]) {
          return List.of(
              new HashSpan(
                  KeyedRow.shorten(HashSpan.part(firstBuckets[shard], buckets).first()),
                  HashSpan.part(firstBuckets[shard + 1] - 1, buckets).last()));
        }
      }
      return splits.stream()
          .filter(split -> split.isIn(part))
          .mapToLong(split -> Gone.ofKey(split.keyHigh))
          .sorted()
          .distinct()
          .mapToObj(key -> new HashSpan(key, key))
          .toList();
    }

    /** The shard that has the block of a key which was not split. */
    int shardOf(long keyHigh) {
      int found =
          Arrays.binarySearch(
              firstBuckets, Keys.range(keyHigh, firstBuckets[firstBuckets.length - 1]));
      return found >= 0 ? found : -found - 2;
    }

    /** The split blocks that own their pairs before all other keys, in that order. */
    public List<Split> firstOwners() {
      return splitsOwnFirst ? splits : List.of();
    }

    /** The same index after a change to the parts' numbers that keeps their order. */
    Index renumbered(IntUnaryOperator number) {
      List<Split> moved = new ArrayList<>();
      for (Split split : splits) {
        int[] tiles = split.tiles.clone();
        Arrays.setAll(tiles, at -> at % 4 < 2 ? tiles[at] : number.applyAsInt(tiles[at]));
        moved.add(new Split(split.keyHigh, split.keyLow, split.runs, split.inheritedFrom, tiles));
      }
      int[] starts = IntStream.of(shardStarts).map(number).toArray();
      return new Index(keyHash, firstBuckets, starts, moved, splitsOwnFirst, round);
    }
  }

  /**
   * Sorted members of a split block.
   *
   * @param ranks a 32-bit hash of each member's id, in rank order
   * @param slices how many of them are in the sub-block {@code firstSubBlock}, and in each after it
   */
  public record Run(FileRange ranks, int firstSubBlock, int[] slices) {
    /** The same members, so many sub-blocks further on. */
    public Run movedBy(int subBlocks) {
      return new Run(ranks, firstSubBlock + subBlocks, slices);
    }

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
   * @param runs if it has none and inherits none, any member may be in any tile
   * @param inheritedFrom the first sub-block whose runs only {@link RunChains} gives, or 0 if
   *     {@code runs} are all
   * @param tiles four numbers a tile: its two sub-blocks, its first part and the part after its
   *     last
   */
  public record Split(
      long keyHigh,
      long keyLow,
      List<Run> runs,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int inheritedFrom,
      int[] tiles) {
    /** Zero is not stored. */
    @JsonCreator
    static Split stored(
        @JsonProperty("keyHigh") long keyHigh,
        @JsonProperty("keyLow") long keyLow,
        @JsonProperty("runs") List<Run> runs,
        @JsonProperty("inheritedFrom") @Nullable Integer inheritedFrom,
        @JsonProperty("tiles") int[] tiles) {
      return new Split(keyHigh, keyLow, runs, Objects.requireNonNullElse(inheritedFrom, 0), tiles);
    }

    /** A block whose members may each have pairs in all these parts. */
    public static Split unranked(long keyHigh, long keyLow, IntStream parts) {
      int[] tiles =
          parts.sorted().distinct().flatMap(part -> IntStream.of(0, 0, part, part + 1)).toArray();
      return new Split(keyHigh, keyLow, List.of(), 0, tiles);
    }

    private boolean isIn(int part) {
      for (int at = 0; at < tiles.length; at += 4) {
        if (tiles[at + 2] <= part && part < tiles[at + 3]) {
          return true;
        }
      }
      return false;
    }
  }

  /**
   * A result of one layer. Takes the parts' pairs, and each part's highest score under the
   * histogram's weights.
   */
  public static Manifest of(
      Revisions revisions,
      List<Part> parts,
      Index index,
      Histogram pairs,
      double[] maxScores,
      ScoreSummary.Kept kept) {
    return of(revisions, parts, List.of(index), null, pairs, maxScores, kept);
  }

  static Manifest of(
      Revisions revisions,
      List<Part> parts,
      List<Index> layers,
      @Nullable Gone gone,
      Histogram pairs,
      double[] maxScores,
      ScoreSummary.Kept kept) {
    byte[] encoded = pairs.encode();
    return new Manifest(
        revisions,
        parts,
        layers,
        Mask.NONE,
        pairs.isByOutcome() ? encoded : null,
        new ScoreSummary(
            pairs.weightsHash(), maxScores, pairs.isByOutcome() ? null : encoded, kept),
        gone,
        null);
  }

  public FileRef save(FileSink sink) {
    return save(sink, VERSION, this);
  }

  static FileRef save(FileSink sink, int version, Object content) {
    byte[] encoded = Wire.encode(content);
    ByteWriter out = new ByteWriter();
    out.writeByte(version);
    out.write(Compression.compress(encoded, 0, encoded.length));
    return sink.save(out);
  }

  /**
   * Reads a job's manifest. It fails if the scores are for other weights than the job's, since
   * readers would then skip files that hold matches.
   */
  public static Manifest read(FileSource files, FileRef file, JobSpec job) {
    byte[] stored = files.read(file);
    return stored[0] == ResultHead.VERSION
        ? ResultHead.decode(file, stored, job).whole(files, job)
        : decode(file, stored, job);
  }

  /** A manifest that lists all its parts itself. */
  static Manifest decode(FileRef file, byte[] stored, JobSpec job) {
    if (Compression.isFrame(stored)) {
      OlderManifest older = Wire.decode(Compression.decompress(stored), OlderManifest.class);
      requireVersion(file, older.version(), OlderManifest.OLDEST, OlderManifest.NEWEST);
      return older.upgrade(job);
    }
    requireVersion(file, stored[0], VERSION, VERSION);
    return unpack(stored, Manifest.class).requireWeights(file, job);
  }

  static <T> T unpack(byte[] stored, Class<T> type) {
    return Wire.decode(Compression.decompress(stored, 1, stored.length - 1), type);
  }

  Manifest requireWeights(FileRef file, JobSpec job) {
    if (scores.weights() != new Outcomes(job.model()).weightsHash()) {
      throw Failure.damaged("manifest " + file.name() + " has the scores of other weights");
    }
    return this;
  }

  private static void requireVersion(FileRef file, int version, int oldest, int newest) {
    if (version < oldest || version > newest) {
      throw Failure.damaged("manifest " + file.name() + " has unknown format version " + version);
    }
  }

  /** Whether the job's keys and outcomes come out the same when they are made again. */
  public boolean reproducible(JobSpec job) {
    return revisions.reproduce(job);
  }

  /** All pairs, under the weights of the manifest's job. */
  public Histogram histogram(Outcomes model) {
    return new Histogram(model)
        .addEncoded(outcomes != null ? outcomes : Objects.requireNonNull(scores.histogram()));
  }

  /** The index of the full job that the result began with. */
  public Index index() {
    return layers.getFirst();
  }

  /** The record versions that have gone since that job. */
  public long maskedRecords() {
    return gone != null ? gone.records() : mask.records();
  }

  /** The number of a layer's first part. After the last layer, it is the number of parts. */
  public int firstPart(int layer) {
    return layer < layers.size() ? layers.get(layer).shardStarts[0] : parts.size();
  }

  /** Whether the part with this number may have a pair with at least this score. */
  public boolean reaches(int part, double minScore) {
    return scores.maxScores()[part] >= minScore;
  }

  /** The file with all of a part's pairs. */
  public MaskedFile source(int part) {
    return masked(part, parts.get(part));
  }

  /** The cheapest file to read for a part's pairs with at least this score. */
  public MaskedFile source(int part, double minScore) {
    ScoreSummary.Kept kept = scores.kept();
    Part matches = minScore >= kept.threshold() ? kept.files().get(part) : null;
    return matches == null ? source(part) : masked(part, matches);
  }

  private MaskedFile masked(int number, Part part) {
    int layer = 0;
    for (int step = Integer.highestOneBit(layers.size()); step > 0; step /= 2) {
      layer += layer + step < layers.size() && firstPart(layer + step) <= number ? step : 0;
    }
    Index index = layers.get(layer);
    int round = Objects.requireNonNullElse(index.round, layer);
    return new MaskedFile(
        part.file,
        part.pairs,
        round,
        mask.of(number),
        gone == null || gone.round() <= round ? null : gone.shareOf(index, number));
  }

  /** The file of every part. */
  public List<MaskedFile> sources() {
    return IntStream.range(0, parts.size()).mapToObj(this::source).toList();
  }

  /**
   * The {@link #source(int, double) source} of each part that may have a pair with at least this
   * score.
   */
  public List<MaskedFile> partsReaching(double minScore) {
    return IntStream.range(0, parts.size())
        .filter(part -> reaches(part, minScore))
        .mapToObj(part -> source(part, minScore))
        .toList();
  }

  /** The files of the layers' indexes, of the mask and of the shelves. */
  public List<FileRef> sideFiles() {
    return FileRefs.in(layers, mask, gone, shelves);
  }
}
