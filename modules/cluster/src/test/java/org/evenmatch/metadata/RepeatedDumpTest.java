package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RepeatedDumpTest {
  @Test
  void mergingBatchesOfOtherIdsDoesNotPartTwoLoadsOfOneDump(@TempDir Path scratch) {
    CompactionFixture fixture = new CompactionFixture(scratch);
    List<Row> bad = List.of(new Row("1", "bad"));
    fixture.load("lib", true, List.of(new Row("1", "good"), new Row("2", "good")));
    fixture.fingerprint = BatchFingerprint.of(1, 1).number();
    fixture.load("lib", true, bad);
    for (String id : List.of("b", "ocm", "c", "ocn", "d", "oco")) {
      fixture.load(null, false, List.of(new Row(id, "other")));
    }
    fixture.compact(1000);
    fixture.restart();
    fixture.load("lib", true, bad);

    fixture.undo("lib");

    BatchList batches = fixture.state.datasets().batches(CompactionFixture.DATASET);
    assertThat(batches.current()).anyMatch(BatchList.Entry::merged);
    assertThat(batches.current().map(BatchList.Entry::batch))
        .filteredOn(batch -> "lib".equals(batch.source()))
        .extracting(Batch::rows)
        .containsExactly(2);
  }

  @Test
  void aMergeKeepsTheNoteOfItsDump(@TempDir Path scratch) {
    CompactionFixture fixture = new CompactionFixture(scratch);
    fixture.fingerprint = BatchFingerprint.of(1, 1).number();
    fixture.load("lib", true, List.of(new Row("1", "a")));
    BatchList batches = fixture.state.datasets().batches(CompactionFixture.DATASET);
    BatchList.Dump dump = batches.ownOf("lib").getFirst().dump();
    for (int id = 0; id < 12; id++) {
      fixture.load("lib", false, List.of(new Row("" + id, "b")));
    }

    fixture.compact(1000);

    assertThat(batches.ownOf("lib").getFirst().merged()).isTrue();
    assertThat(batches.ownOf("lib").getFirst().dump()).isNotNull().isEqualTo(dump);
  }
}
