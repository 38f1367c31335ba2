package org.evenmatch.format.read;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Format;
import org.evenmatch.format.Piece;
import org.evenmatch.format.PieceReaders;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.RejectedRecord;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.LongIds;
import org.evenmatch.format.input.Archives;
import org.evenmatch.format.input.LineReader;
import org.evenmatch.format.input.UnpackedInput;
import org.evenmatch.format.input.ZeroBlocks;
import org.evenmatch.format.json.JsonLinesReader;
import org.evenmatch.format.marc.Iso2709Reader;
import org.evenmatch.format.marc.MarcJsonReader;
import org.evenmatch.format.marc.MarcRecords;
import org.evenmatch.format.marc.MarcTextReader;
import org.evenmatch.format.marc.MarcXmlReader;
import org.evenmatch.format.parquet.ParquetSplitter;
import org.evenmatch.format.table.TableReader;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file of a batch, streaming. Bad input ends in a {@link Failure} that names the file.
 */
public final class RecordFiles {
  /** Spark names JSON Lines so, and writes its first part even if that is empty. */
  private static final Pattern SPARK_PART = Pattern.compile("part-[0-9]{5,}-.*\\.json");

  /** Zeros may pad binary MARC, and elsewhere in these formats they make a reject of themselves. */
  private static final Set<Format> TAKE_ZEROS =
      Set.of(Format.MARC, Format.JSONL, Format.JSON, Format.MARC_JSON);

  private RecordFiles() {}

  /**
   * Reads records to the end of the stream, which stays open. An archive gives those of its files.
   *
   * @param tempDir holds a Parquet or zip file while it is read
   * @throws IOException if the stream or the temporary folder fails
   */
  public static void read(
      String fileName, InputStream in, ReadOptions options, Path tempDir, RecordSink sink)
      throws IOException {
    read(fileName, in, new byte[0], options, tempDir, sink);
  }

  /** The same, for a file whose {@link ParquetFooter} is known, unless that has no bytes. */
  public static void read(
      String fileName,
      InputStream in,
      byte[] footer,
      ReadOptions options,
      Path tempDir,
      RecordSink sink)
      throws IOException {
    try (UnpackedInput upload = new UnpackedInput(fileName, in)) {
      upload.readAll(
          () -> {
            if (Archives.isArchive(upload)) {
              Archives.read(
                  upload,
                  tempDir,
                  sink,
                  member -> {
                    sink.begins(member.fileName(), true);
                    readFile(member, new byte[0], options, tempDir, sink);
                  });
            } else {
              sink.begins(fileName, false);
              readFile(upload, footer, options, tempDir, sink);
            }
          });
    }
  }

  /** Where a file's own name says nothing, that of its archive or folder may, as dump.mrc.zip. */
  private static Format formatOf(UnpackedInput upload, ReadOptions options) throws IOException {
    String path = upload.fileName();
    if (options.format() == null && Format.find(path).isEmpty()) {
      if (upload.head().startsWith("PAR1")) {
        return Format.PARQUET;
      }
      for (int end = path.lastIndexOf('/'); end > 0; end = path.lastIndexOf('/', end - 1)) {
        Optional<Format> around = Format.find(path.substring(0, end));
        if (around.isPresent()) {
          return around.get();
        }
      }
    }
    Format named = options.formatOf(path);
    return named == Format.JSON && SPARK_PART.matcher(Format.unpackedName(path)).matches()
        ? Format.JSONL
        : named;
  }

  private static void readFile(
      UnpackedInput upload, byte[] footer, ReadOptions options, Path tempDir, RecordSink sink)
      throws IOException {
    String fileName = upload.fileName();
    Format format = formatOf(upload, options);
    if (format.isMarc() && options.source() == null && sink.needsSource()) {
      throw Failure.badInput(
          fileName + ": MARC records need --source, because libraries reuse each other's numbers");
    }
    if (!format.isMarc() && options.suppressed() != null) {
      throw Failure.badInput(fileName + " is not MARC, so --suppressed cannot apply to it");
    }
    Piece file = new Piece(fileName, format, options, ReaderState.start(sink), 0, null);
    PieceReaders readers = sink.readers();
    ZeroBlocks bytes = new ZeroBlocks(upload.bytes());
    upload.readAll(
        () -> {
          if (format == Format.PARQUET) {
            new ParquetSplitter(file, tempDir, sink).read(upload.bytes(), footer);
          } else if (readers != null && RecordBoundaries.arePossible(file, upload.head())) {
            StreamSplitter.Rest rest = StreamSplitter.read(file, bytes, readers, sink);
            readEnd(rest.piece(), rest.bytes(), sink);
          } else {
            readEnd(file, bytes, sink);
          }
        });
    if (bytes.found() && !TAKE_ZEROS.contains(format)) {
      throw Failure.badInput(fileName + " has " + ZeroBlocks.CAUSE + "; get the file again");
    }
    sink.summed(upload.checksum());
    sink.ended(fileName, format);
  }

