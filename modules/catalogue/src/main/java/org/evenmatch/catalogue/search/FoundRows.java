package org.evenmatch.catalogue.search;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/** Some rows of a segment, live or dead, with their numbers in rising order. */
record FoundRows(int[] rows, Column ids, Map<String, Column> fields) implements Packed {
  static FoundRows read(FileSource files, Segment segment, List<String> fields, int[] rows) {
    if (rows.length == 0) {
      return new FoundRows(rows, Column.missing(0), Map.of());
    }
    RecordChunk chunk = segment.read(files, Set.copyOf(fields)::contains, rows);
    return new FoundRows(rows, chunk.ids(), chunk.fields());
  }

  RecordChunk chunk() {
    return new RecordChunk(ids, fields, new BitSet());
  }

  long bytes() {
    return ids.writtenBytes() + fields.values().stream().mapToLong(Column::writtenBytes).sum();
  }
}
