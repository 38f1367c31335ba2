package org.evenmatch.catalogue.history;

import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.dataset.segment.ChunkJoiner;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSink;
import org.evenmatch.record.Column;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * One stored record, with what its batch said of it.
 *
 * @param fields only those in which it has a value
 */
record RecordImage(
    @Nullable String source,
    int marcReader,
    Map<String, Column> fields,
    byte @Nullable [] original) {

  static RecordImage of(RecordChunk record, @Nullable String source, int marcReader) {
    Map<String, Column> fields = new LinkedHashMap<>(record.fields());
    fields.values().removeIf(column -> column.values() == 0);
    return new RecordImage(source, marcReader, fields, record.originals().get(0));
  }

  /**
   * Stores records as batches that replace any with their ids.
   *
   * @param images under their ids, with an empty value for a record that must go
   */
  static List<Batch> store(RowCursor images, TaskContext context) {
    List<Batch> batches = new ArrayList<>();
    try (RowSorter sorter = new RowSorter(context)) {
      images.forEach(row -> sorter.add(bySource(row)));
      RowCursor rows = sorter.sorted();
      for (KeyedRow group; (group = rows.peek()) != null; ) {
        RecordImage first = read(group).getValue();
        ChunkJoiner joiner =
            new ChunkJoiner(chunk -> batches.add(batch(chunk, first, context.sink())));
        rows.forEachAt(group, row -> joiner.add(chunk(read(row))));
        joiner.flush();
      }
    }
    return batches;
  }

  private static KeyedRow bySource(KeyedRow row) {
    RecordImage image = decode(row.value());
    ByteWriter value = new ByteWriter();
    row.key().write(value);
    row.value().write(value);
    String group =
        image == null ? "gone" : image.marcReader + " " + Objects.toString(image.source, "");
    return new KeyedRow(ByteSlice.of(group), ByteSlice.of(value));
  }

  private static Map.Entry<String, @Nullable RecordImage> read(KeyedRow row) {
    ByteReader in = row.value().reader();
    return new AbstractMap.SimpleEntry<>(ByteSlice.read(in).toString(), decode(ByteSlice.read(in)));
  }

  private static @Nullable RecordImage decode(ByteSlice value) {
    return value.isEmpty() ? null : Wire.decode(value.toArray(), RecordImage.class);
  }

  private static RecordChunk chunk(Map.Entry<String, @Nullable RecordImage> record) {
    RecordImage image = record.getValue();
    Column id = Column.of(List.of(List.of(record.getKey())));
    BitSet deleted = new BitSet();
    deleted.set(0, image == null);
    return image == null
        ? new RecordChunk(id, Map.of(), deleted)
        : new RecordChunk(id, image.fields, deleted, image.originals());
  }

  private Originals originals() {
    Originals.Builder pages = new Originals.Builder();
    if (original != null) {
      pages.add(0, original, original.length);
    }
    return Originals.of(pages.finish(1));
  }

  /** A chunk has only deletions, or only records like one. */
  private static Batch batch(RecordChunk chunk, @Nullable RecordImage like, FileSink sink) {
    Map<String, Long> fieldBytes = new LinkedHashMap<>();
    Chunks.countBytes(chunk, fieldBytes);
    return new Batch(
        like == null ? null : like.source,
        false,
        like == null ? List.of() : List.of(Segment.write(chunk, sink)),
        IndexWriter.write(chunk, 0, sink),
        IdRange.of(chunk.ids()),
        Chunks.rawBytes(chunk.ids()),
        fieldBytes,
        like == null ? 0 : chunk.rows(),
        like == null ? chunk.rows() : 0,
        0,
        like == null ? Batch.NO_MARC : like.marcReader);
  }
}
