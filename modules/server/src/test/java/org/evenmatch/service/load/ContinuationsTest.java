package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.metadata.BatchReceipt;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The rest of a MARC record, loaded apart from its start. */
class ContinuationsTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");
  private static final String START = record(1, "245  10$aEmma");
  private static final String REST = record(1, "500  \\\\$aMore notes");

  @Test
  void itIsUnreadableIfTheStoredRecordHasATitle() throws IOException {
    marc(START, null);
    assertThatThrownBy(() -> marc(REST, null)).hasMessageContainingAll("record 1", "no 245");
    List<Reject> rejects = new ArrayList<>();
    BatchReceipt receipt = marc(REST + record(2, "245  10$aDune"), rejects::add);
    assertThat(rejects).hasSize(1);
    assertThat(receipt.replaced()).isZero();
    assertThat(receipt.added()).isOne();
  }

  @Test
  void aRecordWithoutATitleMayBeNewOrReplaceItsLike() throws IOException {
    assertThat(marc(REST, null).added()).isOne();
    assertThat(marc(REST, null).replaced()).isOne();
  }

  @Test
  void aStartThatIsStoredMeanwhileRefusesIt() {
    Caller caller = new Caller("rest", datasets.position());
    Datasets node = interrupted(() -> marc(START, null));
    Overtaken overtaken =
        assertThrows(
            Overtaken.class,
            () -> node.load("d", caller, SOURCE, null, files("a.mrk", REST), null));
    String upload = Objects.requireNonNull(overtaken.upload());
    assertThatThrownBy(() -> datasets.confirm("d", upload, overtaken.position(), null))
        .hasMessageContaining("s:1 has no 245");
  }

  @Test
  void thousandsOfFilesMayStartWithoutATitle() throws IOException {
    String[] texts =
        IntStream.range(0, 1500)
            .mapToObj(id -> record(id, "500  10$aA note"))
            .toArray(String[]::new);
    assertThat(datasets.load("d", caller("x"), SOURCE, null, files("a.mrk", texts), null).live())
        .isEqualTo(1500);
  }

  @Test
  void itsRefusalStaysUnderItsKey() throws IOException {
    marc(START, null);
    String[] texts = {REST + record(2, "245  10$aDune").repeat(5000), START};
    ThrowingCallable load =
        () -> datasets.load("d", caller("x"), SOURCE, null, files("a.mrk", texts), null);
    assertThatThrownBy(load).hasMessageContaining("no 245");
    datasets.undo("d", "s", caller("undo"));
    assertThatThrownBy(load).hasMessageContaining("refused under the same");
  }

  @Test
  void aRepeatListsTheFirstRejectsWhateverIsStoredByThen() throws IOException {
    marc(START, null);
    String[] texts = {record(2, "500  10$aA note"), "\n" + REST};
    List<Reject> first = new ArrayList<>();
    datasets.load("d", caller("x"), SOURCE, null, files("a.mrk", texts), first::add);
    marc(record(2, "245  10$aDune"), null);
    datasets.delete("d", caller("gone"), SOURCE, files("ids", "1"));
    List<Reject> again = new ArrayList<>();
    datasets.load("d", caller("x"), SOURCE, null, files("a.mrk", texts), again::add);
    assertThat(again).hasSize(1).isEqualTo(first);
  }

  private static String record(int id, String field) {
    return "=LDR  00000nam a2200000 a 4500\n=001  %d\n=%s\n\n".formatted(id, field);
  }

  private BatchReceipt marc(String text, @Nullable Consumer<Reject> rejects) throws IOException {
    return datasets.load("d", caller("k" + keys++), SOURCE, null, files("a.mrk", text), rejects);
  }
}
