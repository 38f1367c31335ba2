package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.format.MarcSamples.book;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Binary MARC as its writers really leave it. Texts here have a character for each byte. */
class Iso2709Test {
  /** Writes fields such as "245 10$aTitle". A number that needs more digits gets them. */
  private static String record(String id, List<String> fields) {
    StringBuilder directory = new StringBuilder("001%04d00000".formatted(id.length() + 1));
    StringBuilder data = new StringBuilder(id + "\u001E");
    for (String field : fields) {
      String bytes = field.substring(4).replaceAll("(?<!\u001B)\\$", "\u001F") + "\u001E";
      directory.append(
          "%s%04d%05d".formatted(field.substring(0, 3), bytes.length(), data.length()));
      data.append(bytes);
    }
    int base = 25 + directory.length();
    return "%05dnam  22%05d a 4500%s\u001E%s\u001D"
        .formatted(Math.min(99_999, base + data.length() + 1), base, directory, data);
  }

  private static String record(String id, String... fields) {
    return record(id, List.of(fields));
  }

  private static Loaded load(String file) throws IOException {
    return Loaded.withRejects("a.mrc", file.getBytes(ISO_8859_1), "source", "s");
  }

  private static List<String> clean(String... fields) throws IOException {
    return Loaded.records("a.mrc", MarcSamples.utf8(book("1", fields)), "source", "s");
  }

  @ParameterizedTest
  @CsvSource({"0, 12000", "1700, 10", "1790, 10", "1800, 10", "3000, 12000", "9000, 10"})
  void entriesMayHaveMoreDigits(int items, int note) throws IOException {
    List<String> fields =
        new ArrayList<>(List.of("245 10$aHarbour", "505 0 $a" + "x".repeat(note)));
    IntStream.range(0, items).forEach(_ -> fields.add("952   $a" + "item ".repeat(10) + "1"));
    fields.add("700 1 $aLast");
    assertThat(load(record("1", fields)).rows())
        .isEqualTo(clean("245 10$aHarbour", "700 1 $aLast"));
  }

  @Test
  void aDirectoryThatLostBytesGivesNoWrongFields() throws IOException {
    String[] fields = {"100 1 $aQuorn", "245 10$aHarbour lanterns", "250   $a2nd", "260   $aOslo"};
    String whole = record("1", fields);
    for (int at = 24; at < 24 + 5 * 12; at++) {
      for (int lost = 1; lost <= 24 && at + lost <= 24 + 5 * 12; lost++) {
        Loaded loaded = load(whole.substring(0, at) + whole.substring(at + lost));
        assertThat(loaded.rows()).as("%d at %d", lost, at).isSubsetOf(clean(fields));
        assertThat(loaded.rows().size() + loaded.rejects.size()).isOne();
      }
    }
  }

  @Test
  void aRecordWithWrongLengthsAndNoTerminatorIsRepaired() throws IOException {
    String first = record("1", "245 10$aT").replace("aT", "aTitle").replace("\u001D", "");
    assertThat(load(first + record("2", "245 10$aT")).ids()).containsExactly("s:1", "s:2");
  }

  @Test
  void aRecordCutAsLongAsTheNextIsNotTakenForWhole() throws IOException {
    String next = record("2", "245 10$aT");
    String first = record("1", "245 10$a" + "T".repeat(200));
    Loaded loaded = load(first.substring(0, first.length() - next.length()) + next);
    assertThat(loaded.ids()).containsExactly("s:2");
    assertThat(loaded.rejects).hasSize(1);
  }

  @Test
  void recordsAfterALongStretchWithoutTerminatorsAreFound() throws IOException {
    String one = record("1", "245 10$a" + "T".repeat(5000));
    Loaded loaded = load(one + "x".repeat(9 << 20) + one.replace("\u001D", "").repeat(1000) + one);
    assertThat(loaded.rows()).hasSize(1002);
    assertThat(loaded.rejects).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "'CO\u001Bb2\u001Bs Group', CO₂ Group",
    "'\u001B(NmIR\u001B(B', Мир",
    "'\u001B(NmIR\u001Bs', Мир",
    "'\u001B(NmIR', Мир",
    "'\u001B$1!0!\u001B(B', 一",
    "'\u001B$1!0!\u001B(B&#x20B9F;', 一𠮟",
    "'\u001B$1!0!\u001B(B&#x20b9f', 一𠮟",
    "'&#x20b9f x', 𠮟 x"
  })
  void marc8GivesTheSameNameAsUtf8(String marc8, String name) throws IOException {
    assertThat(load(record("1", "245 10$aT", "710 2 $a" + marc8 + "$0http://a.org/1$bNATO")).rows())
        .isEqualTo(clean("245 10$aT", "710 2 $a" + name + "$bNATO"));
  }
}
