package org.evenmatch.entity.explain;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.stored.EntitySet;

/** Numbers the members of an entity or a component of any size, outside the heap. */
final class MappedMembers {
  static final int ABSENT = -1;

  /** The most members that are on the heap together. */
  static final int PAGE_MEMBERS = 100_000;

  private final MemorySegment text;
  private final MemorySegment starts;

  /** An open-addressing table of each member's number plus one. */
  private final MemorySegment slots;

  private int size;

  /** {@code members} runs twice, and gives the same distinct ids each time. */
  MappedMembers(RunSpool spool, Consumer<Consumer<IdView>> members) {
    LongSummaryStatistics lengths = new LongSummaryStatistics();
    members.accept(id -> lengths.accept(id.length));
    text = spool.allocate(lengths.getSum());
    starts = spool.allocate((lengths.getCount() + 1) * Long.BYTES);
    slots = spool.allocate((2 * lengths.getCount() + 1) * Integer.BYTES);
    members.accept(this::add);
  }

  private void add(IdView id) {
    long start = start(size);
    MemorySegment.copy(id.bytes, id.start, text, JAVA_BYTE, start, id.length);
    size = Math.incrementExact(size);
    starts.setAtIndex(JAVA_LONG_UNALIGNED, size, start + id.length);
    slots.setAtIndex(JAVA_INT_UNALIGNED, slotOf(id), size);
  }

  int size() {
    return size;
  }

  String id(int number) {
    return new String(bytes(number).toArray(JAVA_BYTE), StandardCharsets.UTF_8);
  }

  /** The member's number, or {@link #ABSENT}. */
  int number(String id) {
    return numberIn(slotOf(IdView.of(id)));
  }

  boolean contains(String id) {
    return number(id) != ABSENT;
  }

  /**
   * Searches up to so many members, page by page, until a page gives something.
   *
   * @param first the member with which each page starts
   */
  <T> Optional<T> find(String first, long most, Function<List<String>, Optional<T>> search) {
    Optional<T> found = Optional.empty();
    long end = Math.min(size, most);
    for (int next = 0; next < end && found.isEmpty(); ) {
      List<String> page = new ArrayList<>(List.of(first));
      for (long bytes = 0;
          next < end && page.size() < PAGE_MEMBERS && bytes < EntitySet.MOST_LIST_BYTES;
          next++) {
        String id = id(next);
        if (!id.equals(first)) {
          page.add(id);
          bytes += EntitySet.MEMBER_BYTES + bytes(next).byteSize();
        }
      }
      found = search.apply(page);
    }
    return found;
  }

  /** The slot that has the id, or else the free one where it belongs. */
  private long slotOf(IdView id) {
    MemorySegment wanted = MemorySegment.ofArray(id.bytes).asSlice(id.start, id.length);
    long count = slots.byteSize() / Integer.BYTES;
    long slot = Long.remainderUnsigned(id.hash(), count);
    while (numberIn(slot) != ABSENT && bytes(numberIn(slot)).mismatch(wanted) >= 0) {
      slot = (slot + 1) % count;
    }
    return slot;
  }

  private int numberIn(long slot) {
    return slots.getAtIndex(JAVA_INT_UNALIGNED, slot) - 1;
  }

  private MemorySegment bytes(int number) {
    return text.asSlice(start(number), start(number + 1) - start(number));
  }

  private long start(int number) {
    return starts.getAtIndex(JAVA_LONG_UNALIGNED, number);
  }
}
