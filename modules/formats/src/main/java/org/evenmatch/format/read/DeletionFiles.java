package org.evenmatch.format.read;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.input.Archives;
import org.evenmatch.format.input.Peek;
import org.evenmatch.format.input.UnpackedInput;
import org.evenmatch.format.table.TableReader;

/** Reads the file of a deletion, which is a list of ids or a table that has them. */
public final class DeletionFiles {
  private static final int PEEK_BYTES = 256 << 10;

  /** The start of JSON records, or of a Parquet file. */
  private static final Pattern RECORDS = Pattern.compile("[\\[\\s]*+\\{\\s*+\"|PAR1\\p{Cc}");

  /** How each form of MARC starts, but for JSON. */
  private static final Map<Format, Pattern> MARC =
      Map.of(
          Format.MARC, Pattern.compile("\\s*+[0-9 ]{5}[^\\x1E]*+\\x1E"),
          Format.MRK, Pattern.compile("\\s*+=(LDR|00[01])  "),
          Format.MARCXML,
              Pattern.compile(
                  "\\s*+<(\\?xml|!--|!DOCTYPE|([\\w-]++:)?(collection|record|OAI-PMH)[\\s>])"));

  private DeletionFiles() {}

  /** Passes on the ids, as records or as deletions. Refuses a file that could be of either kind. */
  public static void read(
      String fileName,
      InputStream in,
      boolean mayLackLineEnds,
      ReadOptions options,
      Path tempDir,
      RecordSink sink)
      throws IOException {
    Format named = Format.find(fileName).orElse(null);
    if (options.format() != null
        || options.idColumn() != null
        || options.delimiter() != null
        || options.skipRows() > 0
        || (named != null && named != Format.CSV && named != Format.TSV)) {
      RecordFiles.read(fileName, in, options, tempDir, sink);
      return;
    }
    try (UnpackedInput upload = new UnpackedInput(fileName, in)) {
      upload.readAll(
          () -> {
            boolean archive = Archives.isArchive(upload);
            Peek peek = new Peek(upload.bytes(), PEEK_BYTES);
            InputStream all = peek.all();
            String head = IOUtils.toString(UnpackedInput.text(peek.head(), options.charset()));
            if (!archive) {
              refuseMarc(fileName, head);
            }
            TableReader table =
                new TableReader(
                    Format.CSV,
                    options,
                    new ChunkBuilder(fileName, options, sink, ReaderState.START));
            if (named != null && (archive || table.hasIdColumn(head))) {
              RecordFiles.read(fileName, all, options, tempDir, sink);
            } else if (RECORDS.matcher(head).lookingAt()
                || (table.hasColumns(head) && (named != null || table.hasIdColumn(head)))) {
              throw Failure.badInput(
                  fileName
                      + " looks like a table: give its --format, and the column of its ids with --id;"
                      + " a list of whole lines as ids belongs in a .txt file");
            } else if (mayLackLineEnds && head.matches("[^\\r\\n]+")) {
              throw Failure.badInput(
                  "the list has no line end, as if its ids had run together; with curl, send it with --data-binary, not -d."
                      + " A single id needs a line end, or the Content-Type text/plain");
            } else {
              RecordFiles.readIds(fileName, all, options, sink);
            }
          });
    }
  }

  private static void refuseMarc(String fileName, String head) {
    MARC.forEach(
        (format, start) -> {
          if (start.matcher(head).lookingAt()) {
            throw Failure.badInput(
                "%s is not a list of ids; if it holds MARC records, delete them with --format %s"
                    .formatted(fileName, format.label()));
          }
        });
  }
}
