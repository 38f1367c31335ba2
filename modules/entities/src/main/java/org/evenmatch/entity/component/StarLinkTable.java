package org.evenmatch.entity.component;

import java.util.Arrays;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.task.TaskContext;

/**
 * The first link of each vertex. A link's three ids lie side by side, so a lookup costs two cache
 * misses.
 */
public final class StarLinkTable {
  private static final int AHEAD = 32;

  private final long[] hashes = new long[AHEAD];
  private final int[] upcoming = new int[AHEAD];

  /** Keeps the compiler from dropping the reads that only fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  private final ByteWriter links = new ByteWriter();
  private int size;

  /** Open addressing. A slot holds the hash's lower half above the link's offset plus one. */
  private long[] slots = new long[1024];

  /** Keeps the link if its vertex is new. Otherwise returns false, with {@code known} set. */
  boolean add(StarLink link, long vertexHash, StarLink known) {
    int hash = (int) vertexHash;
    int slot = slotOf(link.vertex, hash, known);
    if (slots[slot] != 0) {
      return false;
    }
    slots[slot] = (long) hash << Integer.SIZE | (links.size() + 1);
    link.write(links);
    if (++size > slots.length / 2) {
      grow();
    }
    return true;
  }

  /** Adds the links of a partition. */
  public void addAll(TaskContext.Partitions input, int partition) {
    StarLink link = new StarLink();
    StarLink known = new StarLink();
    forEach(input, partition, link::read, hash -> add(link, hash, known));
  }

  void clear() {
    Arrays.fill(slots, 0);
    links.truncate(0);
    size = 0;
  }

  /** Takes the links of another table in place of its own. */
  void copy(StarLinkTable other) {
    slots = other.slots.clone();
    links.truncate(0);
    links.write(other.links.array(), 0, other.links.size());
    size = other.size;
  }

  /** Sets {@code known} to the vertex's link, if it has one. */
  public boolean find(IdView vertex, long vertexHash, StarLink known) {
    return slots[slotOf(vertex, (int) vertexHash, known)] != 0;
  }

  /** Runs an action with {@code known} set to each link whose vertex's hash has this lower half. */
  void forEachWithHash(int hash, StarLink known, Runnable action) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (read(slot, hash, known)) {
        action.run();
      }
    }
  }

  /**
   * Runs an action after each record of a partition. It first touches what looking up the next few
   * records' vertices will need, so that their cache misses overlap.
   *
   * @param next reads a record and returns its vertex; it is called twice for each
   * @param action gets that vertex's hash
   */
  void forEach(
      TaskContext.Partitions input,
      int partition,
      Function<ByteReader, IdView> next,
      LongConsumer action) {
    input.read(partition, in -> forEach(in, next, action));
  }

  private void forEach(ByteReader in, Function<ByteReader, IdView> next, LongConsumer action) {
    ByteReader ahead = new ByteReader(in.array(), in.position(), in.end() - in.position());
    while (ahead.hasMore()) {
      int count = 0;
      while (count < AHEAD && ahead.hasMore()) {
        hashes[count++] = next.apply(ahead).hash();
      }
      touch(count);
      for (int i = 0; i < count; i++) {
        var _ = next.apply(in);
        action.accept(hashes[i]);
      }
    }
  }

  private void touch(int count) {
    for (int i = 0; i < count; i++) {
      upcoming[i] = (int) slots[(int) hashes[i] & (slots.length - 1)];
    }
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += links.array()[upcoming[i]];
    }
    touched = sum;
  }

  private int slotOf(IdView vertex, int hash, StarLink known) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0 && !(read(slot, hash, known) && known.vertex.same(vertex))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Reads a slot's link if it has this hash. */
  private boolean read(int slot, int hash, StarLink known) {
    if ((int) (slots[slot] >>> Integer.SIZE) != hash) {
      return false;
    }
    int offset = (int) slots[slot] - 1;
    known.read(new ByteReader(links.array(), offset, links.size() - offset));
    return true;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }
}
