package org.evenmatch.format.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Text;

/** Reads tables whose rows are not records, such as labelled pairs. */
public final class SmallTables {
  private static final int PEEK_CHARS = 4096;

  private SmallTables() {}

  /**
   * Passes each row that is not empty, the header too, with its line number. Rows may differ in
   * length. The first comma, semicolon or tab in the file is the delimiter.
   */
  public static void read(Path file, ObjLongConsumer<List<String>> rows) throws IOException {
    try (InputStream in = Files.newInputStream(file);
        UnpackedInput upload = new UnpackedInput(file.toString(), in)) {
      BufferedReader text = upload.text(StandardCharsets.UTF_8);
      text.mark(PEEK_CHARS);
      char[] head = new char[PEEK_CHARS];
      int delimiter =
          new String(head, 0, IOUtils.read(text, head))
              .chars()
              .filter(c -> ",;\t".indexOf(c) >= 0)
              .findFirst()
              .orElse(',');
      text.reset();
      try {
        for (CsvRecord row :
            CsvReader.builder()
                .fieldSeparator((char) delimiter)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(text)) {
          if (!row.getFields().stream().allMatch(Text::isBlank)) {
            rows.accept(row.getFields(), row.getStartingLineNumber());
          }
        }
      } catch (CsvParseException e) {
        upload.check();
        throw Failure.badInput(file + ": " + e.getMessage());
      }
    }
  }
}
