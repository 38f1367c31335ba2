package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.format.Loaded.records;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder such as v=2.0 gives one value, or none until the caller says which. */
class PartitionsTest {
  private static final String RECORD = "{\"id\":1}\n";

  @ParameterizedTest
  @CsvSource({
    "2004.0, 2004",
    "1.10, 1.1",
    "-0.0, 0",
    "1.0E10, 10000000000",
    "1e-05, 0.00001",
    "2004-05-06 00:00:00, 2004-05-06",
    "2004-05-06 00:00:00.000+00, 2004-05-06",
    "2004-05-06 09:30:00, 2004-05-06T09:30:00"
  })
  void twoReadingsNeedTheOption(String text, String typed) throws IOException {
    String path = "t/v=" + text.replace(":", "%3A") + "/a.jsonl";
    assertThatThrownBy(() -> Loaded.withRejects(path, RECORD.getBytes(UTF_8)))
        .hasMessageContainingAll(text, "--partitions text", "--partitions typed");
    assertThat(records(path, RECORD, "partitions", "text")).containsExactly("1 v=[" + text + "]");
    assertThat(records(path, RECORD, "partitions", "typed")).containsExactly("1 v=[" + typed + "]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2004", "007", "2.5", "12E45", "2004-05-06T09:30:00Z", "2004-13-06 00:00:00"})
  void oneReadingNeedsNone(String text) throws IOException {
    assertThat(records("v=" + text + "/a.jsonl", RECORD)).containsExactly("1 v=[" + text + "]");
  }

  @Test
  void norDoesAFolderThatGivesNoField() throws IOException {
    assertThat(records("v=2.0/a.jsonl", "{\"id\":1,\"v\":3}\n")).containsExactly("1 v=[3]");
    assertThat(records("id=2.0/a.jsonl", "{\"v\":3}\n")).containsExactly("2.0 v=[3]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.0", "2004-05-06 00:00:00"})
  void aboveATableItIsTextLikeACell(String text) throws IOException {
    for (String name : List.of("a.csv", "a.tsv")) {
      assertThat(records("v=" + text + "/" + name, "id\n1\n"))
          .isEqualTo(records("a.csv", "id,v\n1," + text + "\n"));
    }
  }

  @Test
  void anotherKindIsRefused() {
    assertThatThrownBy(() -> Loaded.options("partitions", "double"))
        .hasMessageContaining("text or typed");
  }
}
