package org.evenmatch.entity.split;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The conflict classes that each entity holds. Only a large entity keeps a set of them, as one for
 * each member would take more than all else together. An entity is named by one of its members.
 */
final class EntityClasses {
  private final int[] classOf;

  /** The joiner's ring of each entity's members. */
  private final int[] next;

  private final @Nullable GrowingSet[] kept;
  private final BitSet withAny = new BitSet();

  /** Starts with each member alone. */
  EntityClasses(int[] classOf, int[] next) {
    this.classOf = classOf;
    this.next = next;
    for (int member = 0; member < classOf.length; member++) {
      withAny.set(member, classOf[member] != EntityJoiner.NO_CLASS);
    }
    kept = new GrowingSet[withAny.isEmpty() ? 0 : classOf.length];
  }

  boolean isEmpty(int entity) {
    return !withAny.get(entity);
  }

  /** Those of an entity that has some. A small one's are put into the spare set. */
  GrowingSet of(int entity, GrowingSet spare) {
    GrowingSet own = kept[entity];
    if (own != null) {
      return own;
    }
    spare.clear();
    addTo(spare, entity);
    return spare;
  }

  /** Call this before the rings are joined into one of so many members. */
  void absorb(int entity, int gone, int members) {
    if (isEmpty(entity) && isEmpty(gone)) {
      return;
    }
    if (members > GrowingSet.UNHASHED) {
      int larger = keptSize(entity) < keptSize(gone) ? gone : entity;
      GrowingSet all = kept[larger];
      if (all == null) {
        all = of(larger, new GrowingSet());
      }
      addTo(all, larger == gone ? entity : gone);
      kept[entity] = all;
      kept[gone] = null;
    }
    withAny.set(entity);
  }

  private int keptSize(int entity) {
    GrowingSet own = kept[entity];
    return own == null ? 0 : own.size();
  }

  private void addTo(GrowingSet set, int entity) {
    GrowingSet own = kept[entity];
    if (own != null) {
      for (int i = 0; i < own.size(); i++) {
        set.add(own.get(i));
      }
    } else if (!isEmpty(entity)) {
      int member = entity;
      do {
        if (classOf[member] != EntityJoiner.NO_CLASS) {
          set.add(classOf[member]);
        }
        member = next[member];
      } while (member != entity);
    }
  }
}
