package org.evenmatch.catalogue.history;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.CommonValues;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** The images of an edition's {@link CommonValues}: a band under each value's hash. */
final class BandImages {
  private BandImages() {}

  static @Nullable FileRef tableOf(Catalogue.Kept edition) {
    PublishedKeys keys = edition.job().keys();
    return keys == null ? null : keys.commonValues();
  }

  /** Passes on what one table has under the values that the next one changes. */
  static void send(
      FileSource files, @Nullable FileRef table, @Nullable FileRef next, Consumer<KeyedRow> rows) {
    if (table == null || next == null || table.equals(next)) {
      return;
    }
    CommonValues.read(files, table)
        .forEachDifference(
            CommonValues.read(files, next),
            (value, band) -> {
              ByteWriter key = new ByteWriter(2 * Long.BYTES);
              key.writeLong(value.getMostSignificantBits());
              key.writeLong(value.getLeastSignificantBits());
              rows.accept(new KeyedRow(ByteSlice.of(key), ByteSlice.ofNumber(band)));
            });
  }

  /** A later table with some images laid over it. */
  static @Nullable FileRef rewind(@Nullable FileRef later, RowCursor images, TaskContext context) {
    Map<HashValue128, Integer> bands = new HashMap<>();
    images.forEach(
        row -> {
          ByteReader key = row.key().reader();
          bands.put(new HashValue128(key.readLong(), key.readLong()), (int) row.value().number());
        });
    return later == null || bands.isEmpty()
        ? later
        : CommonValues.read(context.files(), later).saveWith(bands, context.sink());
  }
}
