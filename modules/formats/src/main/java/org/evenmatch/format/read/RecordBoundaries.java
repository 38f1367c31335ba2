package org.evenmatch.format.read;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.evenmatch.format.Piece;
import org.evenmatch.format.marc.Iso2709Reader;

/**
 * Finds a late place in some bytes at which a record starts. For a table that is a guess, which the
 * reader of the piece then proves or refutes.
 */
final class RecordBoundaries {
  /** The encodings in which a byte that looks like a line feed is one, and no state outlasts it. */
  private static final Pattern PLAIN_ENCODINGS =
      Pattern.compile("UTF-8|US-ASCII|ISO-8859-[0-9]+|windows-125[0-9]");

  private static final int LOOK_BACK = 64 << 10;

  private RecordBoundaries() {}

  /** Whether a file that starts so, each byte as a character, can be cut. */
  static boolean arePossible(Piece file, String head) {
    return switch (file.format()) {
      case MARC -> true;
      case CSV, QUOTED_CSV, TSV, PLAIN_TSV, JSONL, JSON -> {
        Charset charset = file.options().charset();
        boolean otherMark =
            head.startsWith("\u00FF\u00FE")
                || head.startsWith("\u00FE\u00FF")
                || head.startsWith("\0")
                || (head.startsWith("\u00EF\u00BB\u00BF")
                    && !charset.equals(StandardCharsets.UTF_8));
        yield !otherMark && PLAIN_ENCODINGS.matcher(charset.name()).matches();
      }
      case SPARK_CSV, PARQUET, MARCXML, MARC_JSON, MRK -> false;
    };
  }

  /** The place, or 0 if none is found. */
  static int last(Piece file, byte[] bytes, int length) {
    return switch (file.format()) {
      case MARC -> Iso2709Reader.lastFreshStart(file, bytes, length);
      case CSV, QUOTED_CSV, TSV -> lastRow(bytes, length);
      default -> lastLine(bytes, length);
    };
  }

  private static int lastLine(byte[] bytes, int length) {
    int cut = length;
    while (cut > 0 && bytes[cut - 1] != '\n') {
      cut--;
    }
    return cut;
  }

  /** Counts quotes from one that evidently closes a value, or else from some way back. */
  private static int lastRow(byte[] bytes, int length) {
    for (int end = lastLine(bytes, length); end > 0; ) {
      int start = end - 1;
      while (start > 0 && end - start < LOOK_BACK && !closesValue(bytes, start - 1)) {
        start--;
      }
      int cut = 0;
      boolean quoted = false;
      for (int at = start; at < end; at++) {
        quoted ^= bytes[at] == '"';
        cut = bytes[at] == '\n' && !quoted ? at + 1 : cut;
      }
      if (cut > 0) {
        return cut;
      }
      end = start;
    }
    return 0;
  }

  private static boolean closesValue(byte[] bytes, int at) {
    return bytes[at] == '"'
        && at > 0
        && bytes[at + 1] != '"'
        && ",;\t|\r\n\"".indexOf(bytes[at - 1]) < 0;
  }
}
