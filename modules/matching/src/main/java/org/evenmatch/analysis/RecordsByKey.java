package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;

/**
 * Finds the live records that have some keys in a job's tables, by look-ups on the files' holders.
 * A failed look-up throws, and never gives fewer records. Any thread may use it.
 */
public final class RecordsByKey {
  private static final int CHUNK_BYTES = 256 << 10;

  /** Takes the place of a key among those asked for, and a version's number. */
  public interface Hits {
    void accept(int key, long number);
  }

  private final JobTables tables;
  private final TableKeys tableKeys;
  private final List<String> fields;

  public RecordsByKey(JobTables tables, JobSpec job) {
    this.tables = tables;
    tableKeys = tables.tableKeys();
    fields = VersionRows.fieldsOf(job);
  }

  /**
   * Gives the versions that may have each key, in ascending order. Only those of a stored block's
   * key surely have it. The others' whole keys must be tested.
   */
  public void probe(FileSource files, FileWork.Runner holders, List<Key> keys, Hits hits) {
    Long2ObjectSortedMap<IntList> places = new Long2ObjectRBTreeMap<>();
    for (int place = 0; place < keys.size(); place++) {
      Key key = keys.get(place);
      places
          .computeIfAbsent(tableKeys.of(key.high(), key.low()), _ -> new IntArrayList(1))
          .add(place);
    }
    RowCursor rows = tables.keys().probe(files, holders, places.keySet().toLongArray());
    for (KeyedRow row = rows.take(); row != null; row = rows.take()) {
      IntList asking = places.get(row.hash());
      for (int at = 0; at < asking.size(); at++) {
        hits.accept(asking.getInt(at), row.value().number());
      }
    }
  }

  /** Gives the ids and loaded fields of versions that a probe has named, distinct and ascending. */
  public void read(
      FileSource files, FileWork.Runner holders, long[] numbers, Consumer<RecordChunk> records) {
    if (numbers.length == 0) {
      return;
    }
    RowCursor rows = tables.decoded(files, tables.rows().probe(files, holders, numbers));
    gather(rows, numbers, new VersionRows(fields), records);
  }

  /** Takes the rows that a probe for these numbers gives. */
  static void gather(
      RowCursor rows, long[] numbers, VersionRows chunk, Consumer<RecordChunk> records) {
    for (int at = 0; at < numbers.length; at++) {
      KeyedRow row = rows.take();
      if (row == null || row.hash() != numbers[at]) {
        throw new Failure(Failure.Kind.INTERNAL, "the table of rows lacks version " + numbers[at]);
      }
      chunk.add(row.value().reader());
      if (chunk.bytes() >= CHUNK_BYTES || at == numbers.length - 1) {
        records.accept(chunk.take());
      }
    }
  }
}
