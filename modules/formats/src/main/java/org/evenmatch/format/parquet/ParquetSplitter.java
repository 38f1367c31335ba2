package org.evenmatch.format.parquet;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.format.HexIds;
import org.evenmatch.format.Piece;
import org.evenmatch.format.PieceQueue;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.record.RecordChunk;

/**
 * Cuts a Parquet file into pieces of whole row groups. If its footer came ahead of it, they start
 * while the rest is still on its way, and only what is left after them is written to the disk.
 */
public final class ParquetSplitter {
  private static final byte[] MAGIC = ParquetFooter.MAGIC;
  private static final long MOST_BYTES = 200 << 20;

  /** A larger piece is read from a temporary file. */
  private static final int MOST_IN_HEAP = 24 << 20;

  /** A piece takes the footer along, so it is at least so many times as large. */
  private static final int FOOTERS = 4;

  /** What is held of each row until its piece is kept. */
  private static final int HEAP_PER_ROW = 32;

  /** The row groups from {@code first} up to {@code end}, whose bytes begin at {@code start}. */
  private record Range(int first, int end, long start, long rows) {
    Piece.Groups groups(int bytes, byte[] footer) {
      return new Piece.Groups(first, end, bytes, footer);
    }
  }

  private final Piece file;
  private final Path tempDir;
  private final RecordSink sink;
  private ReaderState state;
  private int groupsRead;

  /** The bytes of the row groups that are read. */
  private long bytesRead;

  public ParquetSplitter(Piece file, Path tempDir, RecordSink sink) {
    this.file = file;
    this.tempDir = tempDir;
    this.sink = sink;
    state = file.state();
  }

  /** Reads a whole file, whose footer is {@code announced} unless that has no bytes. */
  public void read(InputStream in, byte[] announced) throws IOException {
    PieceReaders readers = sink.readers();
    InputStream rest = readers != null && announced.length > 0 ? split(in, announced, readers) : in;
    long lacking = bytesRead;
    try (TemporaryFile spool = TemporaryFile.aboveReserve(tempDir)) {
      spool.appendAll(rest);
      if (announced.length > 0 && !Arrays.equals(announced, ParquetFooter.of(spool))) {
        throw Failure.badInput(
            file.file() + " does not end in the footer that was sent first; did it change?");
      }
      if (announced.length == 0 && readers != null && spool.size() >= readers.pieceBytes()) {
        var _ = split(spool.open(), ParquetFooter.of(spool), readers);
      }
      ReaderState end =
          readGroups(
              ParquetBytes.of(spool),
              file.at(state, 0, null),
              lacking,
              groupsRead,
              Integer.MAX_VALUE);
      state = state.with(end.hexIds());
    }
    if (!state.hexIds().isEmpty()) {
      sink.hadBinaryIds();
    }
    Set<HexIds> ofBatch = sink.hexIds();
    if (ofBatch.addAll(state.hexIds()) && HexIds.mayCollide(ofBatch)) {
      throw Failure.badInput(
          file.file()
              + ": the batch's binary ids are both raw bytes and hexadecimal text, so two ids could become one; write all as text");
    }
  }

  /** Reads this splitter's file, which is a piece. */
  public ReaderState readPiece(InputStream in, Piece.Groups groups) throws IOException {
    long lacking = file.offset() - MAGIC.length;
    if (groups.bytes() <= MOST_IN_HEAP) {
      ParquetBytes bytes = inHeap(in, groups.bytes(), groups.footer());
      return readGroups(bytes, file, lacking, groups.first(), groups.end());
    }
    try (TemporaryFile spool = TemporaryFile.aboveReserve(tempDir)) {
      spool.append(MAGIC, 0, MAGIC.length);
      spool.appendAll(in);
      spool.append(groups.footer(), 0, groups.footer().length);
      return readGroups(ParquetBytes.of(spool), file, lacking, groups.first(), groups.end());
    }
  }

  private ReaderState readGroups(ParquetBytes bytes, Piece piece, long lacking, int first, int end)
      throws IOException {

    ChunkBuilder records = ChunkBuilder.of(piece, sink);
    ParquetReader reader = new ParquetReader(records, piece.state().count(), sink.budget());
    byte[] footer = piece.groups() == null ? new byte[0] : piece.groups().footer();
    try (ParquetFile parquet = reader.open(bytes, lacking, footer, tempDir)) {
      ReaderState reached = reader.read(parquet, first, Math.min(end, parquet.groups()), tempDir);
      records.finish();
      return reached;
    }
  }

