package org.evenmatch.entity.join;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.entity.split.Marks;

/** Joins numbered entities by the decisions that join whole ones, oldest first. */
public final class WholeJoins {
  /** Takes the two entities of a decision, whether they were joined or not. */
  public interface Listener {
    void accept(int left, int right, boolean forbidden);
  }

  private final BitSet joins;

  /** The entity that has each mark of a join. */
  private final Int2IntOpenHashMap ends = new Int2IntOpenHashMap();

  /** At each root of {@code entities}, the marks of the decisions that part its records. */
  private final Int2ObjectMap<IntSet> sides = new Int2ObjectOpenHashMap<>();

  private final UnionFind entities = new UnionFind();

  /** Pairs of roots that stay apart, as entities only grow. */
  private final LongSet apart = new LongOpenHashSet();

  /** Takes the numbers of the decisions. */
  public WholeJoins(BitSet joins) {
    this.joins = joins;
  }

  /** Notes that an entity has a side of one of the joins, or of a decision that parts. */
  public void add(int entity, int mark) {
    if (joins.get(Marks.decision(mark))) {
      ends.put(mark, entity);
    } else {
      sides.computeIfAbsent(entity, _ -> new IntOpenHashSet(1)).add(mark);
    }
  }

  /** Joins entities that are numbered below a count, and returns the forbidden decisions. */
  public BitSet join(int count, Listener listener) {
    entities.growTo(count);
    BitSet forbidden = new BitSet();
    for (int join = joins.nextSetBit(0); join >= 0; join = joins.nextSetBit(join + 1)) {
      // A run on some records lacks the others.
      int left = ends.getOrDefault(Marks.side(join, false), -1);
      int right = ends.getOrDefault(Marks.side(join, true), -1);
      if (left >= 0 && right >= 0) {
        forbidden.set(join, !unite(entities.root(left), entities.root(right)));
        listener.accept(left, right, forbidden.get(join));
      }
    }
    return forbidden;
  }

  /** The entities, after {@link #join}. */
  public UnionFind entities() {
    return entities;
  }

  private boolean unite(int a, int b) {
    if (a == b) {
      return true;
    }
    IntSet fewer = sides.getOrDefault(a, IntSets.EMPTY_SET);
    IntSet more = sides.getOrDefault(b, IntSets.EMPTY_SET);
    if (fewer.size() > more.size()) {
      return unite(b, a);
    }
    long pair = (long) Math.min(a, b) << Integer.SIZE | Math.max(a, b);
    if (apart.contains(pair)
        || fewer.intStream().anyMatch(mark -> more.contains(Marks.opposite(mark)))) {
      apart.add(pair);
      return false;
    }
    entities.unite(a, b);
    sides.remove(a);
    sides.remove(b);
    if (!more.isEmpty()) {
      more.addAll(fewer);
      sides.put(entities.root(a), more);
    }
    return true;
  }
}
