package org.evenmatch.format.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.Loaded;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesReaderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1999.0 | [1999]",
        "1.999e3 | [1999]",
        "-0.0 | [0]",
        "-0 | [0]",
        "1e-7 | [0.0000001]",
        "12345678901234567890123 | [12345678901234567890123]",
        "\"007\" | [007]",
        "true | [true]",
        "[1, 1.0, \"1\", null, \" \", [2], 1] | [1, 2]"
      })
  void valuesAreText(String json, String values) throws IOException {
    assertThat(records("a.jsonl", "{\"v\":" + json + ",\"id\":1.0}"))
        .containsExactly("1 v=" + values);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "\"\"", "\"\\u2003\\u0085\"", "[]", "[null,\"\"]", "NaN"})
  void blankValuesAreMissingButTheirFieldExists(String json) throws IOException {
    Loaded loaded =
        Loaded.withRejects("a.jsonl", ("{\"id\":1,\"v\":" + json + "}").getBytes(UTF_8));
    assertThat(loaded.rows()).containsExactly("1");
    assertThat(loaded.chunks.getFirst().fields()).containsOnlyKeys("v");
  }

  /** A leading tab is white space to JSON, but sends a line to the full parser. */
  @Test
  void plainLinesReadAsTheFullParserReadsThem() throws IOException {
    Random random = new Random(1);
    String[] keys = {"\"a\"", "\"b\"", "\"A\"", "\"a.b\"", "\"é\"", "\"\"", "\"ab\"", "\"id\""};
    String[] values =
        "0|10|100.0|0.50|0.0|1.|01|-1|1e2|1.10E1|null|true|\"x\"|\" \"|\"\"|\"ü\"|\"\\n\"|[]|[1, \"1\" ,2]|[1,]|[[1]]|{\"b\":1}"
            .split("\\|", -1);
    String jumble = "{}[]\",: .0\\n\u0001";
    StringBuilder plain = new StringBuilder();
    StringBuilder tabbed = new StringBuilder();
    for (int id = 0; id < 20_000; id++) {
      StringBuilder line = new StringBuilder("{\"id\":" + id);
      for (int left = random.nextInt(4); left > 0; left--) {
        line.append(random.nextBoolean() ? "," : " , ").append(keys[random.nextInt(keys.length)]);
        line.append(random.nextBoolean() ? ":" : ": ")
            .append(values[random.nextInt(values.length)]);
      }
      line.append('}');
      int at = random.nextInt(3 * line.length());
      if (at <= line.length()) {
        int pick = random.nextInt(jumble.length() + 1);
        line.replace(
            at,
            at + random.nextInt(2),
            jumble.substring(pick, Math.min(pick + 1, jumble.length())));
      }
      plain.append(line).append('\n');
      tabbed.append('\t').append(line).append('\n');
    }
    Loaded fast = Loaded.withRejects("a.jsonl", plain.toString().getBytes(UTF_8));
    Loaded full = Loaded.withRejects("a.jsonl", tabbed.toString().getBytes(UTF_8));
    assertThat(fast.rows()).hasSizeGreaterThan(8000).isEqualTo(full.rows());
    assertThat(fast.rejects).hasSizeGreaterThan(4000).isEqualTo(full.rejects);
  }

  @Test
  void longListsLoseOnlyTheirRepeats() throws IOException {
    List<Integer> values = new Random(1).ints(3000, 0, 500).boxed().toList();
    String line = "{\"id\":1,\"a\":" + values + ",\"b\":" + values + "}\n";
    List<Integer> distinct = values.stream().distinct().toList();
    assertThat(records("a.jsonl", line.repeat(2)))
        .hasSize(2)
        .containsOnly("1 a=" + distinct + " b=" + distinct);
  }

  @Test
  void objectsAreFlattened() throws IOException {
    assertThat(records("a.jsonl", "{\"id\":1,\"by\":[{\"name\":\"a\"},{\"name\":\"b\"}]}"))
        .containsExactly("1 by.name=[a, b]");
  }

  @Test
  void aBadLineLeavesNothingAndSpoilsNoOther() throws IOException {
    List<String> bad =
        List.of(
            "{\"id\":9,\"v\":\"left over\"",
            "{\"v\":1}",
            "{\"id\":[8,9]}",
            "[1]",
            "{\"id\":9} {\"id\":8}",
            "{\"id\":9,\"id\":8}",
            "{\"id\":9,\"v\":\"\\ud800\"}",
            "{\"id\":9,\"v\":1e999999999}",
            "{\"id\":9,\"v\":1e99999999999}",
            "{\"id\":9,\"v\":" + "[".repeat(5000),
            "{\"id\":9,\"v\":\"" + "x".repeat(2 * InputLimits.RECORD_BYTES) + "\"}");
    String text = "{\"id\":1}\r\n\r\n" + String.join("\r\n", bad) + "\r\n{\"id\":2,\"w\":3}";
    Loaded loaded = Loaded.withRejects("a.jsonl", text.getBytes(UTF_8));
    assertThat(loaded.rows()).containsExactly("1", "2 w=[3]");
    assertThat(loaded.rejects).hasSameSizeAs(bad);
    for (int i = 0; i < bad.size(); i++) {
      assertThat(loaded.rejects.get(i)).startsWith("a.jsonl, line " + (i + 3) + ": ");
    }
  }

  @Test
  void sparseFieldsStayWithTheirRowsAcrossChunks() throws IOException {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < 70_000; id++) {
      String field = "f" + random.nextInt(1 + id / 500);
      text.append("{\"id\":" + id + ",\"" + field + "\":[" + id + ",\"é\"]}")
          .append(random.nextBoolean() ? "\n" : "\r\n");
      expected.add(id + " " + field + "=[" + id + ", é]");
    }
    Loaded loaded = Loaded.withRejects("a.jsonl", text.toString().getBytes(UTF_8));
    assertThat(loaded.rows()).isEqualTo(expected);
    assertThat(loaded.chunks)
        .hasSizeGreaterThan(2)
        .allMatch(chunk -> chunk.rows() <= RecordChunk.MAX_ROWS);
  }

  @Test
  void aKeyWithADotIsNotMergedWithANestedOne() throws IOException {
    assertThatThrownBy(() -> Loaded.records("a.jsonl", "{\"id\":1,\"a.b\":1,\"a\":{\"b\":2}}"))
        .hasMessageContaining("would both be the field 'a.b'");
    assertThat(
            Loaded.records(
                "a.jsonl", "{\"id\":1,\"a.b\":1}\n{\"id\":2,\"a\":[{\"b\":2},{\"b\":3}]}"))
        .containsExactly("1 a.b=[1]", "2 a.b=[2, 3]");
  }

  @Test
  void theLargestExponentIsOnlyOverTheLimit() {
    assertThatThrownBy(() -> Loaded.records("a.jsonl", "{\"id\":1,\"a\":100e2147483647}"))
        .hasMessageContaining("limit of 400 digits");
  }
}
