package org.evenmatch.warmup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;

/** Loads made-up records and keeps nothing, to get a reader compiled. */
final class LoadWarmUp {
  private static final int TIMES = 3;

  /** Enough for an index of several files, which two threads merge. */
  private static final int INDEXED_CHUNKS = 14;

  private static final FileSink NOWHERE = (_, length) -> new FileRef("warmup", length, List.of());

  private LoadWarmUp() {}

  /**
   * Loads bare ids, as the index of a large batch takes other branches than that of a small one.
   */
  static Batch index(Path scratch) {
    try (BatchWriter writer = new BatchWriter(NOWHERE, scratch, new ChunkSlots(2))) {
      for (int chunk = 0; chunk < INDEXED_CHUNKS; chunk++) {
        ColumnBuilder ids = new ColumnBuilder();
        for (int row = 0; row < RecordChunk.MAX_ROWS; row++) {
          ids.add(Integer.toString(chunk * (RecordChunk.MAX_ROWS - 100) + row));
          ids.endRow();
        }
        writer.accept(new RecordChunk(ids.build(), Map.of(), new BitSet()));
      }
      return writer.finish(null, false);
    }
  }

  /** Loads the records three times as one batch, in CSV, JSON Lines or Parquet. */
  static Batch run(RecordChunk records, Format format, Path scratch) {

    try (BatchWriter writer = new BatchWriter(NOWHERE, scratch, new ChunkSlots(1))) {
      byte[] bytes =
          switch (format) {
            case CSV -> WarmUpFiles.csv(records).getBytes(StandardCharsets.UTF_8);
            case PARQUET -> WarmUpFiles.parquet(records);

            default -> WarmUpFiles.jsonLines(records).getBytes(StandardCharsets.UTF_8);
          };
      for (int time = 0; time < TIMES; time++) {
        ReadOptions options = ReadOptions.DEFAULT.withSource(time == 0 ? null : "s");
        RecordFiles.read(
            "warmup." + format.label(),
            new ByteArrayInputStream(bytes),
            options,
            scratch,
            writer::accept);
      }
      return writer.finish(null, false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