  private static void readEnd(Piece piece, InputStream in, RecordSink sink) throws IOException {
    ChunkBuilder records = ChunkBuilder.of(piece, sink);
    readStream(piece, in, records, true);
    RejectedRecord last = records.faults().justRejected();
    if (last != null && last.id() != null) {
      sink.endedWithReject(last.id());
    }
    if (records.faults().isOpen()) {
      sink.endedOpen(piece.file());
    }
  }

  /**
   * Reads a piece that is not the end of its file.
   *
   * @return what it leaves behind, or null if the next piece cannot do with that
   */
  public static @Nullable ReaderState readPiece(
      Piece piece, InputStream in, Path tempDir, RecordSink sink) throws IOException {
    return piece.groups() == null
        ? readStream(piece, in, ChunkBuilder.of(piece, sink), false)
        : new ParquetSplitter(piece, tempDir, sink).readPiece(in, piece.groups());
  }

  private static @Nullable ReaderState readStream(
      Piece piece, InputStream in, ChunkBuilder records, boolean last) throws IOException {
    Format format = piece.format();
    ReaderState state;
    if (format.isMarc()) {
      state = readMarc(piece, in, records, last);
    } else if (format == Format.JSON || format == Format.JSONL) {
      state = new JsonLinesReader(records, piece.options()).read(piece, in);
    } else {
      state = readTable(piece, in, records, last);
    }
    records.finish();
    return state;
  }

  private static @Nullable ReaderState readTable(
      Piece piece, InputStream in, ChunkBuilder records, boolean last) throws IOException {
    LongIds ids = records.watchLongIds();
    ReaderState state = new TableReader(piece.format(), piece.options(), records).read(piece, in);
    if (last && ids.merged() != null) {
      throw records.unreadable(
          "id " + ids.merged(),
          "it comes twice, and all long ids have only zeros after 15 digits, as when a spreadsheet has rounded them;"
              + " export the ids again as text, or if they are right, load the records as JSON Lines");
    }
    ids.endFile();
    return ids.isInDoubt() ? null : state;
  }

  private static @Nullable ReaderState readMarc(
      Piece piece, InputStream in, ChunkBuilder records, boolean last) throws IOException {
    ReadOptions options = piece.options();
    MarcRecords marc = new MarcRecords(records, options);
    ReaderState state = null;
    switch (piece.format()) {
      case MARCXML ->
          new MarcXmlReader(records, marc, options)
              .read(
                  in, options.encoding() == null ? null : options.charset(), MarcXmlReader.STRETCH);
      case MARC_JSON -> new MarcJsonReader(records, marc).read(UnpackedInput.textOf(piece, in));
      case MRK -> new MarcTextReader(records, marc).read(UnpackedInput.textOf(piece, in));
      default -> {
        Iso2709Reader reader = new Iso2709Reader(piece, records, marc);
        state = reader.read(in);
        if (last) {
          reader.finish();
        }
      }
    }
    if (last) {
      marc.finish();
    }
    return state;
  }

  /** Reads a list of ids, one a line, as deletions. Blank lines are skipped. */
  public static void readIds(String fileName, InputStream in, ReadOptions options, RecordSink sink)
      throws IOException {
    ChunkBuilder records = new ChunkBuilder(fileName, options, sink, ReaderState.START);
    try (UnpackedInput upload = new UnpackedInput(fileName, in)) {
      upload.readAll(
          () -> {
            if (Archives.isArchive(upload)) {
              throw Failure.badInput(
                  fileName + " is not a list of ids, but a workbook or an archive");
            }
            readIds(new LineReader(upload.text(options.charset())), records);
          });
    }
    records.finish();
  }

  private static void readIds(LineReader lines, ChunkBuilder records) throws IOException {
    while (lines.advance()) {
      try {
        if (!Text.isBlank(lines.text())) {
          if (lines.text().contains("\t")) {
            throw new BadRecord(
                "the line has columns between tabs; for a table with a header, give --format tsv and"
                    + " the column of its ids with --id");
          }
          records.add(records.id(), lines.text());
          records.endDeletion();
        }
      } catch (BadRecord e) {
        records.reject(lines.position(), e);
      }
    }
  }
}
