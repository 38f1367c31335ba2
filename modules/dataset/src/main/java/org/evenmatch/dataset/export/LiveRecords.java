package org.evenmatch.dataset.export;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * The live records of a snapshot, in parts that any node can read, always in the same order.
 *
 * <p>The file lists them, so that a reader of one part need not hold the snapshot. Its {@link
 * IndexedEntries} are the {@link Head} and then each part.
 */
public record LiveRecords(FileRef file, int parts) {
  /**
   * What holds for all parts.
   *
   * @param source the one whose records are meant, or null for all
   * @param known false if no batch is of that source, or has ids of it
   * @param lists the fields in which a record has several values, if that was to be found out
   * @param lackingOriginals the sources with a record that has none, if that was to be found out.
   *     Records without a source count as the source "".
   */
  public record Head(
      @Nullable String source,
      boolean known,
      List<String> fields,
      Set<String> lists,
      List<String> lackingOriginals) {}

  static LiveRecords write(Head head, List<SnapshotPart> parts, FileSink sink) {
    List<?> entries = Stream.concat(Stream.of(head), parts.stream()).toList();
    return new LiveRecords(IndexedEntries.write(entries, sink), parts.size());
  }

  public Head head(FileSource files) {
    return IndexedEntries.read(files, file, 0, Head.class);
  }

  /** Gives one part's records with the asked fields, a segment at a time. */
  public void read(
      FileSource files, Head head, int part, Set<String> fields, Consumer<RecordChunk> chunks) {
    SnapshotPart segments = IndexedEntries.read(files, file, 1 + part, SnapshotPart.class);
    FileSource shared = new SharedFiles(files, segments.files());
    for (SnapshotPart.Piece piece : segments.pieces()) {
      Waits.checkInterrupt();
      chunks.accept(ofSource(piece.read(shared, fields::contains), head.source()));
    }
  }

  /** A batch without a source may have records of any, by their ids. */
  static RecordChunk ofSource(RecordChunk chunk, @Nullable String source) {
    if (source == null) {
      return chunk;
    }
    String prefix = source + ":";
    int[] rows =
        IntStream.range(0, chunk.rows())
            .filter(row -> chunk.ids().text(row).startsWith(prefix))
            .toArray();
    return rows.length == chunk.rows() ? chunk : Chunks.select(chunk, rows);
  }
}
