package org.evenmatch.result;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.score.Outcomes;

/**
 * The list of a result's files, and the index from a blocking key to those that hold its pairs.
 *
 * @param histogram all pairs by outcome, as {@link Histogram#encode} writes it
 * @param shardStarts the files of shard s's unsplit blocks are {@code shardStarts[s]} up to {@code
 *     shardStarts[s + 1]}
 */
public record Manifest(
    int version, List<Part> parts, byte[] histogram, int[] shardStarts, List<Split> splits) {
  private static final int LAYOUT_CHANGES = 0;

  /** Rises with the layout, and with the meaning of the outcomes that are stored. */
  public static final int VERSION = Outcomes.VERSION + LAYOUT_CHANGES;

  /** A {@link ResultFile} with its pair count and highest score. */
  public record Part(FileRef file, long pairs, double maxScore) {}

  /** Some bytes of a file. */
  public record Range(FileRef file, int offset, int length) {
    public byte[] read(FileSource files) {
      return files.read(file, offset, length);
    }
  }

  /**
   * A block that was split.
   *
   * @param ranks a 32-bit hash of each member's id, in rank order
   * @param tiles four numbers a tile: its two sub-blocks, its first part and the part after its
   *     last
   */
  public record Split(long keyHigh, long keyLow, int subBlockSize, Range ranks, int[] tiles) {}

  public FileRef save(FileSink sink) {
    byte[] encoded = Wire.encode(this);
    byte[] packed = Compression.compress(encoded, 0, encoded.length);
    return sink.save(packed, packed.length);
  }

  public static Manifest read(FileSource files, FileRef file) {
    Manifest manifest = Wire.decode(Compression.decompress(files.read(file)), Manifest.class);
    if (manifest.version() != VERSION) {
      throw Failure.damaged(
          "manifest " + file.name() + " has unknown format version " + manifest.version());
    }
    return manifest;
  }

  /** The parts' files and the index's. */
  public List<FileRef> files() {
    return Stream.concat(parts.stream().map(Part::file), splits.stream().map(s -> s.ranks().file()))
        .distinct()
        .toList();
  }
}
