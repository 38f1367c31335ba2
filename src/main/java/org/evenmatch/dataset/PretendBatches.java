package org.evenmatch.dataset;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.evenmatch.files.FileRef;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.Work;

/** Batches with the Meridian night's fields, whose files do not exist. */
public final class PretendBatches {
  /** A batch of changes replaces one row in so many. */
  private static final int CHANGED = 100;

  private static final List<String> FIELDS =
      List.of("title", "author", "publisher", "year", "pages", "isbn", "oclc");

  private PretendBatches() {}

  /** The batches of one source overlap, and those of different sources do not. */
  public static Batch of(String source, int rows, Supplier<FileRef> files) {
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
    IdRange ids = new IdRange(id(source, "000000"), id(source, "999999"));
    return new Batch(source, false, segments, index, ids, 16L * rows, bytes, rows, 0, 0);
  }

  /** How many of a batch's rows its changes replace. */
  public static int replaced(int rows) {
    return rows / RecordChunk.MAX_ROWS * (RecordChunk.MAX_ROWS / CHANGED)
        + rows % RecordChunk.MAX_ROWS / CHANGED;
  }

  /** The summary of a task that settles loads with their changes. */
  public static Object settle(Work<?> work) {
    List<Integer> dead = new ArrayList<>();
    for (List<FindDeadRows.Member> group : ((FindDeadRows) work).groups()) {
      for (FindDeadRows.Member member : group) {
        int rows = member.index().stream().mapToInt(IndexFile::entries).sum();
        for (int start : member.segmentStarts()) {
          boolean changed = member.equals(group.getFirst());
          dead.add(changed ? Math.min(rows - start, RecordChunk.MAX_ROWS) / CHANGED : 0);
        }
      }
    }
    return new DeadCounts(dead.stream().mapToInt(Integer::intValue).toArray());
  }

  private static byte[] id(String source, String number) {
    return (source + ":b" + number).getBytes(StandardCharsets.UTF_8);
  }
}
