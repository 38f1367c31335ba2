package org.evenmatch.entity.repair;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.stored.ComponentWalk;
import org.evenmatch.entity.stored.EntityTables;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Finds the stored components of some touched ids, and sends the hash of each id with a label that
 * all ids of its component get. Only small components are walked to their ends. All others share
 * the label {@link #LARGE}.
 *
 * @param first the first of the {@code count} partitions of {@link SendTouched} that it reads
 */
public record LabelTouched(EntityTables.Carried tables, int first, int count, Budget.Limits limits)
    implements Work<Long> {
  /** Those that follow the first. */
  public static final int PARTITIONS = 256;

  static final long LARGE = 0;

  /** Each further ring of a giant costs calls, and ends with hundreds of entities. */
  private static final int MOST_WALKED = 32;

  private static final int BYTES_EACH = 32;

  static void send(ByteSlice id, RecordWriter out) {
    new Touched(Touched.Cause.CHANGED, List.of(id))
        .send(out, 1 + HashSpan.partOf(id.hash(), PARTITIONS));
  }

  @Override
  public Long run(TaskContext context) {
    return Budget.within(context, limits, budget -> label(context, budget));
  }

  private long label(TaskContext context, Budget budget) {
    RecordWriter out = new RecordWriter(context.output(1));
    EntityTables opened = tables.open(context);
    TouchedIds touched = new TouchedIds(context, first, count, budget);
    ComponentWalk walk = new ComponentWalk(context.files(), opened);
    LongArrayList hashes = new LongArrayList();
    IntArrayList entities = new IntArrayList();
    touched.forEach(
        context.files(),
        opened,
        (id, entity) -> {
          if (entity != null) {
            hashes.add(id.hash());
            entities.add(walk.reach(entity));
          }
        });
    Components components = new Components();
    components.growTo(walk.size());
    ComponentWalk.Visitor joining =
        (entity, _, neighbour) -> {
          if (neighbour >= 0) {
            components.growTo(walk.size());
            components.unite(entity, neighbour);
            budget.holdAtLeast(
                2 * touched.heapBytes() + 2 * walk.heapBytes() + (long) BYTES_EACH * walk.size());
          }
        };
    while (walk.step(components::isSmall, joining)) {
      context.progress(0);
    }
    long[] least = new long[walk.size()];
    Arrays.fill(least, Long.MAX_VALUE);
    for (int entity = 0; entity < walk.size(); entity++) {
      int root = components.sets.root(entity);
      least[root] =
          components.isSmall(root) ? Math.min(least[root], walk.id(entity).hash()) : LARGE;
    }
    for (int at = 0; at < hashes.size(); at++) {
      out.bytes.writeLong(hashes.getLong(at));
      out.bytes.writeLong(least[components.sets.root(entities.getInt(at))]);
      out.send(0);
    }
    return out.count();
  }

  /** Sets of entities that know their sizes. */
  private static final class Components {
    private final UnionFind sets = new UnionFind();
    private final IntArrayList sizes = new IntArrayList();

    void growTo(int count) {
      sets.growTo(count);
      while (sizes.size() < count) {
        sizes.add(1);
      }
    }

    void unite(int one, int other) {
      int a = sets.root(one);
      int b = sets.root(other);
      if (a != b) {
        sets.unite(a, b);
        sizes.set(Math.min(a, b), sizes.getInt(a) + sizes.getInt(b));
      }
    }

    boolean isSmall(int entity) {
      return sizes.getInt(sets.root(entity)) <= MOST_WALKED;
    }
  }
}
