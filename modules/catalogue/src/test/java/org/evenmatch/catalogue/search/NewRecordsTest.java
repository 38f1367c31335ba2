package org.evenmatch.catalogue.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewRecordsTest {
  @Test
  void anIdMayBeAsLongAsInALoad(@TempDir Path scratch) {
    MemoryBudget budget = MemoryPlan.of(128 << 20, 4).nodeBudget(1);
    byte[] file = ("id\n" + "x".repeat(InputLimits.ID_BYTES) + "\n").getBytes(UTF_8);
    NewRecords records = new NewRecords(ReadOptions.DEFAULT);

    assertThatNoException()
        .isThrownBy(() -> records.read("a.csv", new ByteArrayInputStream(file), scratch, budget));
  }

  @Test
  void manySmallFilesAnnounceTheirColumns(@TempDir Path scratch) throws IOException {
    MemoryBudget budget = MemoryPlan.of(128 << 20, 4).nodeBudget(1);
    AtomicLong held = new AtomicLong();

    WorkingMemory.charging(
        (bytes, _) -> held.addAndGet(bytes),
        () -> {
          NewRecords records = new NewRecords(ReadOptions.DEFAULT);
          for (int id = 0; id < 500; id++) {
            byte[] file = ("id,a,b,c\n" + id + ",1,2,3\n").getBytes(UTF_8);
            records.read(id + ".csv", new ByteArrayInputStream(file), scratch, budget);
          }
          return records;
        });

    assertThat(held).hasValueGreaterThan(500 * 4 * 200L);
  }
}
