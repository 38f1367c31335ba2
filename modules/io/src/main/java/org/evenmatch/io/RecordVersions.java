package org.evenmatch.io;

import com.dynatrace.hash4j.hashing.HashValue128;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.index.StrongHash;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.OaiPage;
import org.jspecify.annotations.Nullable;

/**
 * The newest version of each record that a batch's harvests have given so far. It is a hash table
 * outside the heap, and in a temporary file once it is large.
 */
final class RecordVersions implements AutoCloseable {
  /**
   * How many of a page's records had come before.
   *
   * @param inList since the last page that ended a list
   */
  record Repeats(long inList, long anywhere) {}

  // The words of a slot. The last has the response's date over the list's number, which is never 0.
  private static final int HASH = 0;
  private static final int CHECK = 1;
  private static final int DATESTAMP = 2;
  private static final int SEEN = 3;
  private static final int WORDS = 4;
  private static final int LIST_BITS = 24;
  private static final long LISTS = (1L << LIST_BITS) - 1;
  private static final int FIRST_SLOTS = 256;

  private final Path scratch;
  private RunSpool spool;

  /** Made for the first harvested record, as freeing it needs a handshake with every thread. */
  private @Nullable CheckedTable table;

  private long slots;
  private long size;
  private long list = 1;
  private long repeatsInList;
  private long repeats;
  private boolean hasTies;

  RecordVersions(Path scratch) {
    this.scratch = scratch;
    spool = new RunSpool(scratch);
  }

  /** Notes a version, and returns false if a newer one has come. Of equals, the later one wins. */
  boolean isLatest(OaiHeader header) {
    if (4 * size >= 3 * slots) {
      grow();
    }
    byte[] name = header.identifier().getBytes(StandardCharsets.UTF_8);
    HashValue128 hash = StrongHash.of(name, 0, name.length);
    long slot = find(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    long seen = get(slot, SEEN);
    int order = 1;
    if (seen == 0) {
      size++;
      set(slot, HASH, hash.getMostSignificantBits());
      set(slot, CHECK, hash.getLeastSignificantBits());
    } else {
      repeats++;
      repeatsInList += (seen & LISTS) == list ? 1 : 0;
      order = compare(header.datestamp(), get(slot, DATESTAMP));
      // Many servers give only the day of a change.
      order = order != 0 ? order : compare(header.responseDate(), seen >> LIST_BITS);
      hasTies |= order == 0;
    }
    if (order >= 0) {
      set(slot, DATESTAMP, header.datestamp());
    }
    set(slot, SEEN, (order >= 0 ? header.responseDate() << LIST_BITS : seen & ~LISTS) | list);
    return order >= 0;
  }

  private static int compare(long time, long other) {
    return time == OaiHeader.UNDATED || other == OaiHeader.UNDATED ? 0 : Long.compare(time, other);
  }

  /** Ends the page whose records came last. */
  Repeats endPage(OaiPage page) {
    Repeats found = new Repeats(repeatsInList, repeats);
    repeatsInList = 0;
    repeats = 0;
    list = page.next().isEmpty() ? list % LISTS + 1 : list;
    return found;
  }

  /** The different records so far. */
  long size() {
    return size;
  }

  /** Whether only their order has decided between some versions. */
  boolean hasTies() {
    return hasTies;
  }

  /** The slot with this hash, or else the free one for it. */
  private long find(long hash, long check) {
    long slot = hash & (slots - 1);
    while (get(slot, SEEN) != 0 && (get(slot, HASH) != hash || get(slot, CHECK) != check)) {
      slot = (slot + 1) & (slots - 1);
    }
    return slot;
  }

  private void grow() {
    try (RunSpool _ = spool) {
      CheckedTable old = table;
      long end = slots * WORDS;
      spool = new RunSpool(scratch);
      slots = Math.max(FIRST_SLOTS, 2 * slots);
      table = spool.allocate(slots * WORDS * Long.BYTES);
      for (long at = 0; old != null && at < end; at += WORDS) {
        if (old.getLong(at + SEEN) != 0) {
          long slot = find(old.getLong(at + HASH), old.getLong(at + CHECK));
          for (int word = 0; word < WORDS; word++) {
            set(slot, word, old.getLong(at + word));
          }
        }
      }
    }
  }

  private long get(long slot, int word) {
    return Objects.requireNonNull(table).getLong(slot * WORDS + word);
  }

  private void set(long slot, int word, long value) {
    Objects.requireNonNull(table).setLong(slot * WORDS + word, value);
  }

  @Override
  public void close() {
    spool.close();
  }
}
