package org.evenmatch.entity;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * The first link of each vertex. A link's three ids lie side by side, so a lookup costs two cache
 * misses.
 */
final class LinkTable {
  private final ByteWriter links = new ByteWriter();
  private int size;

  /** Open addressing. A slot holds the hash's lower half above the link's offset plus one. */
  private long[] slots = new long[1024];

  /** Keeps the link if its vertex is new. Otherwise returns false, with {@code known} set. */
  boolean add(Link link, Link known) {
    int hash = (int) link.vertex.hash();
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

  /** Sets {@code known} to the vertex's link, if it has one. */
  boolean find(Id vertex, Link known) {
    return slots[slotOf(vertex, (int) vertex.hash(), known)] != 0;
  }

  private int slotOf(Id vertex, int hash, Link known) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      if ((int) (slots[slot] >>> Integer.SIZE) == hash) {
        int offset = (int) slots[slot] - 1;
        known.read(new ByteReader(links.array(), offset, links.size() - offset));
        if (known.vertex.same(vertex)) {
          break;
        }
      }
    }
    return slot;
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
