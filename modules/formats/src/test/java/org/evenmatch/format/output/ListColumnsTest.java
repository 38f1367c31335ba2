package org.evenmatch.format.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

class ListColumnsTest {
  @Test
  void parquetTakesEveryNameThatALoadCanStore() {
    List<FieldColumn> columns =
        Stream.of("", "_", "tags", "tags.list", "_tags.list", "tags.list.element", "x.list")
            .map(name -> new FieldColumn(name, true))
            .toList();
    ByteArrayOutputStream file = new ByteArrayOutputStream();

    RowWriter rows = TableFormat.PARQUET.openWithFields(List.of("id"), columns, file);
    rows.text("a");
    columns.forEach(_ -> rows.list(Column.of(List.of(List.of("x", "y"))), 0));
    rows.endRow();
    rows.finish();

    assertThat(file.toString(StandardCharsets.ISO_8859_1))
        .contains("__tags.list", "x.list")
        .doesNotContain("_x.list")
        .endsWith("PAR1");
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "TSV", "SPREADSHEET"})
  void aLongListIsSentInPiecesAndSpeltAsOneText(TableFormat format) {
    List<String> values = Collections.nCopies(30_000, "é\"; =1\t;");
    ByteArrayOutputStream list = new ByteArrayOutputStream();
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    List<FieldColumn> column = List.of(new FieldColumn("members", true));
    RowWriter asList = format.openWithFields(List.of(), column, list);
    RowWriter asText = format.openWithFields(List.of(), column, text);

    asList.list(Column.of(List.of(values)), 0);
    int early = list.size();
    asText.text(JsonMapper.shared().writeValueAsString(values));
    for (RowWriter rows : List.of(asList, asText)) {
      rows.endRow();
      rows.finish();
    }

    assertThat(list.toByteArray()).isEqualTo(text.toByteArray());
    assertThat(early).isGreaterThan(list.size() / 2);
  }
}
