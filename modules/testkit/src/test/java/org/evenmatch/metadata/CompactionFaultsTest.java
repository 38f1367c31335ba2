package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.dataset.compact.CompactionFlow;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.execution.StageFaults;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A compaction changes no record, wherever the nodes fail. */
class CompactionFaultsTest {
  private static final int SOURCES = 5;

  @ParameterizedTest
  @EnumSource
  void inEveryStage(StageFaults.Fault fault, @TempDir Path scratch) {
    var fixture = new CompactionFixture(scratch);
    Map<String, String> expected = new HashMap<>();
    Random random = new Random(1);
    for (int batch = 0; batch < 6 * SOURCES; batch++) {
      String source = "s" + batch % SOURCES;
      List<Row> rows = new ArrayList<>();
      for (int id : random.ints(40, 0, 100).distinct().toArray()) {
        Row row = new Row(source + ":" + id, random.nextInt(4) == 0 ? null : "v" + batch);
        rows.add(row);
        expected.compute(row.id(), (_, _) -> row.value());
      }
      fixture.load(source, false, rows);
    }
    List<Batch> latest = fixture.current().batches().subList(5 * SOURCES, 6 * SOURCES);
    Compaction plan = fixture.plan();
    assertThat(plan.batches()).hasSize(5 * SOURCES);

    Set<String> stages =
        new StageFaults(
                scratch,
                fixture.files,
                64 << 20,
                new CompactionFlow(plan, 30),
                result -> assertThat(fixture.read(compacted(result, latest))).isEqualTo(expected))
            .inEveryStage(fault);

    assertThat(stages).contains("pack", "merge");
  }

  /** The merged batches, and then each source's latest one as it was packed. */
  private static Snapshot compacted(byte[] encoded, List<Batch> latest) {
    Compaction.Result result = Wire.decode(encoded, Compaction.Result.class);
    Map<String, Part> copies = new HashMap<>();
    result.moved().forEach(moved -> copies.put(moved.from().file().name(), moved.to()));
    List<Batch> batches = new ArrayList<>();
    result.merged().forEach(merged -> batches.addAll(merged.batches()));
    latest.forEach(batch -> batches.add(batch.withParts(part -> copies.get(part.file().name()))));
    return new Snapshot(batches);
  }
}
