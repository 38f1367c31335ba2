package org.evenmatch.catalogue.publish;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.catalogue.RenamedIds;
import org.evenmatch.entity.stored.KeyProbes;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Gives each id of one shard the published entry of the record that now has it. Where several
 * published records claim an id, the one that took it last wins, and the others are displaced.
 *
 * @param entries the shards of the {@link RenamedRecords#entries}
 * @param leads those of the {@link RenamedIds}
 * @param heirs those of the {@link RenamedRecords#heirs}
 */
record MoveEntries(
    long issue, int partition, ShardRange entries, ShardRange leads, ShardRange heirs)
    implements Work<Long> {
  /** Sends one part's traces to their last ids, with their origins' published entries. */
  record Claim(int part, LayeredTable published, ShardRange shards) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, shards.end());
      try (RowSorter sorter = new RowSorter(context);
          RowSorter origins = new RowSorter(context)) {
        RowCursor earlier =
            new KeyProbes(context.files(), published, origins.addInput(0, part).sorted());
        RowCursor traces = sorter.addInput(0, part).sorted();
        for (KeyedRow origin; (origin = traces.peek()) != null; traces.forEachAt(origin, _ -> {})) {
          ComposeRenamings.Trace trace = ComposeRenamings.Trace.of(origin);
          boolean heir = RenamedIds.isHeir(origin.key());
          if (heir && trace.displaced() != Integer.MAX_VALUE) {
            continue;
          }
          earlier.skipTo(origin);
          KeyedRow entry = earlier.takeAt(origin);
          ByteWriter value = new ByteWriter(64);
          value.writeInt(Integer.reverseBytes(~trace.displaced()));
          origin.key().write(value);
          (entry == null ? ByteSlice.EMPTY : entry.value()).write(value);
          out.send(shards, new KeyedRow(trace.id(), ByteSlice.of(value)));
          if (!heir && !trace.id().equals(origin.key())) {
            out.send(shards, origin.with(ByteSlice.EMPTY));
          }
        }
      }
      return out.sent();
    }
  }

  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, heirs.end());
    try (RowSorter sorter = new RowSorter(context)) {
      RowCursor claims = sorter.addInput(0, partition).sorted();
      for (KeyedRow id; (id = claims.peek()) != null; ) {
        // A tombstone says that the id's own record has left it, and sorts first.
        boolean left = id.isTombstone() && claims.take() != null;
        KeyedRow last = claims.isAt(id) ? claims.peek() : null;
        boolean won = false;
        boolean passed = false;
        for (KeyedRow claim; (claim = claims.takeAt(id)) != null; passed = true) {
          won |= move(claim, won, passed, out);
        }
        if (left && !won) {
          out.send(entries, id);
          if (last != null) {
            ByteReader in = last.value().reader();
            in.skip(Integer.BYTES);
            out.send(heirs, id.with(ByteSlice.read(in)));
          }
        }
      }
    }
    return out.sent();
  }

  /** Returns whether the claim is of a published record. */
  private boolean move(KeyedRow claim, boolean displaced, boolean passed, RowSender out) {
    ByteReader in = claim.value().reader();
    in.skip(Integer.BYTES);
    KeyedRow entry = new KeyedRow(ByteSlice.read(in), ByteSlice.read(in));
    ByteSlice id = displaced ? RenamedIds.displaced(entry.key(), issue) : claim.key();
    if (!id.equals(entry.key())) {
      out.send(
          leads,
          RenamedIds.row(
              entry.key(), issue, displaced ? ByteSlice.EMPTY : id, passed && !displaced));
      if (!entry.isTombstone()) {
        out.send(entries, RenamedRecords.row(id, RecordEntry.of(entry), entry.key()));
      }
    }
    return !entry.isTombstone();
  }
}
