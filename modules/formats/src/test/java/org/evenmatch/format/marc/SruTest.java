package org.evenmatch.format.marc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.evenmatch.format.Loaded;
import org.junit.jupiter.api.Test;

class SruTest {
  private static final String RECORD =
      """
      <record xmlns='http://www.loc.gov/MARC21/slim'><leader>00000nam a2200000 a 4500</leader>
      <controlfield tag='001'>7</controlfield>
      <datafield tag='245'><subfield code='a'>Salt &amp; tidés</subfield></datafield></record>""";

  @Test
  void aRecordMayBePackedAsAString() throws IOException {
    List<String> plain = read(hit(RECORD));
    assertThat(plain).singleElement().asString().contains("Salt & tidés");
    assertThat(read(hit(RECORD.replace("&", "&amp;").replace("<", "&lt;")))).isEqualTo(plain);
    assertThat(read(hit("\n<![CDATA[<?xml version='1.0' encoding='latin1'?>" + RECORD + "]]>")))
        .isEqualTo(plain);
  }

  @Test
  void theStringMustBeSoundXmlWithoutADoctype() {
    for (String xml : List.of(RECORD.replace("</leader>", ""), "<!DOCTYPE record []>" + RECORD)) {
      assertThatThrownBy(() -> read(hit("<![CDATA[" + xml + "]]>")))
          .hasMessageContaining("packed as a string");
    }
  }

  @Test
  void aSearchMayHaveNoHitsButAFailedOneIsNamed() throws IOException {
    String none = "<numberOfRecords>0</numberOfRecords>";
    assertThat(read(none)).isEmpty();
    assertThatThrownBy(
            () ->
                read(
                    none
                        + "<diagnostics><diagnostic><message>Busy</message></diagnostic></diagnostics>"))
        .hasMessageContaining("Busy");
  }

  private static String hit(String data) {
    return "<numberOfRecords>1</numberOfRecords><records><record><recordData>%s</recordData></record></records>"
        .formatted(data);
  }

  private static List<String> read(String content) throws IOException {
    String response =
        "<searchRetrieveResponse xmlns='http://www.loc.gov/zing/srw/'>%s</searchRetrieveResponse>"
            .formatted(content);
    return Loaded.records("a.xml", response, "source", "s");
  }
}
