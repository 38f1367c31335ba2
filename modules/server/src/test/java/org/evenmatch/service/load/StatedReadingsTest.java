package org.evenmatch.service.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.marc.MarcOriginal;
import org.junit.jupiter.api.Test;

/** Bytes that could be meant in two ways get the reading that the manual states, or are refused. */
class StatedReadingsTest extends DatasetsFixture {
  @Test
  void strayQuotesJoinNoNewRows() {
    assertThatThrownBy(() -> loadAll(file("a.csv", "id,v,y\n1,\"Ahoy,said,1990\n3,On 7\",1980\n")))
        .hasMessageContaining("lines that could be rows");
  }

  @Test
  void binaryIdsOfTwoFilesNeverBecomeOne() throws IOException {
    try (InputStream raw = Loaded.class.getResourceAsStream("binary-id-raw.parquet");
        InputStream text = Loaded.class.getResourceAsStream("binary-id-text.parquet")) {
      assertThatThrownBy(
              () ->
                  loadAll(
                      new Datasets.File("a.parquet", raw), new Datasets.File("b.parquet", text)))
          .hasMessageContainingAll("b.parquet", "two ids could become one");
    }
  }

  @Test
  @KnownIssue(value = "a text replaces the binary id that it spells", failsAt = "refusal")
  void aTextIsNotTheBinaryIdThatItSpells() throws IOException {
    try (InputStream raw = Loaded.class.getResourceAsStream("binary-id-raw.parquet")) {
      loadAll(new Datasets.File("a.parquet", raw));
    }
    Throwable refusal = catchThrowable(() -> load(null, false, "0041,other\n"));
    assertThat(refusal).as("refusal").isNotNull();
  }

  @Test
  void aNamedEncodingGoesBeforeSignsOfMarc8() throws IOException {
    byte[] record = latin1("245 10$aT~oism");
    assertThat(Loaded.records("a.mrc", record, "source", "s", "encoding", "latin1").getFirst())
        .contains("Tâoism");
  }

  @Test
  void anOriginalKeepsEveryByte() throws IOException {
    Loaded loaded =
        Loaded.withRejects("a.mrc", latin1("245 10$aŁódź", "590   $aCh~teau"), "source", "s");
    byte[] stored = loaded.chunks.getFirst().originals().get(0);
    assertThat(MarcOriginal.read(Objects.requireNonNull(stored)).control("590"))
        .endsWith("Ch\uEFE2teau");
  }

  /** A tilde stands for the byte of â. */
  private static byte[] latin1(String... fields) throws IOException {
    String text = new String(MarcSamples.utf8(MarcSamples.book("1", fields)), ISO_8859_1);
    return text.replace('~', 'â').getBytes(ISO_8859_1);
  }

  private void loadAll(Datasets.File... input) throws IOException {
    datasets.load(
        "d", caller("k" + keys++), ReadOptions.DEFAULT, null, List.of(input).iterator(), null);
  }
}
