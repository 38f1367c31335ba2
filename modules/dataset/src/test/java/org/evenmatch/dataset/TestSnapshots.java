package org.evenmatch.dataset;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.dataset.write.ReusableRows;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Makes batches and reads snapshots back, for tests. */
public final class TestSnapshots {
  /** One live record: its id, and its value of the field {@code v}. */
  public record Row(String id, String value) {}

  record Rows(List<Row> rows) {}

  record ReadPart(SnapshotPart part, String field) implements Work<Rows> {
    @Override
    public Rows run(TaskContext context) {
      List<Row> rows = new ArrayList<>();
      part.read(
          context,
          Set.of(field),
          chunk -> {
            for (int row = 0; row < chunk.rows(); row++) {
              rows.add(
                  new Row(chunk.ids().text(row), String.join("|", chunk.field(field).texts(row))));
            }
          });
      if (rows.size() != part.rows()) {
        throw new AssertionError(
            "a part promised " + part.rows() + " rows and gave " + rows.size());
      }
      return new Rows(rows);
    }
  }

  private TestSnapshots() {}

  /** Stores rows in chunks of a size. A null value is a deletion. */
  public static Batch batch(
      FileSink sink, Path scratch, String source, boolean replaces, List<Row> rows, int chunkRows) {
    return write(new BatchWriter(sink, scratch, 3), source, replaces, rows, chunkRows);
  }

  /** The same for a dump, which reuses the rows of its source's batches. */
  public static Batch dump(
      MemoryFiles files, Path scratch, List<Batch> earlier, List<Row> rows, int chunkRows) {
    ChunkSlots slots = new ChunkSlots(3);
    try (ReusableRows reusable = ReusableRows.of(earlier, _ -> true, files, scratch, slots)) {
      String source = earlier.getFirst().source();
      return write(new BatchWriter(files, scratch, slots, reusable), source, true, rows, chunkRows);
    }
  }

  private static Batch write(
      BatchWriter writer, String source, boolean replaces, List<Row> rows, int chunkRows) {
    try (writer) {
      for (int first = 0; first < rows.size(); first += chunkRows) {
        List<Row> some = rows.subList(first, Math.min(rows.size(), first + chunkRows));
        BitSet deletions = new BitSet();
        IntStream.range(0, some.size())
            .filter(i -> some.get(i).value() == null)
            .forEach(deletions::set);
        Column ids = Column.of(some.stream().map(row -> List.of(row.id())).toList());
        Column values =
            Column.of(some.stream().map(row -> Stream.ofNullable(row.value()).toList()).toList());
        writer.accept(new RecordChunk(ids, Map.of("v", values), deletions));
      }
      return writer.finish(source, replaces);
    }
  }

  /** The live records as a job sees them. It fails if an id comes twice. */
  public static Map<String, String> read(MemoryFiles files, Snapshot snapshot, int workers) {
    return read(files, snapshot, workers, "v");
  }

  /** The same with another field's values. */
  public static Map<String, String> read(
      MemoryFiles files, Snapshot snapshot, int workers, String field) {
    Map<String, String> live = new HashMap<>();
    new LocalFlows(workers, files)
        .run(
            flow -> {
              live.putAll(
                  read(flow, "read", SnapshotParts.plan(flow, snapshot, Set.of(field)), field));
              return new Flow.Commit("", List.of());
            });
    return live;
  }

  /** The same for some parts, which a stage of this name reads. */
  public static Map<String, String> read(
      FlowContext flow, String stage, List<SnapshotParts.Placed> parts) {
    return read(flow, stage, parts, "v");
  }

  private static Map<String, String> read(
      FlowContext flow, String stage, List<SnapshotParts.Placed> parts, String field) {
    Map<String, String> live = new HashMap<>();
    List<Task<Rows>> tasks =
        parts.stream()
            .map(
                placed ->
                    new Task<>(
                        new ReadPart(placed.part(), field), List.of(), placed.worker(), 0, 1))
            .toList();
    for (Stage.Accepted<Rows> task : flow.submit(stage, Rows.class, tasks).await()) {
      for (Row row : task.summary().rows()) {
        if (live.put(row.id(), row.value()) != null) {
          throw new AssertionError("the id " + row.id() + " is live twice");
        }
      }
    }
    return live;
  }
}
