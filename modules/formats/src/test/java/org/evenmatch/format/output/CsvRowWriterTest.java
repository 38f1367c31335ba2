package org.evenmatch.format.output;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CsvRowWriterTest {
  private static final List<String> PIECES =
      List.of("lib:42", "a", " ", ",", "\t", "\"", "\r", "\n", "#", ";", "\\", "\0", "é", "📚");

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"CSV, 1", "CSV, 3", "TSV, 2"})
  void writesWhatTheLibraryWrites(TableFormat format, int columns) throws IOException {
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    StringWriter expected = new StringWriter();
    List<String> header = Collections.nCopies(columns, "a \"name\"");
    RowWriter rows = format.open(header, null, written);
    try (CsvWriter library =
        CsvWriter.builder()
            .fieldSeparator(format == TableFormat.TSV ? '\t' : ',')
            .lineDelimiter(LineDelimiter.LF)
            .build(expected)) {
      library.writeRecord(header);
      for (int row = 0; row < 20_000; row++) {
        List<String> cells = Stream.generate(this::cell).limit(columns).toList();
        cells.forEach(rows::text);
        rows.endRow();
        library.writeRecord(cells);
      }
    }
    rows.finish();

    assertThat(written.toString(StandardCharsets.UTF_8).contentEquals(expected.getBuffer()))
        .isTrue();
  }

  private String cell() {
    return random
        .ints(random.nextInt(4), 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }
}
