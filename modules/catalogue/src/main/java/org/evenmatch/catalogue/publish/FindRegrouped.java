package org.evenmatch.catalogue.publish;

import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.catalogue.table.RowSender;
import org.evenmatch.catalogue.table.RowSorter;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Finds the <em>regrouped</em> records of one part: those that are new or removed, or whose entity
 * has another first record. Returns their number.
 *
 * <p>An entity differs from every published one only if a regrouped record had or has its first
 * record. Those first records' ids are the <em>touched</em> ones.
 */
record FindRegrouped(EntityPart part, LayeredTable published) implements Work<Long> {
  /** The regrouped records in order, each with its new first record, or as a tombstone. */
  static final ShardRange REGROUPED = new ShardRange(0, 1);

  static final ShardRange TOUCHED = REGROUPED.then(1);

  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, TOUCHED.end());
    long regrouped = 0;
    try (RowSorter sorter = new RowSorter(context)) {
      part.read(context, sorter::add);
      RowCursor later = sorter.sorted();
      RowCursor earlier = published.read(context.files(), part.span());
      for (KeyedRow id; (id = RowCursor.first(earlier, later)) != null; ) {
        KeyedRow before = earlier.takeAt(id);
        KeyedRow after = later.takeAt(id);
        ByteSlice oldFirst = before == null ? ByteSlice.EMPTY : RecordEntry.of(before).first();
        ByteSlice newFirst = after == null ? ByteSlice.EMPTY : after.value();
        if (!oldFirst.equals(newFirst)) {
          regrouped++;
          out.send(REGROUPED, id.with(newFirst));
          touch(oldFirst, out);
          touch(newFirst, out);
        }
      }
    }
    return regrouped;
  }

  private static void touch(ByteSlice first, RowSender out) {
    if (!first.isEmpty()) {
      out.send(TOUCHED, new KeyedRow(first, ByteSlice.EMPTY));
    }
  }
}
