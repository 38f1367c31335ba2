package org.evenmatch.dataset.compact;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.files.FileRef;

/**
 * What one compaction of a data set does. It changes no live record.
 *
 * @param batches those that the merges read, in the order in which they apply
 * @param loose the parts to copy into packs
 * @param unchecked the batches whose rows get checks
 * @param overdue whether so much has piled up that it should not give way to loads and jobs
 */
public record Compaction(
    List<Batch> batches,
    List<Merge> merges,
    List<Part> loose,
    List<Unchecked> unchecked,
    boolean overdue) {
  /** The kind of the run that carries it out. */
  public static final String KIND = "compaction";

  /**
   * Batches of one source, or of none, whose merger takes the place of the last of them.
   *
   * @param names the inputs, as the data set knows them
   * @param inputs the inputs, by their places in {@code batches}
   * @param between other batches that lie between the inputs and may have the same ids
   * @param keepsDeletions whether an earlier batch may hold rows that the inputs delete
   * @param earlier the indexes of those batches, if a deletion is moved past one that lies between
   */
  public record Merge(
      List<String> names,
      List<Integer> inputs,
      List<Integer> between,
      boolean keepsDeletions,
      List<List<IndexFile>> earlier) {
    public Merge {
      earlier = Objects.requireNonNullElse(earlier, List.of());
    }
  }

  /** A batch with an index of version 1, and the name by which the data set knows it. */
  public record Unchecked(String name, Batch batch) {}

  /** What a compaction has stored. Before format 6, it made no new indexes. */
  public record Result(List<Merged> merged, List<Moved> moved, List<Reindexed> reindexed) {
    public Result {
      reindexed = Objects.requireNonNullElse(reindexed, List.of());
    }
  }

  /** The index that replaces the named batch's. */
  public record Reindexed(String name, List<IndexFile> index) {}

  /** The batches that replace the named ones. No two of their rows have one id. */
  public record Merged(List<String> names, List<Batch> batches) {}

  /** A part and its copy. */
  public record Moved(Part from, Part to) {}

  public Compaction {
    unchecked = Objects.requireNonNullElse(unchecked, List.of());
  }

  public byte[] encode() {
    byte[] plain = Wire.encode(this);
    return Compression.compress(plain, 0, plain.length);
  }

  public static Compaction decode(byte[] encoded) {
    return Wire.decode(Compression.decompress(encoded), Compaction.class);
  }

  public boolean hasWork() {
    return !merges.isEmpty() || !loose.isEmpty() || !unchecked.isEmpty();
  }

  /** The names of the files that it reads. */
  public List<String> reads() {
    Stream<Batch> read = Stream.concat(batches.stream(), unchecked.stream().map(Unchecked::batch));
    Stream<Part> earlier =
        merges.stream()
            .flatMap(merge -> merge.earlier().stream())
            .flatMap(List::stream)
            .map(IndexFile::part);
    return Stream.of(read.flatMap(batch -> batch.parts().stream()), earlier, loose.stream())
        .flatMap(parts -> parts)
        .map(Part::file)
        .map(FileRef::name)
        .distinct()
        .toList();
  }
}
