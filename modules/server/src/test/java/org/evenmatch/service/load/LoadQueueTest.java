package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.service.load.LoadQueue.Ticket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadQueueTest {
  private final ChangeTurns turns = new ChangeTurns();
  @TempDir Path scratch;

  @Test
  void loadsThatWaitForATurnTakeNoRoomFromOtherSources() {
    long early = System.nanoTime();
    Ticket held = ticket("s");
    Ticket other = ticket("t");
    long late = System.nanoTime() + Duration.ofSeconds(6).toNanos();
    turns.give(new ChangeTurns.Change("dump", "d", "s"), 0, Duration.ofDays(1));

    assertThat(LoadQueue.mostQueued(List.of(held, other), turns, early)).isEqualTo(2048);
    assertThat(LoadQueue.mostQueued(List.of(held, other), turns, late)).isEqualTo(512);
    assertThat(LoadQueue.mostQueued(List.of(held), turns, late)).isEqualTo(2048);
  }

  private Ticket ticket(String source) {
    Upload upload = new Upload("small-" + source, "d", source, "a");
    List<Row> rows = List.of(new Row(source + ":1", "v"));
    Batch batch =
        TestSnapshots.batch(new MemoryFiles().sink(upload.id()), scratch, source, false, rows, 1);
    StagedBatch staged = new StagedBatch(upload, batch, false, 100, 0, 0, List.of());
    return new Ticket(
        new SmallLoad(staged, new byte[0], new long[0], List.of(), null, false, false), 1);
  }
}
