package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.service.load.BatchCountsTest.counts;
import static org.evenmatch.service.load.BatchCountsTest.rows;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a dump does to the records that it cannot read. Each é is an undecodable byte. */
class StoredVersionsTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");
  private static final String SPOILS_ALL_BUT_0 = "0,new\n1,é\n2,é\n3,é\n4,é\n";
  private static final Map<String, String> CHANGED =
      Map.of("s:0", "new", "s:2", "changed", "s:3", "v", "s:4", "added");

  @Test
  void aRecordThatADumpSpoilsKeepsItsStoredVersion() throws IOException {
    load("s", false, "1,old\n2,old\n3,old\n4,old\n5,old\n");
    datasets.delete("d", caller("gone"), SOURCE, files("ids", "5"));
    String spoiled = "1,new\n2,é\n3,new\n3,é\n5,é\n6,é\n";
    assertHolds(dump(spoiled.replace("new", "old")), 1, "line 3");
    BatchReceipt receipt = dump(spoiled);
    assertThat(current()).isEqualTo(Map.of("s:1", "new", "s:2", "old", "s:3", "new"));
    assertThat(List.of(receipt.records(), receipt.rejected())).containsExactly(2L, 4L);
    assertThat(counts(receipt)).containsExactly(0L, 2L, 1L, 3L);
    assertThatThrownBy(() -> dump("1,é\n")).hasMessageContaining("all 1 records");
  }

  @ParameterizedTest
  @ValueSource(doubles = {10, 100})
  void changesBetweenTheCopyAndTheConfirmationStand(double maxShrink) throws IOException {
    load("s", false, rows(0, 4));
    dump(interrupted(this::change), caller("dump"), Replacement.upTo(maxShrink), SPOILS_ALL_BUT_0);
    assertThat(current()).isEqualTo(CHANGED);
  }

  @Test
  void theNodeThatConfirmsAnOvertakenDumpCopiesAgain() throws IOException {
    load("s", false, rows(0, 4));
    Caller caller = new Caller("dump", datasets.position());
    Overtaken overtaken =
        assertThrows(
            Overtaken.class,
            () -> dump(interrupted(this::change), caller, Replacement.upTo(100), SPOILS_ALL_BUT_0));
    String upload = Objects.requireNonNull(overtaken.upload());
    BatchReceipt receipt = nodes.get("c").confirm("d", upload, overtaken.position(), null);
    collect();
    assertThat(current()).isEqualTo(CHANGED);

    datasets.delete("d", caller("later"), SOURCE, files("ids", "3"));
    assertThat(dump(datasets, caller, Replacement.upTo(100), SPOILS_ALL_BUT_0)).isEqualTo(receipt);
    assertThat(current()).doesNotContainKey("s:3");
  }

  @Test
  void aDropMeanwhileLeavesNothingToKeep() throws IOException {
    load("s", false, rows(0, 4));
    dump(
        interrupted(() -> datasets.drop("d", caller("drop"))),
        caller("x"),
        Replacement.upTo(100),
        SPOILS_ALL_BUT_0);
    assertThat(current()).containsOnlyKeys("s:0");
  }

  @Test
  void anUndoTakesBackRepeatsOfSuchADump() throws IOException {
    dump("0,old\n1,é\n2,old\n");
    load(null, false, "s:1,sourceless\n");
    load("s", false, "0,old\n2,old\n");
    Map<String, String> before = current();
    dump("0,new\n1,é\n");
    dump("0,new\n1,é\n");
    assertThat(current()).isEqualTo(Map.of("s:0", "new", "s:1", "sourceless", "s:2", "old"));
    datasets.undo("d", "s", caller("undo"));
    assertThat(current()).isEqualTo(before);
  }

  @Test
  void rejectsCountTowardsTheLimit() throws IOException {
    load("s", false, rows(0, 100));
    String spoiled = rows(0, 11).replace("v", "é") + rows(11, 100);
    assertThatThrownBy(() -> dump(spoiled)).hasMessageContaining("11 of the 100");
    assertThat(dump(datasets, caller("more"), Replacement.upTo(11), spoiled).live()).isEqualTo(100);
  }

  @Test
  void aDumpWithRejectsMakesUpForLostFilesOnceTheSourceIsEmptied() throws IOException {
    load("s", false, rows(0, 4));
    files.names().forEach(files::lose);
    assertThatThrownBy(() -> dump(datasets, caller("x"), Replacement.upTo(100), "1,v\n2,é\n"))
        .hasMessageContainingAll("is gone", "first empty the source");
    load("s", true, "");
    dump("1,v\n2,é\n");
    assertThat(current()).containsOnlyKeys("s:1");
  }

  private void change() throws IOException {
    datasets.delete("d", caller("gone"), SOURCE, files("ids", "1"));
    load("s", false, "2,changed\n4,added\n");
  }

  private BatchReceipt dump(String rows) throws IOException {
    return dump(datasets, caller("k" + keys++), Replacement.DEFAULT, rows);
  }

  private static BatchReceipt dump(
      Datasets node, Caller caller, Replacement replacement, String rows) throws IOException {
    byte[] latin1 = ("id,v\n" + rows).getBytes(StandardCharsets.ISO_8859_1);
    Datasets.File file = new Datasets.File("a.csv", new ByteArrayInputStream(latin1));
    return node.load("d", caller, SOURCE, replacement, List.of(file).iterator(), _ -> {});
  }
}
