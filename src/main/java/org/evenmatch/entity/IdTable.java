package org.evenmatch.entity;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.evenmatch.base.ByteWriter;

/** Numbers distinct ids from zero, in the order in which they are first added. */
final class IdTable {
  static final int ABSENT = -1;

  /** About what an entry costs beside its bytes, with the arrays that its users keep. */
  static final int ENTRY_BYTES = 40;

  private final ByteWriter bytes = new ByteWriter();
  private final IntArrayList starts = IntArrayList.of(0);
  private final Id probe = new Id();

  /** Open addressing. A slot holds the hash's lower half above the entry's number plus one. */
  private long[] slots = new long[1024];

  int size() {
    return starts.size() - 1;
  }

  long heapBytes() {
    return bytes.size() + (long) size() * ENTRY_BYTES;
  }

  int find(Id id) {
    return (int) slots[slotOf(id, (int) id.hash())] - 1;
  }

  int add(Id id) {
    int hash = (int) id.hash();
    int slot = slotOf(id, hash);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    bytes.write(id.bytes, id.start, id.length);
    starts.add(bytes.size());
    slots[slot] = (long) hash << 32 | size();
    if (size() > slots.length / 3 * 2) {
      grow();
    }
    return size() - 1;
  }

  /** Points a view at an entry. */
  Id get(int number, Id view) {
    int start = starts.getInt(number);
    return view.set(bytes.array(), start, starts.getInt(number + 1) - start);
  }

  /** The entry that comes first in UTF-8 byte order. */
  int first(int a, int b) {
    byte[] all = bytes.array();
    int order =
        Arrays.compareUnsigned(
            all,
            starts.getInt(a),
            starts.getInt(a + 1),
            all,
            starts.getInt(b),
            starts.getInt(b + 1));
    return order <= 0 ? a : b;
  }

  void clear() {
    bytes.truncate(0);
    starts.size(1);
    Arrays.fill(slots, 0);
  }

  private int slotOf(Id id, int hash) {
    int mask = slots.length - 1;
    int slot = hash & mask;
    while (slots[slot] != 0
        && !((int) (slots[slot] >>> 32) == hash && get((int) slots[slot] - 1, probe).same(id))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >>> 32) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }
}
