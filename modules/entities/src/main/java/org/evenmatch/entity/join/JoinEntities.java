package org.evenmatch.entity.join;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import org.evenmatch.base.ByteReader;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Joins the entities that {@link LocateDecided} has found, oldest decision first, and stores their
 * {@link JoinedNames}. It returns the joins that a decision to part forbids.
 *
 * @param joins the numbers of the decisions that join, as the words of a bitmap like the result
 */
public record JoinEntities(long[] joins) implements Work<long[]> {
  /** About what a row takes in all tables, beside its ids. */
  private static final int ROW_BYTES = 160;

  @Override
  public long[] run(TaskContext context) {
    Located located = new Located(BitSet.valueOf(joins));
    RecordWriter.readEach(context.input(0), 0, in -> context.needs(located.add(in)));
    BitSet forbidden = located.join();
    located.save(new JoinedNames.Writer(context.spreadingSink()));
    return forbidden.toLongArray();
  }

  /** Entities and components are both known by the numbers of their least ids. */
  private static final class Located {
    private final WholeJoins joins;
    private final Dictionary ids = new Dictionary(1024);
    private final IdView one = new IdView();
    private final IdView other = new IdView();
    private long rows;

    private final Int2IntOpenHashMap componentOf = new Int2IntOpenHashMap();
    private final BitSet split = new BitSet();

    private final UnionFind components = new UnionFind();

    Located(BitSet joins) {
      this.joins = new WholeJoins(joins);
    }

    /** Returns the heap that it needs so far. */
    long add(ByteReader in) {
      int entity = one.read(in).addTo(ids);
      int component = other.readAfter(one, in).addTo(ids);
      componentOf.put(entity, component);
      split.set(component, in.readByte() == 1);
      joins.add(entity, in.readVarInt());
      return ids.heapBytes() + ROW_BYTES * ++rows;
    }

    BitSet join() {
      components.growTo(ids.size());
      return joins.join(
          ids.size(),
          (left, right, forbidden) -> {
            components.unite(componentOf.get(left), componentOf.get(right));
            if (forbidden) {
              split.set(componentOf.get(left));
            }
          });
    }

    void save(JoinedNames.Writer names) {
      joins
          .entities()
          .forEach(
              joined -> {
                int least = joined.intStream().reduce(this::lesser).orElseThrow();
                joined
                    .intStream()
                    .filter(entity -> entity != least)
                    .forEach(entity -> names.entity(one.set(ids, entity), other.set(ids, least)));
              });
      components.forEach(
          joined -> {
            if (joined.intStream().anyMatch(split::get)) {
              int least = joined.intStream().reduce(this::lesser).orElseThrow();
              joined.forEach(each -> names.component(one.set(ids, each), other.set(ids, least)));
            }
          });
      names.finish();
    }

    private int lesser(int a, int b) {
      return one.set(ids, a).isBefore(other.set(ids, b)) ? a : b;
    }
  }
}
