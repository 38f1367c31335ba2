package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;
import org.evenmatch.entity.rows.RecordView;

/**
 * The sources that each entity has. It takes up to 30 bytes a member, as a set for each would
 * outgrow what {@link OwnerMemory} allows for. An entity is named by one of its members.
 */
final class EntitySources {
  private final int[] sourceOf;

  /** A ring for each entity: the member that names it, and one member of each other source. */
  private final int[] next;

  private final LongSet held;

  /** Starts with each member alone. */
  EntitySources(int[] sources) {
    int count =
        (int) IntStream.of(sources).filter(source -> source != RecordView.NO_SOURCE).count();
    // Most jobs have none, and then nothing is kept.
    sourceOf = count == 0 ? new int[0] : sources;
    held = new LongOpenHashSet(count);
    IntStream.range(0, sourceOf.length)
        .filter(this::hasSource)
        .forEach(member -> held.add(entry(member, member)));
    next = IntStream.range(0, sourceOf.length).toArray();
  }

  boolean isEmpty(int entity) {
    return held.isEmpty() || (next[entity] == entity && !hasSource(entity));
  }

  /** It goes round both rings at once, and so ends with the shorter. */
  boolean share(int a, int b) {
    if (isEmpty(a)) {
      return false;
    }
    int ofA = a;
    int ofB = b;
    do {
      if (has(b, ofA) || has(a, ofB)) {
        return true;
      }
      ofA = next[ofA];
      ofB = next[ofB];
    } while (ofA != a && ofB != b);
    return false;
  }

  void absorb(int kept, int gone) {
    if (isEmpty(gone)) {
      return;
    }
    int member = gone;
    do {
      int following = next[member];
      if (hasSource(member) && held.remove(entry(gone, member)) && held.add(entry(kept, member))) {
        next[member] = next[kept];
        next[kept] = member;
      }
      member = following;
    } while (member != gone);
  }

  /** Whether an entity has a member's source. */
  private boolean has(int entity, int member) {
    return hasSource(member) && held.contains(entry(entity, member));
  }

  private boolean hasSource(int member) {
    return sourceOf[member] != RecordView.NO_SOURCE;
  }

  private long entry(int entity, int member) {
    return (long) entity << Integer.SIZE | sourceOf[member];
  }
}
