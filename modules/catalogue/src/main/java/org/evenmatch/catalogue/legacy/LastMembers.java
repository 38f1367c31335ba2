package org.evenmatch.catalogue.legacy;

import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Saves the {@link EntityEntries#former} rows of one shard's ids that were retired before format 7.
 * An id's last members are those that left it in the last publication in which any did. Each record
 * that has stayed removed gets its {@link EntityEntries.Departure} too.
 *
 * @param table the shard's part of the published table of entities
 */
record LastMembers(LayeredTable table, ShardRange entities, int shard)
    implements Work<LastMembers.Saved> {
  record Saved(List<SortedTable.Outline> files) {}

  /** Sends each record to every entity that it has left, so that the latest step sorts first. */
  record SendLeavers(PublishedChanges changes, HashSpan span, ShardRange entities)
      implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      RowSender out = new RowSender(context, entities.end());
      for (int step = 0; step < changes.steps().size(); step++) {
        int place = step;
        new PublishedChanges(List.of(changes.steps().get(step)), null)
            .forEach(context.files(), span, change -> send(change, place, out));
      }
      return true;
    }

    private void send(RecordChange change, int step, RowSender out) {
      LastingId left = change.before();
      if (left != null && change.entityDiffers()) {
        send(new KeyedRow(left.key(), change.id()), step, out);
      }
      // A revert brings back the departures from before the publication that it takes back.
      if (reverts(step) || reverts(step + 1)) {
        return;
      }
      if (left == null) {
        send(new KeyedRow(EntityEntries.Departure.key(change.id()), ByteSlice.EMPTY), step, out);
      } else if (change.after() == null) {
        // Issues only order departures, and the old ones are not kept.
        send(new EntityEntries.Departure(change.id(), left, step).row(), step, out);
      }
    }

    private boolean reverts(int step) {
      return step < changes.steps().size() && changes.steps().get(step).reversed();
    }

    /** The value starts with the step's rank, whose last bit is set for a revert. */
    private void send(KeyedRow row, int step, RowSender out) {
      ByteWriter value = new ByteWriter(32);
      value.writeInt(Integer.reverseBytes(2 * ~step + (reverts(step) ? 1 : 0)));
      row.value().write(value);
      out.send(entities, row.with(ByteSlice.of(value)));
    }
  }

  @Override
  public Saved run(TaskContext context) {
    SortedTableWriter saved = new SortedTableWriter(context);
    RowCursor stored = table.read(context.files(), entities.span(shard));
    try (RowSorter sorter = new RowSorter(context);
        RowSorter out = new RowSorter(context)) {
      RowCursor leavers = sorter.addInput(0, entities.first() + shard).sorted();
      for (KeyedRow latest; (latest = leavers.peek()) != null; ) {
        stored.skipTo(latest);
        KeyedRow first = stored.takeAt(latest);
        if (EntityEntries.Departure.isKey(latest.key())) {
          if (first == null) {
            addDeparture(latest, out);
          }
        } else if (first == null || EntityEntries.isSuccessor(first.value())) {
          addFormer(leavers, latest, out);
          if (first != null) {
            out.add(first);
          }
        }
        leavers.forEachAt(latest, _ -> {});
      }
      out.sorted().forEach(saved::add);
    }
    return new Saved(saved.finish());
  }

  /** An empty value says that the record has come back. */
  private static void addDeparture(KeyedRow latest, RowSorter out) {
    ByteReader in = latest.value().reader();
    in.skip(Integer.BYTES);
    ByteSlice value = ByteSlice.read(in);
    if (!value.isEmpty()) {
      out.add(latest.with(value));
    }
  }

  private static void addFormer(RowCursor leavers, KeyedRow latest, RowSorter out) {
    LastingId id = LastingId.ofKey(latest.key());
    int rank = latest.value().reader().readInt();
    boolean reverted = (Integer.reverseBytes(rank) & 1) == 1;
    leavers.forEachAt(
        latest,
        row -> {
          ByteReader in = row.value().reader();
          if (in.readInt() == rank) {
            ByteSlice member = ByteSlice.read(in);
            out.add(
                reverted
                    ? EntityEntries.withdrawn(id, member)
                    : EntityEntries.former(id, member, 0));
          }
        });
  }
}
