package org.evenmatch.catalogue.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;

class ShownRecordsTest {
  @Test
  void cutsALongFieldBetweenCharactersAndKeepsTheOthers() {
    RecordChunk record = PairReasonsTest.book("a:1", Map.of("abstract", "𝄞".repeat(5_000)));
    ShownRecords.Shown shown = ShownRecords.show(record, "e1-1", 2_000);
    assertThat(shown.cut()).isTrue();
    assertThat(shown.fields())
        .containsEntry("abstract", List.of("𝄞".repeat(125)))
        .containsEntry("title", record.field("title").texts(0));
    assertThat(ShownRecords.show(record, "e1-1", 200_000).cut()).isFalse();
  }
}
