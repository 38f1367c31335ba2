package org.evenmatch.analysis.frequency;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evenmatch.base.ValueCache;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.evenmatch.task.TaskContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SendValuesTest {
  private static final String JOB =
      "{dataset: d, blocking: [[v]], compare: [{field: v, levels: [{exact: true, rarer_than: 5, weight: 1}]}]}";

  private final MemoryFiles files = new MemoryFiles();

  @Test
  void aNodeWithOtherMemoryMakesTheSameOutputAgain(@TempDir Path scratch) {
    Column ids = Column.of(IntStream.range(0, 5_000).mapToObj(n -> List.of("r" + n)).toList());
    Column values =
        Column.of(IntStream.range(0, 5_000).mapToObj(n -> List.of("v" + n % 900)).toList());
    List<SendValues> works = new ArrayList<>();
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(new RecordChunk(ids, Map.of("v", values), new BitSet()));
      Snapshot snapshot = new Snapshot(List.of(writer.finish(null, false)));
      new LocalFlows(1, files)
          .run(
              flow -> {
                SnapshotParts.plan(flow, snapshot, Set.of("v"))
                    .forEach(placed -> works.add(new SendValues(placed.part(), 1, 256)));
                return new Flow.Commit(true, List.of());
              });
    }
    assertThat(output(works.getFirst(), 64 << 10))
        .isNotEmpty()
        .isEqualTo(output(works.getFirst(), 64 << 20));
  }

  private byte[] output(SendValues work, long memory) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    TaskContext.PartitionWriter writer = (_, record, at, length) -> out.write(record, at, length);
    work.run(
        (TaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TaskContext.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "memory" -> memory;
                      case "output" -> writer;
                      case "files" -> files;
                      case "kept" -> ValueCache.NONE;
                      case "decision" -> JOB;
                      case "cached" -> ((Supplier<?>) arguments[2]).get();
                      default -> null;
                    }));
    return out.toByteArray();
  }
}
