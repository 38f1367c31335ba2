package org.evenmatch.dataset;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.record.RecordChunk;

/** Batches with the Meridian night's fields, whose files do not exist. */
public final class FakeBatches {
  private static final List<String> FIELDS =
      List.of("title", "author", "publisher", "year", "pages", "isbn", "oclc");

  private FakeBatches() {}

  /** The batches of one source overlap, and those of different sources do not. */
  public static Batch of(String source, int rows, Supplier<FileRef> files) {
    return of(source, rows, new IdRange(id(source, "000000"), id(source, "999999")), files);
  }

  /** One of up to ten parts of a source, whose ranges of ids are apart. */
  public static Batch part(String source, int part, int rows, Supplier<FileRef> files) {
    return of(
        source, rows, new IdRange(id(source, part + "00000"), id(source, part + "99999")), files);
  }

  private static Batch of(String source, int rows, IdRange ids, Supplier<FileRef> files) {
    List<Segment> segments = new ArrayList<>();
    for (int left = rows; left > 0; left -= RecordChunk.MAX_ROWS) {
      segments.add(new Segment(files.get(), Math.min(left, RecordChunk.MAX_ROWS), 80));
    }
    List<IndexFile> index = new ArrayList<>();
    for (int left = rows; left > 0; left -= IndexFile.MAX_ENTRIES) {
      int entries = Math.min(left, IndexFile.MAX_ENTRIES);
      index.add(new IndexFile(files.get(), entries, Long.MIN_VALUE, Long.MAX_VALUE));
    }
    Map<String, Long> bytes = new LinkedHashMap<>();
    FIELDS.forEach(field -> bytes.put(field, 14L * rows));

    return new Batch(source, false, segments, index, ids, 16L * rows, bytes, rows, 0, 0);
  }

  private static byte[] id(String source, String number) {
    return (source + ":b" + number).getBytes(StandardCharsets.UTF_8);
  }
}
