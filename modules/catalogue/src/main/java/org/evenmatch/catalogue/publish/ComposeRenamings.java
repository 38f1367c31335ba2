package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.RenamedIds;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Applies one round of renamings to one shard of the ids, as the rounds before have left them.
 *
 * <p>An id that takes part gets a {@link Trace}. A trace goes on when another record takes its id,
 * because only the published records tell whether that record was a different one.
 *
 * @param last whether the traces go to the parts of their origins, and not on to another round
 */
record ComposeRenamings(int round, int partition, boolean last, ShardRange targets)
    implements Work<Long> {
  // An id's rows sort in this order.
  private static final int TAKEN = 0;
  private static final int RENAMED = 1;
  private static final int TRACE = 2;

  /**
   * The way of one id.
   *
   * @param began the first round that it has followed. Of an origin's traces, the earliest is true.
   * @param displaced the first round in which another record took its id
   */
  record Trace(int began, int displaced, ByteSlice origin, ByteSlice id) {
    static Trace of(KeyedRow row) {
      ByteReader in = row.value().reader();
      in.skip(1);
      return new Trace(
          Integer.reverseBytes(in.readInt()),
          in.readVarInt(),
          ByteSlice.readOr(row.key(), in),
          ByteSlice.readOr(row.key(), in));
    }

    KeyedRow under(ByteSlice key) {
      ByteWriter value = new ByteWriter(48);
      value.writeByte(TRACE);
      value.writeInt(Integer.reverseBytes(began));
      value.writeVar(displaced);
      origin.writeUnless(key, value);
      id.writeUnless(key, value);
      return new KeyedRow(key, ByteSlice.of(value));
    }
  }

  /** Sends each row of a renaming to its old and its new id. */
  record Send(Renaming renaming, ShardRange shards) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, shards.end());
      ByteSlice name = ByteSlice.ofNumber(ByteSlice.of(renaming.files().getFirst().name()).hash());
      renaming.forEach(
          context.files(),
          (oldId, newId) -> {
            ByteSlice next = ByteSlice.of(newId);
            ByteWriter value = new ByteWriter(32);
            value.writeByte(RENAMED);
            next.write(value);
            name.write(value);
            out.send(shards, new KeyedRow(ByteSlice.of(oldId), ByteSlice.of(value)));
            out.send(shards, new KeyedRow(next, ByteSlice.of(new byte[] {TAKEN})));
          });
      return out.sent();
    }
  }

  /**
   * Cuts renamings, which are in the order of time, into rounds in which no two name one id. One
   * that was undone at once is left out with its inverse.
   */
  static List<List<Renaming>> rounds(List<Renaming> renamings) {
    List<List<Renaming>> rounds = new ArrayList<>();
    for (Renaming next : renamings) {
      int free = rounds.size();
      while (free > 0 && rounds.get(free - 1).stream().noneMatch(next::meets)) {
        free--;
      }
      if (free == 0 || !rounds.get(free - 1).remove(next.inverse())) {
        if (free == rounds.size()) {
          rounds.add(new ArrayList<>());
        }
        rounds.get(free).add(next);
      }
    }
    rounds.removeIf(List::isEmpty);
    return rounds;
  }

  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, targets.end());
    try (RowSorter sorter = new RowSorter(context)) {
      if (round > 0) {
        var _ = sorter.addInput(1, partition);
      }
      RowCursor rows = sorter.addInput(0, partition).sorted();
      for (KeyedRow id; (id = rows.peek()) != null; ) {
        compose(rows, id, out);
      }
    }
    return out.sent();
  }

  private void compose(RowCursor rows, KeyedRow id, RowSender out) {
    boolean taken = false;
    ByteSlice next = null;
    ByteSlice renaming = ByteSlice.EMPTY;
    for (KeyedRow row; (row = rows.takeAt(id)) != null; ) {
      ByteReader in = row.value().reader();
      switch (in.readByte()) {
        case TAKEN -> taken = true;
        case RENAMED -> {
          next = ByteSlice.read(in);
          renaming = ByteSlice.read(in);
        }
        default -> send(Trace.of(row), next, taken, out);
      }
    }
    if (taken || next != null) {
      send(new Trace(round, Integer.MAX_VALUE, id.key(), id.key()), next, taken, out);
    }
    if (!taken && next != null) {
      ByteSlice heir = RenamedIds.heir(id.key(), renaming);
      send(new Trace(round, Integer.MAX_VALUE, heir, id.key()), null, false, out);
    }
  }

  private void send(Trace trace, @Nullable ByteSlice next, boolean taken, RowSender out) {
    int displaced = taken && next == null ? Math.min(round, trace.displaced) : trace.displaced;
    Trace after = new Trace(trace.began, displaced, trace.origin, next == null ? trace.id : next);
    out.send(targets, after.under(last ? after.origin : after.id));
  }
}
