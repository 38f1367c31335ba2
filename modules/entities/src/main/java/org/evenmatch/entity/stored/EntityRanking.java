package org.evenmatch.entity.stored;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.evenmatch.entity.stored.LargestEntities.Sized;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** Finds the largest entities of one shard, while rows of its table of entities pass. */
final class EntityRanking {
  /** Ranks all that a span of the table holds. */
  record Recount(LayeredTable entities, HashSpan span) implements Work<LargestEntities> {
    @Override
    public LargestEntities run(TaskContext context) {
      EntityRanking ranking = new EntityRanking(List.of(), null);
      ranking.counting(entities.read(context.files(), span)).forEach(_ -> {});
      return LargestEntities.of(ranking.largest().stream());
    }
  }

  private final Map<ByteSlice, Sized> untouched = new LinkedHashMap<>();
  private final PriorityQueue<Sized> kept = new PriorityQueue<>(LargestEntities.RANK.reversed());
  private @Nullable Sized last;

  /** It starts from an earlier ranking, and ignores the entities that rank below {@code last}. */
  EntityRanking(List<Sized> earlier, @Nullable Sized last) {
    earlier.forEach(each -> untouched.put(ByteSlice.of(each.entityId()), each));
    this.last = last;
  }

  /** Passes rows on, which replace all that their keys had. */
  RowCursor counting(RowCursor rows) {
    return new RowCursor() {
      private long size = 1;

      @Override
      protected @Nullable KeyedRow fetch() {
        KeyedRow row = rows.take();
        if (row != null) {
          size += !row.isTombstone() && EntityRows.Link.of(row) == EntityRows.Link.MEMBER ? 1 : 0;
          if (!rows.isAt(row)) {
            replace(row.key(), size);
            size = 1;
          }
        }
        return row;
      }
    };
  }

  /** After the last row, in any order. */
  List<Sized> largest() {
    untouched.values().forEach(this::offer);
    untouched.clear();
    return List.copyOf(kept);
  }

  private void replace(ByteSlice entity, long size) {
    if (!untouched.isEmpty()) {
      untouched.remove(entity);
    }
    if (size > 1 && (last == null || size >= last.size())) {
      offer(new Sized(entity.toString(), size));
    }
  }

  private void offer(Sized entity) {
    if (last == null || LargestEntities.RANK.compare(entity, last) <= 0) {
      kept.add(entity);
      if (kept.size() > LargestEntities.KEPT) {
        last = kept.remove();
      }
    }
  }
}
