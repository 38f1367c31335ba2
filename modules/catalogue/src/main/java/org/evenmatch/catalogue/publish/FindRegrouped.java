package org.evenmatch.catalogue.publish;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.KeyProbes;
import org.evenmatch.entity.stored.TaskTable;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.MergedRows;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <em>regrouped</em> records of one span: those that are new, removed or renamed, or
 * whose entity has another first record. Returns their number.
 *
 * <p>An entity differs from every published one only if a regrouped record had or has its first
 * record. Those first records' ids are the <em>touched</em> ones.
 *
 * @param records the job's table of them
 * @param renamed see {@link RenamedRecords#entries}
 * @param candidates tables that have all regrouped ids but the renamed, or null to compare all
 */
record FindRegrouped(
    HashSpan span,
    TaskTable records,
    TaskTable published,
    SortedTable renamed,
    @Nullable List<SortedTable> candidates,
    ShardRange touched)
    implements Work<Long> {
  /** The regrouped records in order, each with its new first record, or as a tombstone. */
  static final ShardRange REGROUPED = new ShardRange(0, 1);

  private static final int READ_BYTES = 64 << 10;

  /**
   * Sends the ids of the job's entities that one shard of the touched ids name, and of their
   * members.
   */
  record ListMembers(int partition, TaskTable entities, ShardRange parts) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, parts.end());
      try (RowSorter asked = new RowSorter(context);
          RowSorter firsts = new RowSorter(context)) {
        firsts.addInput(0, partition).sorted().distinct().forEach(first -> out.send(parts, first));
        new KeyProbes(
                context.files(), entities.open(context), asked.addInput(0, partition).sorted())
            .forEach(
                row -> {
                  if (EntityRows.Link.of(row) == EntityRows.Link.MEMBER) {
                    out.send(parts, new KeyedRow(EntityRows.named(row), ByteSlice.EMPTY));
                  }
                });
      }
      return out.sent();
    }
  }

  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, touched.end());
    FileSource files = context.files();
    long regrouped = 0;
    List<? extends RowCursor> both =
        read(
            files,
            List.of(records.open(context), RenamedRecords.over(published.open(context), renamed)));
    RowCursor later = both.getFirst();
    RowCursor earlier = both.getLast();
    RowCursor arrivals = RenamedRecords.read(renamed, files, span).withoutTombstones();
    for (KeyedRow id; (id = RowCursor.first(earlier, later)) != null; ) {
      KeyedRow before = earlier.takeAt(id);
      KeyedRow after = later.takeAt(id);
      ByteSlice oldFirst = before == null ? ByteSlice.EMPTY : RecordEntry.of(before).first();
      ByteSlice newFirst = after == null ? ByteSlice.EMPTY : EntityRows.named(after);
      if (arrivals.takeAt(id) != null || !oldFirst.equals(newFirst)) {
        regrouped++;
        out.send(REGROUPED, id.with(newFirst));
        touch(oldFirst, out);
        touch(newFirst, out);
      }
    }
    return regrouped;
  }

  private List<? extends RowCursor> read(FileSource files, List<LayeredTable> tables) {
    if (candidates == null) {
      return tables.stream().map(table -> table.read(files, span)).toList();
    }
    List<KeyProbes> probes =
        tables.stream().map(table -> new KeyProbes(files, table, ids(files, candidates))).toList();
    KeyProbes.begin(files, probes);
    return probes;
  }

  private RowCursor ids(FileSource files, List<SortedTable> tables) {
    return new MergedRows(
        Stream.concat(tables.stream(), Stream.of(renamed))
            .map(each -> each.read(files, span, READ_BYTES))
            .toList(),
        KeyedRow::compareKeys);
  }

  private void touch(ByteSlice first, RowSender out) {
    if (!first.isEmpty()) {
      out.send(touched, new KeyedRow(first, ByteSlice.EMPTY));
    }
  }
}
