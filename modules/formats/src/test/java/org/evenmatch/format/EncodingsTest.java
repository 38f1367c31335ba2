package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An encoding's name means what it means to iconv, and bytes that it lacks are unreadable. */
class EncodingsTest {
  @ParameterizedTest
  @CsvSource({
    "cp932, 954f8740, 桧①",
    "CP949, 94ee, 뷁",
    "cp950, a3e1, €",
    "cp874, 80a1, €ก",
    "cp936, a892, ⊕"
  })
  void aCodePageIsThatOfWindows(String name, String hex, String text) throws IOException {
    String raw = new String(HexFormat.of().parseHex(hex), ISO_8859_1);
    assertThat(records("a.csv", ("id,t\n1," + raw + "\n").getBytes(ISO_8859_1), "encoding", name))
        .containsExactly("1 t=[" + text + "]");
    assertThat(records("a.xml", xml(name, raw), "source", "s").getFirst())
        .contains(" title=[" + text + "]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Œuvres", "cœur", "l’eau", "5 ‰", "a ˜ b", "aˆ"})
  void lettersOfWindowsAreNoLatin1(String title) {
    String raw = new String(title.getBytes(Charset.forName("windows-1252")), ISO_8859_1);
    byte[] binary =
        new String(
                MarcSamples.utf8(MarcSamples.book("1", "245 10$a" + "#".repeat(raw.length()))),
                ISO_8859_1)
            .replaceFirst("#+", raw)
            .getBytes(ISO_8859_1);
    for (String name : List.of("latin1", "latin-2", "ISO-8859-15")) {
      assertThatThrownBy(
              () -> records("a.csv", ("id,t\n1," + raw).getBytes(ISO_8859_1), "encoding", name))
          .hasMessageContaining("windows-1252");
      assertThatThrownBy(() -> records("a.mrc", binary, "source", "s", "encoding", name))
          .hasMessageContaining("windows-1252");
    }
    assertThatThrownBy(() -> records("a.xml", xml("ISO-8859-1", raw), "source", "s"))
        .hasMessageContaining("windows-1252");
  }

  /** The rows are many, so that pairs straddle the buffers. */
  @Test
  void theMarksForSortingPassInPairs() throws IOException {
    String title = "\u0088Les \u0089misérables \u0098La \u009Cfin";
    StringBuilder table = new StringBuilder("id,t\n");
    for (int id = 0; id < 5000; id++) {
      table.append(id).append(',').append(title).append('\n');
    }
    assertThat(records("a.csv", table.toString().getBytes(ISO_8859_1), "encoding", "latin1"))
        .hasSize(5000)
        .allMatch(row -> row.endsWith("t=[" + title + "]"));
  }

  private static byte[] xml(String encoding, String title) {
    return """
        <?xml version="1.0" encoding="%s"?><record><leader>00000nam a2200000 a 4500</leader>
        <controlfield tag="001">1</controlfield>
        <datafield tag="245" ind1="0" ind2="0"><subfield code="a">%s</subfield></datafield></record>"""
        .formatted(encoding, title)
        .getBytes(ISO_8859_1);
  }
}
