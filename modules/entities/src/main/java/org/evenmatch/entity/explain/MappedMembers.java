package org.evenmatch.entity.explain;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.stored.EntitySet;

/** Numbers the members of an entity or a component of any size, outside the heap. */
final class MappedMembers {
  static final int ABSENT = -1;

  /** The most members that are on the heap together. */
  static final int PAGE_MEMBERS = 100_000;

  private final CheckedTable text;
  private final CheckedTable starts;

  /** An open-addressing table of each member's number plus one. */
  private final CheckedTable slots;

  private final long slotCount;
  private int size;

  /** {@code members} runs twice, and gives the same distinct ids each time. */
  MappedMembers(RunSpool spool, Consumer<Consumer<IdView>> members) {
    LongSummaryStatistics lengths = new LongSummaryStatistics();
    members.accept(id -> lengths.accept(id.length));
    text = spool.allocate(lengths.getSum());
    starts = spool.allocate((lengths.getCount() + 1) * Long.BYTES);
    slotCount = 2 * lengths.getCount() + 1;
    slots = spool.allocate(slotCount * Integer.BYTES);
    members.accept(this::add);
  }

  private void add(IdView id) {
    long start = start(size);
    text.write(start, id.bytes, id.start, id.length);
    size = Math.incrementExact(size);
    starts.setLong(size, start + id.length);
    slots.setInt(slotOf(id), size);
  }

  int size() {
    return size;
  }

  String id(int number) {
    return new String(bytes(number), StandardCharsets.UTF_8);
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
          bytes += EntitySet.MEMBER_BYTES + start(next + 1) - start(next);
        }
      }
      found = search.apply(page);
    }
    return found;
  }

  /** The slot that has the id, or else the free one where it belongs. */
  private long slotOf(IdView id) {
    byte[] wanted = Arrays.copyOfRange(id.bytes, id.start, id.start + id.length);
    long slot = Long.remainderUnsigned(id.hash(), slotCount);
    for (int number;
        (number = numberIn(slot)) != ABSENT && !Arrays.equals(bytes(number), wanted); ) {
      slot = (slot + 1) % slotCount;
    }
    return slot;
  }

  private int numberIn(long slot) {
    return slots.getInt(slot) - 1;
  }

  private byte[] bytes(int number) {
    long start = start(number);
    return text.read(start, (int) (start(number + 1) - start));
  }

  private long start(int number) {
    return starts.getLong(number);
  }
}
