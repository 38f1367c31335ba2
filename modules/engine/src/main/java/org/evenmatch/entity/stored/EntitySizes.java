package org.evenmatch.entity.stored;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.stored.LargestEntities.Sized;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Adds up entities' records in one task, and keeps the largest entities. */
public final class EntitySizes {
  private final Dictionary entities = new Dictionary(1024);
  private final LongArrayList sizes = new LongArrayList();
  private final PriorityQueue<Sized> kept = new PriorityQueue<>(LargestEntities.RANK.reversed());
  private @Nullable Sized last;

  /** It ignores the entities that rank below {@code last}. */
  public EntitySizes(@Nullable Sized last) {
    this.last = last;
  }

  /**
   * Counts the rows that are not their entity's first, in runs of one entity. So an entity of one
   * record costs nothing, and a giant little.
   */
  public static final class Runs {
    private final ObjLongConsumer<IdView> runs;
    private final ByteWriter copy = new ByteWriter();
    private final IdView open = new IdView();
    private long rows;

    Runs(ObjLongConsumer<IdView> runs) {
      this.runs = runs;
    }

    /** Writes the runs for {@link EntitySizes#read}. */
    public static Runs sending(RecordWriter out, ToIntFunction<IdView> partition) {
      return new Runs(
          (entity, rows) -> {
            entity.write(out.bytes);
            out.bytes.writeVar(rows);
            out.send(partition.applyAsInt(entity));
          });
    }

    public void add(IdView id, IdView entity) {
      if (entity.same(id)) {
        return;
      }
      if (!entity.same(open)) {
        flush();
        copy.truncate(0);
        copy.write(entity.bytes, entity.start, entity.length);
        open.set(copy.array(), 0, copy.size());
      }
      rows++;
    }

    public void flush() {
      if (rows > 0) {
        runs.accept(open, rows);
      }
      rows = 0;
    }
  }

  /** Takes some records of an entity, other than its first. */
  void add(IdView entity, long records) {
    int number = entity.addTo(entities);
    if (number == sizes.size()) {
      sizes.add(1);
    }
    sizes.set(number, sizes.getLong(number) + records);
  }

  /** Counts the wanted entities of a partition, which must have all their runs. */
  public void read(TaskContext.Partitions input, int partition, Predicate<IdView> wanted) {
    IdView entity = new IdView();
    RecordWriter.readEach(
        input,
        partition,
        in -> {
          entity.read(in);
          long records = in.readVar();
          if (wanted.test(entity)) {
            add(entity, records);
          }
        });
    rankCounted();
  }

  /** Takes an entity whose size is known. */
  public void offer(Sized entity) {
    if (last == null || LargestEntities.RANK.compare(entity, last) <= 0) {
      kept.add(entity);
      if (kept.size() > LargestEntities.KEPT) {
        last = kept.remove();
      }
    }
  }

  public LargestEntities largest() {
    rankCounted();
    return LargestEntities.of(kept.stream());
  }

  private void rankCounted() {
    IdView entity = new IdView();
    for (int number = 0; number < sizes.size(); number++) {
      if (last == null || sizes.getLong(number) >= last.size()) {
        offer(new Sized(entity.set(entities, number).text(), sizes.getLong(number)));
      }
    }
    entities.clear();
    sizes.clear();
  }
}
