package org.evenmatch.format.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Loaded;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonDocumentTest {
  private static Loaded read(String name, String json) throws IOException {
    return Loaded.withRejects(name, json.replace('\'', '"').getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[{'id':1,'t':['a']},{'id':2}]",
        "\uFEFF\r\n[\r\n {'id':1,'t':'a'},\r\n {'id':2}\r\n]\r\n",
        "[{'id':1,'t':'a'}]\n[]\n[{'id':2}]",
        "{\n 'id':1,\n 't':'a'\n}\n{\n 'id':2\n}",
        "{'id':1,'t':'a'}\n{'id':2}"
      })
  void everyLayoutGivesTheSameRecords(String json) throws IOException {
    assertThat(read("a.json", json).rows()).containsExactly("1 t=[a]", "2");
    assertThat(read("a.jsonl", json).rows()).containsExactly("1 t=[a]", "2");
  }

  @Test
  void aBadRecordSpoilsNoOther() throws IOException {
    Loaded loaded =
        read("a.json", "[{'id':1},{'t':{'a':1,'A':[{}]},'id':2},7,[{'id':3}],{'t':1},{'id':4}]");
    assertThat(loaded.rows()).containsExactly("1", "4");
    assertThat(loaded.rejects).hasSize(4);
  }

  @Test
  void anArrayCutAnywhereIsRefused() {
    String json = "[{'id':1,'t':[2]}, {'id':2}]";
    for (int length = 0; length < json.length(); length++) {
      String cut = json.substring(0, length);
      assertThatThrownBy(() -> Loaded.records("a.json", cut.replace('\'', '"')))
          .as(cut)
          .isInstanceOf(Failure.class);
    }
  }

  @Test
  void twoSpellingsInOneRecordDoNotMerge() throws IOException {
    Loaded loaded =
        read("a.jsonl", "{'id':1,'Name':'a'}\n{'id':2,'name':'b'}\n{'id':3,'Name':'a','name':'b'}");
    assertThat(loaded.rows()).containsExactly("1 name=[a]", "2 name=[b]");
    assertThat(loaded.rejects).singleElement().asString().contains("'Name' and 'name'");
  }

  @Test
  void anIdThatADoubleHasRoundedIsRejected() throws IOException {
    Loaded loaded =
        read(
            "a.jsonl",
            "{'id':7.0}\n{'id':9912345678901234567}\n{'id':9.9e18}\n{'id':9912345678901234000.0}");
    assertThat(loaded.ids()).containsExactly("7", "9912345678901234567");
    assertThat(loaded.rejects).hasSize(2).allMatch(message -> message.contains("lost digits"));
  }
}
