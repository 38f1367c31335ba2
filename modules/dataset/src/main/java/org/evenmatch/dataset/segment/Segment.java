package org.evenmatch.dataset.segment;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.CitedColumn;
import org.evenmatch.record.CitingWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * A file that holds up to {@link RecordChunk#MAX_ROWS} records, column by column.
 *
 * <p>The file has a version byte (1, or 2 if it has a {@link CitedColumn}); the {@code var} length
 * of the ids' frame; for each field its {@code var} name length, its name and its {@code var} frame
 * length; and then the columns, ids first, as one zstd frame each unless they cite the originals.
 * From 4,096 records on a sample may follow: the 4-byte length of its header, and then a segment of
 * the records whose ids have five leading zero bits in their XXH3-64 hash.
 *
 * @param headerBytes the length of the file's directory of columns
 * @param extent its place in the file, if that is a pack
 * @param originals what follows the columns and their sample, if any row has an original
 */
public record Segment(
    FileRef file,
    int rows,
    int headerBytes,
    @Nullable Extent extent,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StoredOriginals originals) {
  /** The columns end with a copy of one in so many of its records, as {@link Chunks#draw} picks. */
  public static final int SAMPLE_RATE = 32;

  /** A smaller segment is cheap to read whole. */
  private static final int LEAST_SAMPLED_ROWS = 4096;

  private static final int MOST_READ_BYTES = 4 << 20;
  private static final int PLAIN = 1;
  private static final int CITING = 2;

  /** A column's place in the segment. */
  private record Frame(String name, int offset, int length) {
    int end() {
      return offset + length;
    }
  }

  public Segment(FileRef file, int rows, int headerBytes) {
    this(file, rows, headerBytes, null, null);
  }

  public Part part() {
    return new Part(file, extent);
  }

  public Segment at(Part part) {
    return new Segment(part.file(), rows, headerBytes, part.extent(), originals);
  }

  /** Whether each of its rows has its original. */
  public boolean hasOriginals() {
    return originals != null && originals.rows() == rows;
  }

  /** The stored size of all that a job may read. */
  int fieldBytes() {
    return columnBytes() + (originals == null ? 0 : originals.citedBytes());
  }

  /** That of the columns and their sample. */
  int columnBytes() {
    return part().size() - (originals == null ? 0 : originals.bytes());
  }

  private int offset() {
    return extent == null ? 0 : extent.offset();
  }

  /** A source for the columns, which fetches no original. */
  private FileSource openColumns(FileSource files) {
    return extent == null && columnBytes() > SharedFiles.CALL_BYTES
        ? files
        : new Part(file, new Extent(offset(), columnBytes())).open(files);
  }

  /** Stores a chunk that has no deletions. */
  public static Segment write(RecordChunk chunk, FileSink sink) {
    List<Originals.Page> pages = chunk.originals().pages(chunk.rows());
    List<byte[]> pieces = encode(chunk, CitingWriter.write(chunk.fields(), pages));
    if (chunk.rows() >= LEAST_SAMPLED_ROWS) {
      List<byte[]> sample = encode(Chunks.draw(chunk, SAMPLE_RATE), Map.of());
      ByteWriter headerBytes = new ByteWriter(Integer.BYTES);
      headerBytes.writeInt(sample.getFirst().length);
      pieces.add(headerBytes.toArray());
      pieces.addAll(sample);
    }
    StoredOriginals originals = StoredOriginals.encode(pages, pieces);
    ByteWriter file = new ByteWriter(pieces.stream().mapToInt(piece -> piece.length).sum());
    pieces.forEach(file::write);
    return new Segment(sink.save(file), chunk.rows(), pieces.getFirst().length, null, originals);
  }

  /** The header and the frames. */
  private static List<byte[]> encode(RecordChunk chunk, Map<String, byte[]> cited) {
    ByteWriter out = new ByteWriter();
    ByteWriter scratch = new ByteWriter();
    List<byte[]> frames = new ArrayList<>();
    out.writeByte(cited.isEmpty() ? PLAIN : CITING);
    frames.add(compress(chunk.ids(), scratch));
    out.writeVar(frames.getLast().length);
    chunk
        .fields()
        .forEach(
            (name, column) -> {
              if (column.values() > 0) {
                byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
                frames.add(cited.containsKey(name) ? cited.get(name) : compress(column, scratch));
                out.writeSized(utf8, 0, utf8.length);
                out.writeVar(frames.getLast().length);
              }
            });
    frames.addFirst(out.toArray());
    return frames;
  }

  /** Decodes the ids and the wanted fields. A field that no row has is left out. */
  public RecordChunk read(FileSource files, Predicate<String> wanted) {
    BitSet all = allRows();
    return decode(openColumns(files), 0, headerBytes, wanted, decoder(files, all, null))
        .with(readOriginals(files, wanted, all));
  }

  private BitSet allRows() {
    BitSet all = new BitSet();
    all.set(0, rows);
    return all;
  }

  /** The same for some rows, in their order. Of the originals, only their pages are fetched. */
  public RecordChunk read(FileSource files, Predicate<String> wanted, int[] some) {
    BitSet needed = new BitSet();
    Arrays.stream(some).forEach(row -> needed.set(Objects.checkIndex(row, rows)));
    return decode(openColumns(files), 0, headerBytes, wanted, decoder(files, needed, some))
        .with(readOriginals(files, wanted, needed).select(some));
  }

  /** The same for a set of rows. */
  public RecordChunk read(FileSource files, Predicate<String> wanted, BitSet some) {
    return some.cardinality() == rows
        ? read(files, wanted)
        : read(files, wanted, some.stream().toArray());
  }

  private ColumnDecoder decoder(FileSource files, BitSet needed, int @Nullable [] some) {
    return new ColumnDecoder(
        rows,
        needed,
        some,
        cited ->
            Objects.requireNonNull(originals)
                .fill(files, file, offset() + columnBytes(), needed, cited));
  }

  private Originals readOriginals(FileSource files, Predicate<String> wanted, BitSet needed) {
    return originals == null || !wanted.test(FieldNames.ORIGINAL)
        ? Originals.NONE
        : originals.read(files, file, offset() + columnBytes(), needed);
  }

  /** Like {@link #read}, but only of the sample if the segment has one. */
  public RecordChunk readSample(FileSource files, Predicate<String> wanted) {
    FileSource source = openColumns(files);
    ColumnDecoder all = decoder(files, allRows(), null);
    ByteReader header = readHeader(source, 0, headerBytes);
    int end = headerBytes + header.readVarInt();
    while (header.hasMore()) {
      header.skip(header.readVarInt());
      end += header.readVarInt();
    }
    if (end == columnBytes()) {
      return decode(source, 0, headerBytes, wanted, all);
    }
    byte[] sample = source.read(file, end, columnBytes() - end);
    return decode(
        (_, offset, length) -> Arrays.copyOfRange(sample, offset, offset + length),
        Integer.BYTES,
        new ByteReader(sample).readInt(),
        wanted,
        all);
  }

  private ByteReader readHeader(FileSource source, int start, int length) {
    ByteReader header = new ByteReader(source.read(file, start, length));
    int version = header.readByte();
    StoredFiles.checkVersion(file, version, version == PLAIN ? PLAIN : CITING);
    return header;
  }

  private RecordChunk decode(
      FileSource source,
      int start,
      int headerLength,
      Predicate<String> wanted,
      ColumnDecoder decoder) {
    ByteReader header = readHeader(source, start, headerLength);
    List<Frame> frames = new ArrayList<>();
    frames.add(new Frame("", start + headerLength, header.readVarInt()));
    for (int offset = frames.getFirst().end(); header.hasMore(); ) {
      String name = new String(header.readSized(), StandardCharsets.UTF_8);
      Frame frame = new Frame(name, offset, header.readVarInt());
      if (wanted.test(name)) {
        frames.add(frame);
      }
      offset = frame.end();
    }
    List<Column> columns = readColumns(source, frames, decoder);
    Map<String, Column> fields = new LinkedHashMap<>();
    for (int at = 1; at < frames.size(); at++) {
      fields.put(frames.get(at).name(), columns.get(at));
    }
    return new RecordChunk(columns.getFirst(), fields, new BitSet());
  }

  /** Frames that lie close are read together, since each read may be a call to another node. */
  private List<Column> readColumns(FileSource source, List<Frame> frames, ColumnDecoder decoder) {
    for (int first = 0, end = 1; first < frames.size(); first = end++) {
      int offset = frames.get(first).offset();
      while (end < frames.size()
          && frames.get(end).offset() - frames.get(end - 1).end() <= SharedFiles.CALL_BYTES
          && frames.get(end).end() - offset <= MOST_READ_BYTES) {
        end++;
      }
      byte[] bytes = source.read(file, offset, frames.get(end - 1).end() - offset);
      for (Frame frame : frames.subList(first, end)) {
        decoder.add(bytes, frame.offset() - offset, frame.length());
      }
    }
    return decoder.finish();
  }

  private static byte[] compress(Column column, ByteWriter scratch) {
    scratch.truncate(0);
    scratch.room((int) Chunks.rawBytes(column) + 32);
    column.writeTo(scratch);
    return Compression.compress(scratch);
  }
}
