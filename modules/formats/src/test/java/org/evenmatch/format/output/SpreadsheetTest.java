package org.evenmatch.format.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadsheetTest {
  /** Spreadsheets drop some characters before they look at a cell's first. */
  @ParameterizedTest
  @ValueSource(strings = {"\0=1+1", "x;\0=1+1", "\1 \0@a", "\uFEFF=1", "\u200B-1", "\u2003+1"})
  void whatCannotBeSeenHidesNoFormula(String value) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    RowWriter rows = new CsvRowWriter(List.of("id"), TableFormat.SPREADSHEET, out);
    rows.text(value);
    rows.endRow();
    rows.finish();
    assertThat(out.toString(UTF_8)).contains(value.replaceFirst("^(x;)?", "$1'"));
  }
}
