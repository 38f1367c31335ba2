package org.evenmatch.metadata.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.CompactionFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BatchesAroundTest {
  private static final List<String> SOURCES = List.of("a", "ab", "b");
  private static final List<String> IDS =
      List.of("a:1", "a:5", "a:x:1", "ab:3", "b:9", "b:", "c:1", "a", "3", ":3", "a:é");

  @Test
  void theIndexGivesWhatAPassOverAllBatchesGives(@TempDir Path scratch) {
    CompactionFixture fixture = new CompactionFixture(scratch);
    Random random = new Random(1);
    List<String> jobs = new ArrayList<>();
    int found = 0;
    for (int step = 1; step <= 60; step++) {
      String source = random.nextInt(5) == 0 ? null : SOURCES.get(random.nextInt(SOURCES.size()));
      String prefix = source != null ? source + ":" : random.nextBoolean() ? "a:" : "";
      List<Row> rows =
          random.ints(2, 0, 10).distinct().mapToObj(id -> new Row(prefix + id, "v")).toList();
      fixture.load(source, source != null && random.nextInt(6) == 0, rows);
      if (step % 10 == 0) {
        jobs.add(fixture.startJob());
        fixture.commitJob(jobs.getLast());
      }
      if (step % 25 == 0) {
        fixture.compact(1000);
      }
      ClusterState state = fixture.state();
      for (String job : jobs) {
        List<IdRange> ids =
            random
                .ints(2, 0, IDS.size())
                .mapToObj(at -> IdRange.of(IDS.get(at).getBytes(StandardCharsets.UTF_8)))
                .toList();
        BatchesAround query = new BatchesAround(job, ids);
        assertThat(query.read(state))
            .isEqualTo(state.datasets().snapshot(job, query::decides, state.files()));
        found += query.read(state).batches().size();
      }
    }
    assertThat(found).isGreaterThan(100);
  }
}
