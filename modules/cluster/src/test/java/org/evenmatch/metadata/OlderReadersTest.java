package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.FileEnds;
import org.junit.jupiter.api.Test;

/** What a batch from before 0.6.0 tells of its reader. */
class OlderReadersTest {
  private static final Batch STORED =
      new Batch("s", false, List.of(), List.of(), null, 0, Map.of(), 1, 0, 0, 5);

  /** Such a merge lists the fields of both. */
  @Test
  void aMergeOfTwoReadersCountsAsTheOlder() {
    assertThat(reader("compaction-1/0/1", STORED)).isEqualTo(3);
  }

  @Test
  void aLoadKeepsItsReaderAndSoDoesAMergeThatRecordedIt() {
    assertThat(reader("upload-1", STORED)).isEqualTo(5);
    assertThat(reader("compaction-1/0/1", STORED.withMarcReader(6))).isEqualTo(6);
    assertThat(reader("compaction-1/0/1", STORED.withNotes(FileEnds.ANY, null))).isEqualTo(5);
  }

  private static int reader(String upload, Batch batch) {
    BatchList.Entry entry = new BatchList.Entry(upload, batch, 1, 2, null, false, null, null, null);
    return Wire.decode(Wire.encode(entry), BatchList.Entry.class).batch().marcReader();
  }
}
