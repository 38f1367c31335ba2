package org.evenmatch.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HexFormat;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in one place does not spread to sound records. */
class DamageTest {
  @Test
  void aParquetPageOfAWrongTypeNeverTakesAnotherColumnsValues() throws IOException {
    byte[] sound;
    try (InputStream in = DamageTest.class.getResourceAsStream("two-groups.parquet")) {
      sound = in.readAllBytes();
    }
    // The first data page's type, which becomes that of an index page.
    sound[54] ^= 2;
    assertThatThrownBy(() -> Loaded.records("a.parquet", sound))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("Parquet");
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, -1})
  void aHoleInParquetsIdsShowsWithoutAChecksum(byte filling) throws IOException {
    for (int length = 3 * Long.BYTES; length <= 512; length += 7) {
      assertThat(holedParquet(length, filling).flaws).as("%d bytes", length).isNotEmpty();
    }
    assertThat(holedParquet(0, filling).flaws).isEmpty();
  }

  /** The file is valid, and its writer has given no checksum that could tell. */
  @Test
  void aShortOneReadsAsTheValuesThatItSpells() throws IOException {
    Loaded holed = holedParquet(Long.BYTES, (byte) 0);
    assertThat(holed.flaws).isEmpty();
    assertThat(holed.ids()).hasSize(100).isNotEqualTo(holedParquet(0, (byte) 0).ids());
  }

  /** The file has 100 plain integers from before its 100th byte on. */
  private static Loaded holedParquet(int length, byte filling) throws IOException {
    try (InputStream in = DamageTest.class.getResourceAsStream("plain-ids.parquet")) {
      byte[] bytes = in.readAllBytes();
      Arrays.fill(bytes, 100, 100 + length, filling);
      return Loaded.withRejects("a.parquet", bytes, "source", "s");
    }
  }

  @ParameterizedTest
  @CsvSource({"UTF-16LE, 3DD8", "UTF-16BE, D83D", "EUC-JP, A4", "UTF-8, E2", "Shift_JIS, 82"})
  void halfACharacterBeforeALineEndHarmsNoOtherRow(String encoding, String half)
      throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.write("id,title\n1,Cut ".getBytes(Charset.forName(encoding)));
    file.write(HexFormat.of().parseHex(half));
    file.write("\n2,Emma\n3,Persuasion\n".getBytes(Charset.forName(encoding)));
    Loaded loaded = Loaded.withRejects("a.csv", file.toByteArray(), "encoding", encoding);
    assertThat(loaded.ids()).containsExactly("2", "3");
    assertThat(loaded.rejects).hasSize(1);
  }
}
