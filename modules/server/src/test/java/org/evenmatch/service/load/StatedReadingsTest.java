package org.evenmatch.service.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.marc.MarcOriginal;
import org.junit.jupiter.api.Test;

/** Bytes that could be meant in two ways get the reading that the manual states, or are refused. */
class StatedReadingsTest extends NightsFixture {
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
  void aTextIsNotTheBinaryIdThatItSpells() throws IOException {
    loadAll(binary());
    for (int i = 0; i < 30; i++) {
      assertThatThrownBy(() -> loadAll(csv("id,v\n0041,other\n").next()))
          .hasMessageContainingAll("0041", "two ids could become one");
      loadAll(csv("id,v\nx" + i + ",other\n").next());
      compact();
    }
    loadAll(binary());
    ReadOptions stated = ReadOptions.DEFAULT.withPrefixedIds(true);
    assertThat(
            datasets.load("d", caller("e"), stated, null, csv("id,v\n0041,w\n"), null).replaced())
        .isOne();
  }

  @Test
  void norIsABinaryIdTheTextThatSpellsIt() throws IOException {
    load(null, false, "0041,other\n");
    assertThatThrownBy(() -> loadAll(binary())).hasMessageContaining("two ids could become one");
  }

  @Test
  void norAreTheyOneWithinABatch() throws IOException {
    String others = "id,v\na,v\nb,v\nc,v\n0041,v\n";
    assertThatThrownBy(() -> loadAll(csv(others).next(), binary()))
        .hasMessageContaining("two ids could become one");
  }

  private static Datasets.File binary() {
    return new Datasets.File(
        "a.parquet", Loaded.class.getResourceAsStream("binary-id-raw.parquet"));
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