  /** Has pieces read, and returns the file without their row groups. */
  private InputStream split(InputStream in, byte[] footer, PieceReaders readers)
      throws IOException {
    List<Range> ranges = plan(footer, readers);
    if (ranges.isEmpty() || ranges.getFirst().start != MAGIC.length) {
      return in;
    }
    byte[] magic = in.readNBytes(MAGIC.length);
    List<InputStream> rest = new ArrayList<>(List.of(new ByteArrayInputStream(magic)));
    try (PieceQueue queue = new PieceQueue(file, readers, sink)) {
      InputStream unused =
          Arrays.equals(magic, MAGIC)
              ? startPieces(in, ranges, footer, readers, queue)
              : InputStream.nullInputStream();
      queue.keepAllBut(0);
      state = queue.state();
      groupsRead = queue.kept() == 0 ? 0 : ranges.get(queue.kept() - 1).end;
      bytesRead = queue.keptBytes();
      queue.left().forEach(piece -> rest.add(piece.stream()));
      rest.add(unused);
    }
    rest.add(in);
    return joined(rest);
  }

  /** Returns what it has taken from the stream and put into no piece. */
  @SuppressWarnings(
      "ByteBufferBackingArray") // The queue returns the buffers that are wrapped here.
  private static InputStream startPieces(
      InputStream in, List<Range> ranges, byte[] footer, PieceReaders readers, PieceQueue queue)
      throws IOException {
    ByteBuffer free = null;
    for (int i = 0; i < ranges.size() && !queue.isStopped(); i++) {
      Range range = ranges.get(i);
      long beside = Math.min(range.rows, MOST_BYTES) * HEAP_PER_ROW + footer.length;
      int most =
          beside > MOST_BYTES ? 0 : Math.clamp(readers.pieceMemory() - beside, 0, (int) MOST_BYTES);
      if (i + 1 == ranges.size()) {
        // Only the file's end tells where the last piece ends.
        byte[] end = in.readNBytes(most + footer.length + 1);
        int length = end.length - footer.length;
        if (length <= 0 || length > most) {
          return new ByteArrayInputStream(end);
        }
        queue.start(range.start, range.groups(length, footer), ByteBuffer.wrap(end, 0, length));
        return new ByteArrayInputStream(end, length, footer.length);
      }
      if (ranges.get(i + 1).start - range.start > most) {
        break;
      }
      int length = (int) (ranges.get(i + 1).start - range.start);
      byte[] bytes =
          free != null && free.capacity() >= length ? free.array() : new byte[length + length / 16];
      int filled = fill(in, bytes, 0, length);
      if (filled < length) {
        return new ByteArrayInputStream(bytes, 0, filled);
      }
      queue.start(range.start, range.groups(length, footer), ByteBuffer.wrap(bytes, 0, length));
      free = queue.keepAllBut(readers.window(length + beside));
    }
    return InputStream.nullInputStream();
  }

  /** No ranges if the file is best read in sequence, which also explains a damaged footer. */
  private List<Range> plan(byte[] footer, PieceReaders readers) throws IOException {
    List<Range> ranges = new ArrayList<>();
    ParquetReader reader = new ParquetReader(ChunkBuilder.of(file, sink), 0, sink.budget());
    try (ParquetFile parquet =
        reader.open(inHeap(InputStream.nullInputStream(), 0, footer), 0, footer, tempDir)) {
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
      // A piece does not know how many rows came before it, which a range index needs.
      return ranges.size() > 1
              && parquet.hasGroupsInOrder()
              && parquet.frame().index().range() == null
          ? ranges
          : List.of();
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.BAD_INPUT) {
        throw failure;
      }
      return List.of();
    }
  }

  /** A file of so many bytes of row groups. */
  private static ParquetBytes inHeap(InputStream groups, int length, byte[] footer)
      throws IOException {
    byte[] bytes = Arrays.copyOf(MAGIC, MAGIC.length + length + footer.length);
    if (fill(groups, bytes, MAGIC.length, length) < length) {
      throw new EOFException("a piece is cut short");
    }
    System.arraycopy(footer, 0, bytes, MAGIC.length + length, footer.length);
    return ParquetBytes.of(bytes);
  }

  /** The JDK would copy one large read of a file through as much native memory. */
  private static int fill(InputStream in, byte[] bytes, int start, int length) throws IOException {
    int filled = 0;
    for (int count = 1; filled < length && count > 0; filled += count) {
      count = in.readNBytes(bytes, start + filled, Math.min(length - filled, 256 << 10));
    }
    return filled;
  }

  private static InputStream joined(List<InputStream> parts) {
    return new SequenceInputStream(
        Collections.enumeration(parts.stream().map(CloseShieldInputStream::wrap).toList()));
  }
}
