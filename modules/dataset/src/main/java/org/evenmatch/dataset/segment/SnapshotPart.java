package org.evenmatch.dataset.segment;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Some segments of a snapshot, which one task reads. */
public record SnapshotPart(List<Piece> pieces) {
  /** A segment with the number of its live rows. */
  public record Piece(Segment segment, int rows, @Nullable DeadRows dead) {
    /** The live rows. */
    public RecordChunk read(FileSource files, Predicate<String> wanted) {
      RecordChunk chunk = segment.read(files, wanted);
      return dead == null ? chunk : Chunks.without(chunk, dead.read(files));
    }
  }

  /** The exact number of live records. */
  public int rows() {
    return pieces.stream().mapToInt(Piece::rows).sum();
  }

  /** The stored size of its segments' fields. */
  public long bytes() {
    return pieces.stream().mapToLong(piece -> piece.segment().fieldBytes()).sum();
  }

  /** Gives the live records with the asked fields, in a fixed order. The chunks may be kept. */
  public void read(TaskContext context, Set<String> fields, Consumer<RecordChunk> chunks) {
    read(context, new SharedFiles(context.files(), files()), fields::contains, chunks);
  }

  /** Gives only the records at some positions among the live ones, in order. */
  public void read(
      TaskContext context, Set<String> fields, BitSet positions, Consumer<RecordChunk> chunks) {
    FileSource files = new SharedFiles(context.files(), files());
    int first = 0;
    for (Piece piece : pieces) {
      context.progress(0);
      int[] wanted = positions.get(first, first + piece.rows()).stream().toArray();
      first += piece.rows();
      if (wanted.length > 0) {
        DeadRows dead = piece.dead();
        int[] skipped = dead == null ? new int[0] : dead.read(files).stream().toArray();
        for (int i = 0, before = 0; i < wanted.length; i++) {
          while (before < skipped.length && skipped[before] <= wanted[i] + before) {
            before++;
          }
          wanted[i] += before;
        }
        chunks.accept(piece.segment().read(files, fields::contains, wanted));
      }
    }
  }

  /** Gives what {@link Chunks#draw} picks of the records, among which may be dead ones. */
  public void draw(
      TaskContext context, Set<String> fields, int rate, Consumer<RecordChunk> chunks) {
    FileSource files = new SharedFiles(context.files(), files());
    for (Piece piece : pieces) {
      context.progress(0);
      Segment segment = piece.segment();
      RecordChunk chunk =
          rate >= Segment.SAMPLE_RATE
              ? segment.readSample(files, fields::contains)
              : segment.read(files, fields::contains);
      chunks.accept(Chunks.draw(chunk, rate));
    }
  }

  /** The files that may be fetched whole: those of dead rows, and of segments without originals. */
  public Stream<FileRef> files() {
    return Stream.concat(
        pieces.stream()
            .map(Piece::segment)
            .filter(segment -> segment.originals() == null)
            .map(Segment::file),
        pieces.stream().map(Piece::dead).filter(Objects::nonNull).map(DeadRows::file));
  }

  public void read(
      TaskContext context,
      FileSource files,
      Predicate<String> wanted,
      Consumer<RecordChunk> chunks) {
    for (Piece piece : pieces) {
      context.progress(0);
      chunks.accept(piece.read(files, wanted));
    }
  }
}
