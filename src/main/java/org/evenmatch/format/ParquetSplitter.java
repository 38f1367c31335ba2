package org.evenmatch.format;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.record.RecordChunk;

/**
 * Cuts a Parquet file into pieces of whole row groups. If its footer came ahead of it, they start
 * while the rest is still on its way.
 */
final class ParquetSplitter {
  private static final long MOST_BYTES = 200 << 20;

  /** A piece takes the footer along, so it is at least so many times as large. */
  private static final int FOOTERS = 4;

  /** What is held of each row until its piece is kept. */
  private static final int HEAP_A_ROW = 32;

  /** The row groups from {@code first} up to {@code end}, whose bytes begin at {@code start}. */
  private record Range(int first, int end, long start, long rows) {}

  private final Piece file;
  private final Path tempDir;
  private final RecordSink sink;
  private Carry carry = Carry.START;
  private int groupsRead;

  ParquetSplitter(Piece file, Path tempDir, RecordSink sink) {
    this.file = file;
    this.tempDir = tempDir;
    this.sink = sink;
  }

  /** Reads a whole file, whose footer is {@code announced} unless that has no bytes. */
  void read(InputStream in, byte[] announced) throws IOException {
    try (SpooledFile spool = new SpooledFile(in, tempDir)) {
      PieceReaders readers = sink.readers();
      if (readers != null && spool.fill(readers.pieceBytes()) >= readers.pieceBytes()) {
        split(spool, announced.length > 0 ? announced : ParquetFooter.of(spool.whole()), readers);
      }
      if (announced.length > 0 && !Arrays.equals(announced, ParquetFooter.of(spool.whole()))) {
        throw Failure.badInput(
            file.file() + " does not end in the footer that was sent first; did it change?");
      }
      readGroups(spool.whole(), file.at(carry, 0, null), 0, groupsRead, Integer.MAX_VALUE);
    }
  }

  /** Reads this splitter's file, which is a piece. */
  Carry readPiece(InputStream in, Piece.Groups groups) throws IOException {
    try (SpooledFile spool = asFile(in, groups.footer())) {
      long lacking = file.offset() - ParquetFooter.MAGIC.length;
      return readGroups(spool.whole(), file, lacking, groups.first(), groups.end());
    }
  }

  private Carry readGroups(Path path, Piece piece, long lacking, int first, int end)
      throws IOException {
    ChunkBuilder records = RecordFiles.builder(piece, sink);
    ParquetReader reader = new ParquetReader(records, piece.carry().count());
    try (ParquetFile parquet =
        reader.open(
            path, lacking, piece.groups() == null ? new byte[0] : piece.groups().footer())) {
      Carry reached = reader.read(parquet, first, Math.min(end, parquet.groups()), tempDir);
      records.finish();
      return reached;
    }
  }

  private void split(SpooledFile spool, byte[] footer, PieceReaders readers) throws IOException {
    List<Range> ranges = plan(footer, readers);
    ByteBuffer free = null;
    try (PieceQueue queue = new PieceQueue(file, readers, sink)) {
      for (int i = 0; i < ranges.size() && !queue.isStopped(); i++) {
        Range range = ranges.get(i);
        long end =
            i + 1 < ranges.size()
                ? ranges.get(i + 1).start
                : spool.fill(Long.MAX_VALUE) - footer.length;
        long memory = end - range.start + range.rows * HEAP_A_ROW + footer.length;
        if (range.rows > MOST_BYTES / HEAP_A_ROW
            || memory > readers.pieceMemory()
            || end <= range.start
            || end - range.start > MOST_BYTES
            || spool.fill(end) < end) {
          break;
        }
        Piece.Groups groups = new Piece.Groups(range.first, range.end, footer);
        int length = (int) (end - range.start);
        ByteBuffer bytes =
            free != null && free.capacity() >= length
                ? free
                : ByteBuffer.allocate(length + length / 16);
        spool.read(range.start, bytes.clear().limit(length));
        queue.start(range.start, groups, bytes.flip());
        free = queue.keepAllBut(readers.window(memory));
      }
      queue.keepAllBut(0);
      carry = queue.carry();
      groupsRead = queue.kept() == 0 ? 0 : ranges.get(queue.kept() - 1).end;
    }
  }

  /** No ranges if the file is best read in sequence, which also explains a damaged footer. */
  private List<Range> plan(byte[] footer, PieceReaders readers) throws IOException {
    List<Range> ranges = new ArrayList<>();
    ParquetReader reader = new ParquetReader(RecordFiles.builder(file, sink), 0);
    try (SpooledFile alone = asFile(InputStream.nullInputStream(), footer);
        ParquetFile parquet = reader.open(alone.whole(), 0, footer)) {
      for (int first = 0, end; first < parquet.groups(); first = end) {
        long rows = parquet.rows(first);
        for (end = first + 1; end < parquet.groups(); rows += parquet.rows(end++)) {
          long bytes = parquet.start(end) - parquet.start(first);
          if (bytes >= (long) FOOTERS * footer.length
              && (bytes >= readers.pieceBytes()
                  || rows + parquet.rows(end) > RecordChunk.MAX_ROWS)) {
            break;
          }
        }
        ranges.add(new Range(first, end, parquet.start(first), rows));
      }
      return ranges.size() > 1 && parquet.hasGroupsInOrder() ? ranges : List.of();
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }
      return List.of();
    }
  }

  private SpooledFile asFile(InputStream groups, byte[] footer) throws IOException {
    InputStream magic = new ByteArrayInputStream(ParquetFooter.MAGIC);
    InputStream rest = new SequenceInputStream(groups, new ByteArrayInputStream(footer));
    return new SpooledFile(new SequenceInputStream(magic, rest), tempDir);
  }
}
