package org.evenmatch.entity.stored;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.jspecify.annotations.Nullable;

/** Looks many keys of bytes up in a table, a batch at a time. */
public final class KeyProbes extends RowCursor {
  private static final int AT_ONCE = 16_384;

  private final FileSource files;
  private final LayeredTable table;
  private final RowCursor keys;
  private RowCursor wanted = RowCursor.of(List.of());
  private RowCursor found = wanted;

  /** The rows under the keys of some sorted rows. */
  public KeyProbes(FileSource files, LayeredTable table, RowCursor keys) {
    this.files = files;
    this.table = table;
    this.keys = keys;
  }

  /** The rows under some keys, which may repeat and come in any order. */
  public static RowCursor find(FileSource files, LayeredTable table, Collection<ByteSlice> keys) {
    return new KeyProbes(
        files,
        table,
        RowCursor.of(
            keys.stream().map(key -> new KeyedRow(key, ByteSlice.EMPTY)).sorted().toList()));
  }

  @Override
  protected @Nullable KeyedRow fetch() {
    while (found.peek() != null || keys.peek() != null) {
      KeyedRow row = found.take();
      if (row == null) {
        begin(files, List.of(this));
      } else {
        wanted.skipTo(row);
        if (wanted.isAt(row)) {
          return row;
        }
      }
    }
    return null;
  }

  /** Looks the next batches of several up together. Each must have used up its last one. */
  public static void begin(FileSource files, List<KeyProbes> all) {
    List<RowCursor> rows =
        LayeredTable.probeAll(files, all.stream().map(KeyProbes::nextBatch).toList());
    for (int at = 0; at < all.size(); at++) {
      all.get(at).found = rows.get(at);
    }
  }

  private LayeredTable.Lookup nextBatch() {
    List<KeyedRow> batch = new ArrayList<>();
    for (KeyedRow key; batch.size() < AT_ONCE && (key = keys.peek()) != null; ) {
      batch.add(key);
      keys.forEachAt(key, _ -> {});
    }
    wanted = RowCursor.of(batch);
    return new LayeredTable.Lookup(table, batch.stream().mapToLong(KeyedRow::hash).toArray());
  }
}
