package org.evenmatch.entity.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;

class ComparedRecordsTest {
  @Test
  void keysWhoseHashesHaveOneLowerHalfAreNotShared() {
    // A search of five billion texts found these two.
    Column keys =
        Column.of(Stream.of("mjjgnlklhnlnfmkk", "fdpcmmkcdffcdfhl").map(List::of).toList());
    JobSpec job = JobFile.parse("{dataset: d, blocking: [[k]]}");
    PreparedChunk prepared =
        new Preparer(job).prepare(new RecordChunk(keys, Map.of("k", keys), new BitSet()));
    ComparedRecords records = new ComparedRecords(job.model());
    for (int row : new int[] {0, 1, 0}) {
      ByteWriter out = new ByteWriter();
      ComparedRecords.write(prepared.compared(), prepared, 7, row, -1, out);
      records.add(new ByteReader(out.toArray()));
    }

    assertThat(prepared.keys().low()[0]).isEqualTo(prepared.keys().low()[1]);
    assertThat(records.shareKey(0, 1)).isFalse();
    assertThat(records.shareKey(0, 2)).isTrue();
  }
}
