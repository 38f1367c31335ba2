package org.evenmatch.format.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.evenmatch.format.Loaded;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinMarksTest {
  @Test
  void aByteOrderMarkBeforeALaterRowIsNoPartOfItsId() throws IOException {
    assertThat(records("a.csv", "id,t\n1,a\n\uFEFF2,b\n\uFEFF\"3\",c\n"))
        .containsExactly("1 t=[a]", "2 t=[b]", "3 t=[c]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFF", "\uFEFF\uFEFF", "\u001A", "\u001A\u001A\uFEFF"})
  void quotesAfterTheMarksOfAJoinAreQuotes(String marks) throws IOException {
    String text = "t,id\na,1\n~\"b, c\",2\n~\"d\n~\",3\n~\"\",4\n5\",5\n~\"e,\"\"\",6\n";
    for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16)) {
      assertThat(
              records("a.csv", text.replace("~", marks).getBytes(charset), "format", "quoted-csv"))
          .containsExactly(
              "1 t=[a]", "2 t=[b, c]", "3 t=[d\n" + marks + "]", "4", "5 t=[5\"]", "6 t=[e,\"]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE"})
  void appendedRowsOfUtf16AreNoIds(String encoding) {
    String text = "id\r\n1\r\n" + new String("2\r\n".getBytes(Charset.forName(encoding)), UTF_8);
    assertThatThrownBy(() -> records("a.csv", text)).hasMessageContaining("UTF-16");
  }

  @Test
  void soAreThoseOfAJoinedHeader() throws IOException {
    String header = "\uFEFF\"a,b\",id\n";
    assertThat(records("a.csv", "\uFEFF" + header + "x,1\n" + header + "y,2\n"))
        .containsExactly("1 a,b=[x]", "2 a,b=[y]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2\r\n3\r\n", "23\n", "2,b\r\n", "234,b\n5,c\n"})
  void norDoesTheFirstAppendedRowLoadBesideTheRejects(String rows) throws IOException {
    String start = rows.contains(",") ? "id,t\n1,a\n" : "id\n1\n";
    String wide = new String(rows.getBytes(Charset.forName("UTF-16LE")), UTF_8);
    assertThat(Loaded.withRejects("a.csv", (start + wide).getBytes(UTF_8)).ids())
        .containsExactly("1");
  }
}
