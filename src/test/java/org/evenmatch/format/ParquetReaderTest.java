package org.evenmatch.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files are from pyarrow: seven row groups of small, checksummed pages, in both versions. */
class ParquetReaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"pages-v1.parquet", "pages-v2.parquet"})
  void rowsKeepTheirOrderAndValuesAroundAReject(String name) throws IOException {
    Loaded loaded = Loaded.withRejects(name, resource(name));
    assertThat(loaded.rows()).isEqualTo(expected());
    assertThat(loaded.rejects).singleElement().asString().contains("row 1235", "not UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pages-v1.parquet", "pages-v2.parquet"})
  void damageIsRefusedOrLosesNoRow(String name) throws IOException {
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 100; round++) {
      byte[] file = resource(name);
      file[random.nextInt(file.length)] ^= (byte) (1 << random.nextInt(8));
      try {
        Loaded loaded = Loaded.withRejects(name, file);
        assertThat(loaded.rows().size() + loaded.rejects.size()).isEqualTo(3000);
      } catch (Failure failure) {
        assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT);
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(50);
  }

  @Test
  void valuesSurviveTheEdgesOfTheSpoolsBlocks() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    RowWriter out = TableFormat.named("parquet").open(List.of("id", "text"), null, file);
    List<String> texts = IntStream.range(0, 40).mapToObj(i -> "x".repeat(1 + i * 4001)).toList();
    for (int i = 0; i < texts.size(); i++) {
      for (String value : List.of(Integer.toString(i), texts.get(i))) {
        out.text(value.getBytes(StandardCharsets.UTF_8), 0, value.length());
      }
      out.endRow();
    }
    out.finish();
    assertThat(Loaded.records("a.parquet", file.toByteArray()))
        .isEqualTo(
            IntStream.range(0, 40).mapToObj(i -> i + " text=[" + texts.get(i) + "]").toList());
  }

  private static List<String> expected() {
    return IntStream.range(0, 3000).filter(i -> i != 1234).mapToObj(i -> row(i)).toList();
  }

  private static String row(int i) {
    List<String> words =
        Stream.concat(IntStream.range(0, i % 4).mapToObj(j -> "w" + j), Stream.of("last")).toList();
    return "%d tags.key=[k] tags.value=[%d]".formatted(i, i % 3)
        + (i % 7 == 0 ? "" : " title=[t" + i % 50 + "]")
        + (i % 5 == 0 ? "" : " words=" + words);
  }

  private byte[] resource(String name) throws IOException {
    try (InputStream in = getClass().getResourceAsStream(name)) {
      return in.readAllBytes();
    }
  }
}
