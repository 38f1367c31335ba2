package org.evenmatch.dataset.diff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;

class DiffStagesTest {
  private static final int ROWS = 25_000;

  @Test
  void aTenthOfASegmentsRowsCostNearlyAsMuchAsAll() {
    assertThat(nanos(400, ROWS / 10)).isGreaterThan(nanos(400, ROWS) * 9 / 10);
    assertThat(nanos(400, 1)).isLessThan(nanos(400, ROWS) / 10);
  }

  @Test
  void largeRecordsCostMore() {
    assertThat(nanos(400, ROWS / 10)).isGreaterThan(5 * nanos(40, ROWS / 10));
  }

  private static long nanos(int bytesEach, int gone) {
    Segment segment = new Segment(new FileRef("load.1", bytesEach * ROWS, List.of()), ROWS, 1);
    return DiffStages.nanos(
        new DiffPiece(
            new SnapshotPart.Piece(segment, ROWS, null),
            new SnapshotPart.Piece(segment, ROWS - gone, null)));
  }
}
