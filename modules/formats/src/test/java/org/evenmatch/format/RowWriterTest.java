package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RowWriterTest {
  private static final List<String> TEXTS =
      List.of("a", "=1+1", "#x", "q\"uo,te", "two\nlines", " é𝄞\\ ", "\u0001");

  @Test
  void anIdThatStartsWithTheMarkOfAJoinReadsBack() throws IOException {
    List<String> ids = List.of("1", "\uFEFF1", "\u001A1", "\uFEFF2");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    RowWriter writer = TableFormat.CSV.open(List.of("id"), "score", false, out);
    for (String id : ids) {
      writer.text(id);
      writer.number(1);
      writer.endRow();
    }
    writer.finish();

    assertThat(Loaded.withRejects("a.csv", out.toByteArray()).ids()).isEqualTo(ids);
  }

  @ParameterizedTest
  @CsvSource({
    "CSV, false",
    "TSV, false",
    "JSONL, false",
    "JSON, false",
    "PARQUET, false",
    "PARQUET, true"
  })
  void valuesReadBackUnchanged(TableFormat format, boolean recurring) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    RowWriter writer = format.open(List.of("id", "text"), "score", recurring, out);
    double[] scores =
        new Random(1).doubles(10_000).map(x -> (x - 0.5) * Math.pow(10, x * 30 - 15)).toArray();
    for (int row = 0; row < scores.length; row++) {
      writer.text(Integer.toString(row));
      writer.text(TEXTS.get(row % TEXTS.size()));
      writer.number(scores[row]);
      writer.endRow();
    }
    writer.finish();

    RecordChunk chunk =
        Loaded.withRejects("a" + format.extension(), out.toByteArray()).chunks.getFirst();
    assertThat(chunk.rows()).isEqualTo(scores.length);
    for (int row = 0; row < scores.length; row++) {
      assertThat(chunk.field("text").text(row)).isEqualTo(TEXTS.get(row % TEXTS.size()));
      assertThat(Double.parseDouble(chunk.field("score").text(row))).isEqualTo(scores[row]);
    }
  }

  @ParameterizedTest
  @EnumSource(TableFormat.class)
  void anEmptyTableIsWellFormed(TableFormat format) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    format.open(List.of("id", "entity_id"), null, out).finish();
    assertThat(Loaded.records("a" + format.extension(), out.toByteArray())).isEmpty();
  }

  @Test
  void noValueIsAFormulaInASpreadsheet() {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    RowWriter writer = TableFormat.SPREADSHEET.open(List.of("id"), "score", out);
    for (String id : List.of("=1+1", "+1", "-1", "@a", " =1", "\t1", "a;=1", "a-b")) {
      writer.text(id);
      writer.number(-1.5);
      writer.endRow();
    }
    writer.finish();
    assertThat(out.toString(UTF_8).split(",-1.5\r\n"))
        .containsExactly(
            "\uFEFFid,score\r\n'=1+1", "'+1", "'-1", "'@a", "' =1", "'\t1", "a;'=1", "a-b");
  }
}
