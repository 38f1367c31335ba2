package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.Map;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that was loaded without a source joins none by chance. */
class SourcePrefixesTest extends DatasetsFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewSourceTakesOverNoRecord(boolean replace) throws IOException {
    plainly(datasets, null, false, "hal:1,thesis\nhal:2,thesis\nzoo:1,article\n");
    Map<String, String> before = current();
    assertThatThrownBy(() -> plainly(datasets, "hal", replace, "1,atlas\n"))
        .hasMessageContainingAll("of 2 start with 'hal:'", "--prefixed-ids");
    BundleOutcome bundle =
        datasets.loadBundle(
            "d",
            caller("bundle"),
            ReadOptions.DEFAULT,
            replace ? Replacement.DEFAULT : null,
            csv("id\n1\n"),
            () -> "hal");
    assertThat(bundle.receipts()).isEmpty();
    assertThat(current()).isEqualTo(before);

    plainly(datasets, "halle", replace, "1,atlas\n");
    assertThat(load("hal", replace, "1,atlas\n").replaced()).isOne();
    assertThat(plainly(datasets, "hal", replace, "1,again\n").replaced()).isOne();
  }

  @Test
  void aDeletionStartsNoSource() throws IOException {
    plainly(datasets, null, false, "hal:1,thesis\nhal:2,thesis\n");
    assertThatThrownBy(
            () ->
                datasets.delete(
                    "d", caller("gone"), ReadOptions.DEFAULT.withSource("hal"), files("ids", "1")))
        .hasMessageContaining("no source named hal");
  }

  @Test
  void deletedRecordsBarNoName() throws IOException {
    plainly(datasets, null, false, "hal:1,thesis\n");
    datasets.delete("d", caller("gone"), ReadOptions.DEFAULT, files("ids", "hal:1"));
    assertThat(plainly(datasets, "hal", true, "1,atlas\n").added()).isOne();
  }

  @Test
  void aRecordWithoutASourceEntersNone() throws IOException {
    plainly(datasets, "hal", false, "1,atlas\n");
    assertThatThrownBy(() -> plainly(datasets, null, false, "doi:1,v\nhal:77,v\n"))
        .hasMessageContainingAll("hal:77", "--prefixed-ids");
    plainly(datasets, null, false, "doi:1,v\nhal,v\nzoo:hal:1,v\n");
    assertThat(current()).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoAtOnceTheLaterIsRefused(boolean sourceFirst) {
    Datasets node = interrupted(() -> either(datasets, sourceFirst));
    assertThatThrownBy(() -> either(node, !sourceFirst)).hasMessageContaining("--prefixed-ids");
    assertThat(current()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportDoesNotDoubleItsSource(boolean replace) throws IOException {
    plainly(datasets, "crm", false, "1,a\n2,b\n");
    String export = "crm:1,a\ncrm:2,mended\n3,new\n";
    assertThatThrownBy(() -> plainly(datasets, "crm", replace, export))
        .hasMessageContainingAll("crm:crm:1", "--prefixed-ids");
    ReadOptions options = ReadOptions.DEFAULT.withSource("crm");
    assertThatThrownBy(() -> datasets.delete("d", caller("x"), options, files("ids", "crm:1")))
        .hasMessageContaining("leave out --source");

    for (int again = 0; again < 3; again++) {
      load("crm", replace, export + "crm:crm:4,odd\n");
      assertThat(current())
          .isEqualTo(Map.of("crm:1", "a", "crm:2", "mended", "crm:3", "new", "crm:crm:4", "odd"));
    }
  }

  @Test
  void anExportWithNewIdsAroundItsOwnIsRefusedToo() throws IOException {
    plainly(datasets, "crm", false, "1,a\n");
    assertThat(catchThrowable(() -> plainly(datasets, "crm", false, "2,new\ncrm:1,a\nz,new\n")))
        .as("refusal")
        .isNotNull();
  }

  @Test
  void aSourcesOwnIdsMayStartWithItsName() throws IOException {
    plainly(datasets, "urn", true, "urn:1,a\nurn:2,b\n");
    plainly(datasets, "urn", false, "urn:2,c\nurn:3,d\n");
    assertThat(current()).containsOnlyKeys("urn:urn:1", "urn:urn:2", "urn:urn:3");
  }

  private void either(Datasets node, boolean withSource) throws IOException {
    plainly(node, withSource ? "hal" : null, false, withSource ? "1,v\n" : "hal:2,v\n");
  }

  private BatchReceipt plainly(Datasets node, String source, boolean replace, String rows)
      throws IOException {
    ReadOptions options = ReadOptions.DEFAULT.withSource(source);
    return node.load(
        "d",
        caller("k" + keys++),
        options,
        replace ? Replacement.DEFAULT : null,
        csv("id,v\n" + rows),
        null);
  }
}
