package org.evenmatch.entity.repair;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongToIntFunction;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Deals the {@link Touched} ids out to so many repairs, which cannot meet: those of one component,
 * old or new, go to one. Any large components have the first repair. It knows ids only by their
 * hashes, as two that share one merely share a repair. Its second input is from {@link
 * LabelTouched}.
 */
public record GroupTouched(int repairs, Budget.Limits limits) implements Work<Long> {
  private static final int BYTES_EACH = 64;

  @Override
  public Long run(TaskContext context) {
    return Budget.within(context, limits, budget -> group(context, budget));
  }

  private long group(TaskContext context, Budget budget) {
    RecordWriter out = new RecordWriter(context.output(repairs));
    Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
    UnionFind sets = new UnionFind();
    LongToIntFunction numberOf =
        hash -> {
          int number = numbers.computeIfAbsent(hash, (long _) -> numbers.size());
          sets.growTo(numbers.size());
          budget.holdAtLeast((long) BYTES_EACH * numbers.size());
          return number;
        };
    int large = numberOf.applyAsInt(LabelTouched.LARGE);
    boolean[] anyLarge = {false};
    RecordWriter.readEach(
        context.input(1),
        0,
        in -> {
          int id = numberOf.applyAsInt(in.readLong());
          int label = numberOf.applyAsInt(in.readLong());
          sets.unite(id, label);
          anyLarge[0] |= label == large;
        });
    int firstFree = anyLarge[0] ? 1 : 0;
    Touched.forEach(
        context.input(0),
        0,
        group -> {
          int first = numberOf.applyAsInt(group.ids().getFirst().hash());
          group.ids().forEach(id -> sets.unite(first, numberOf.applyAsInt(id.hash())));
        });
    Touched.forEach(
        context.input(0),
        0,
        group -> {
          int root = sets.root(numberOf.applyAsInt(group.ids().getFirst().hash()));
          group.send(
              out,
              root == large
                  ? 0
                  : firstFree + Math.floorMod(HashCommon.mix(root), repairs - firstFree));
        });
    return out.count();
  }
}
