package org.evenmatch.catalogue.publish;

import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.OverlaidRows;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Pairs old and new entities as one pass over all {@link EntityOverlap overlaps} in order would.
 *
 * <p>That pass takes every overlap that is the best of both its entities, whatever the others are.
 * Nearly all pairs are such, and are found in parallel. Only the overlaps between the entities that
 * are left go through one task, which keeps a bit for each of those entities.
 */
final class GreedyPairing {
  private static final ShardRange ONE = new ShardRange(0, 1);

  private GreedyPairing() {}

  /**
   * Runs the stages. Returns those that send overlaps to the shards of their new entities, which
   * are the first partitions. Each old entity has one that is paired, or its best, or both.
   */
  static List<Stage<?>> run(PublishStages stages, Stage<?> sent, ShardRange members) {
    ShardRange shards = new ShardRange(0, members.count());
    Stage<Long> counted =
        stages.receive(
            "overlaps",
            Long.class,
            List.of(new PublishStages.Sent(sent, members)),
            shard -> new Count(members.first() + shard, shards));
    Stage<Long> chosen =
        stages.receive(
            "choose",
            Long.class,
            List.of(new PublishStages.Sent(counted, shards)),
            shard -> new Choose(shard, shards));
    if (PublishStages.sum(chosen) == 0) {
      return List.of(chosen);
    }
    Stage<Long> left =
        stages.receive(
            "unpaired",
            Long.class,
            List.of(new PublishStages.Sent(chosen, shards)),
            shard -> new FindUnpaired(shard, shards));
    if (PublishStages.sum(left) == 0) {
      return List.of(chosen);
    }
    return List.of(
        chosen,
        stages.receive(
            "settle",
            Long.class,
            List.of(new PublishStages.Sent(left, ONE)),
            _ -> new Settle(shards)));
  }

  /** Counts the overlaps of some new entities, and sends them to their old ones. */
  record Count(int partition, ShardRange shards) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, shards.end());
      try (RowSorter sorter = new RowSorter(context)) {
        RowCursor members = sorter.addInput(0, partition).sorted();
        for (KeyedRow entity; (entity = members.peek()) != null; ) {
          count(members, entity, out);
        }
      }
      return out.sent();
    }

    private void count(RowCursor members, KeyedRow entity, RowSender out) {
      // It holds the best overlap so far, and the latest until one of the two is sent.
      TreeSet<KeyedRow> best = new TreeSet<>();
      SharedRecords shared =
          new SharedRecords(
              (old, count) -> {
                best.add(
                    new EntityOverlap(count, old.entity(), old.founder(), entity.key(), 0, 0, 0)
                        .under(ByteSlice.EMPTY));
                if (best.size() > 1) {
                  send(EntityOverlap.of(best.removeLast()), out);
                }
              });
      members.forEachAt(entity, row -> shared.add(TouchedMember.of(row)));
      shared.finish();
      best.forEach(row -> send(EntityOverlap.of(row).marked(EntityOverlap.BEST_OF_NEW), out));
    }

    private void send(EntityOverlap overlap, RowSender out) {
      out.send(shards, overlap.under(overlap.old().key()));
    }
  }

  /**
   * Pairs the old entities whose best overlap is also the new entity's best, and passes on all
   * overlaps of the others. Returns how many of those overlaps may still pair.
   */
  record Choose(int shard, ShardRange shards) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, shards.end());
      long open = 0;
      long number = shard;
      try (RowSorter sorter = new RowSorter(context)) {
        RowCursor overlaps = sorter.addInput(0, shard).sorted();
        for (KeyedRow old; (old = overlaps.peek()) != null; ) {
          EntityOverlap best = EntityOverlap.of(old);
          if (best.shared() > 0 && best.is(EntityOverlap.BEST_OF_NEW)) {
            out.send(shards, best.marked(EntityOverlap.PAIRED).under(best.first()));
            overlaps.forEachAt(old, _ -> {});
            continue;
          }
          int mark = EntityOverlap.BEST_OF_OLD;
          for (KeyedRow row; (row = overlaps.takeAt(old)) != null; mark = 0) {
            EntityOverlap overlap = EntityOverlap.of(row);
            out.send(shards, overlap.marked(mark).numbered(number, 0).under(overlap.first()));
            open += Long.signum(overlap.shared());
          }
          number += shards.count();
        }
      }
      return open;
    }
  }

  /** Passes on the overlaps of the new entities that are not paired yet, and counts them. */
  record FindUnpaired(int shard, ShardRange shards) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, ONE.end());
      try (RowSorter pairedRows = new RowSorter(context);
          RowSorter openRows = new RowSorter(context)) {
        RowSender.receive(
            context,
            0,
            shard,
            row -> {
              EntityOverlap overlap = EntityOverlap.of(row);
              if (overlap.is(EntityOverlap.PAIRED)) {
                pairedRows.add(row.with(ByteSlice.EMPTY));
              } else if (overlap.shared() > 0) {
                openRows.add(row);
              }
            });
        RowCursor open =
            new OverlaidRows(pairedRows.sorted(), openRows.sorted()).withoutTombstones();
        long number = shard;
        for (KeyedRow entity; (entity = open.peek()) != null; number += shards.count()) {
          for (KeyedRow row; (row = open.takeAt(entity)) != null; ) {
            EntityOverlap overlap = EntityOverlap.of(row);
            out.send(ONE, overlap.numbered(overlap.oldNumber(), number).under(ByteSlice.EMPTY));
          }
        }
      }
      return out.sent();
    }
  }

  /** Takes the remaining overlaps in order, and pairs those whose entities are both free. */
  record Settle(ShardRange shards) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, shards.end());
      BitSet oldPaired = new BitSet();
      BitSet newPaired = new BitSet();
      try (RowSorter sorter = new RowSorter(context)) {
        sorter
            .addInput(0, ONE.first())
            .sorted()
            .forEach(
                row -> {
                  EntityOverlap overlap = EntityOverlap.of(row);
                  if (!oldPaired.get(overlap.oldNumber()) && !newPaired.get(overlap.newNumber())) {
                    oldPaired.set(overlap.oldNumber());
                    newPaired.set(overlap.newNumber());
                    out.send(shards, overlap.marked(EntityOverlap.PAIRED).under(overlap.first()));
                  }
                });
      }
      return out.sent();
    }
  }
}
