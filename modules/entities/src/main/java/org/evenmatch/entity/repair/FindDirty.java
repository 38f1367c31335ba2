package org.evenmatch.entity.repair;

import java.util.BitSet;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evenmatch.entity.component.IdFilter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.split.Marks;
import org.evenmatch.entity.stored.ComponentWalk;
import org.evenmatch.entity.stored.EntityRowSender;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.EntityTables;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Lists the <i>dirty</i> records: the {@link Touched} ones, and all of their stored components. It
 * sends their ids to an {@link IdFilter}, and returns their number.
 *
 * @param limits they count a nanosecond for each record
 */
public record FindDirty(EntityTables tables, Budget.Limits limits) implements Work<Long> {
  /** Each id, its entity so far or an empty id, and whether any rows lie under it. */
  public static final int LISTED = IdFilter.PARTITIONS;

  /** Announces to an {@code EntityUpdate} that the rows of the listed ids are replaced. */
  public record Announce(int shards) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      EntityRowSender out = new EntityRowSender(context, shards);
      RecordWriter.readEach(
          context.input(0),
          LISTED,
          in -> {
            ByteSlice id = ByteSlice.read(in);
            ByteSlice entity = ByteSlice.read(in);
            out.toRecords(EntityRows.replacingRecord(id, entity.isEmpty() ? null : entity));
            out.toEntities(EntityRows.replacingEntity(id, in.readByte() == 1));
          });
      return out.sent();
    }
  }

  /** Tells which decisions name a listed id, by their numbers. */
  public record KeepDirty(Map<String, int[]> marks) implements Work<int[]> {
    @Override
    public int[] run(TaskContext context) {
      Function<IdView, int[]> marksOf = Marks.byId(marks);
      BitSet dirty = new BitSet();
      IdView id = new IdView();
      RecordWriter.readEach(
          context.input(0),
          LISTED,
          in -> {
            IntStream.of(marksOf.apply(id.read(in))).map(Marks::decision).forEach(dirty::set);
            in.skip(in.readVarInt() + 1);
          });
      return dirty.stream().toArray();
    }
  }

  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(LISTED + 1));
    return Budget.within(context, limits, budget -> find(context, budget, out));
  }

  private long find(TaskContext context, Budget budget, RecordWriter out) {
    ComponentWalk walk = new ComponentWalk(context.files(), tables);
    TouchedIds touched = new TouchedIds(context, 0, 1, budget);
    touched.forEach(
        context.files(),
        tables,
        (id, entity) -> {
          if (entity == null) {
            list(id, ByteSlice.EMPTY, false, budget, out);
          } else {
            var _ = walk.reach(entity);
          }
        });
    BitSet withRows = new BitSet();
    ComponentWalk.Visitor listing =
        (entity, row, neighbour) -> {
          withRows.set(entity);
          if (neighbour < 0) {
            list(EntityRows.named(row), row.key(), false, budget, out);
          }
          budget.holdAtLeast(touched.heapBytes() + 2 * walk.heapBytes());
        };
    while (walk.step(_ -> true, listing)) {
      context.progress(0);
    }
    for (int entity = 0; entity < walk.size(); entity++) {
      list(walk.id(entity), walk.id(entity), withRows.get(entity), budget, out);
    }
    // Each went to two partitions.
    return out.count() / 2;
  }

  private static void list(
      ByteSlice id, ByteSlice entity, boolean hasRows, Budget budget, RecordWriter out) {
    budget.spend(1);
    id.write(out.bytes);
    entity.write(out.bytes);
    out.bytes.writeByte(hasRows ? 1 : 0);
    out.send(LISTED);
    IdFilter.send(IdView.of(id), 0, out);
  }
}
