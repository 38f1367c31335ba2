package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.task.TaskContext;

/** Numbered records in scratch partitions, one for each page. The last pages stay on the heap. */
final class SpilledRecords implements AutoCloseable {
  private static final int LEAST_PAGE_BYTES = 4 << 10;

  /** Each block of a scratch has an entry for every partition. */
  private static final int MOST_PAGES = 1 << 14;

  private static final int CACHE_SHARE = 4;

  private final TaskContext.Scratch scratch;
  private final RecordWriter out;
  private final long pageBytes;
  private final long mostCachedBytes;

  /** The number of each page's first record. */
  private final IntArrayList firsts = IntArrayList.of(0);

  private final Int2ObjectLinkedOpenHashMap<byte[]> cached = new Int2ObjectLinkedOpenHashMap<>();
  private long cachedBytes;
  private long inLastPage;

  /** Has room for records of so many bytes in all. */
  SpilledRecords(TaskContext context, long bytes) {
    pageBytes = Math.max(LEAST_PAGE_BYTES, bytes / MOST_PAGES);
    mostCachedBytes = context.memory() / CACHE_SHARE;
    scratch = context.scratch(Math.toIntExact(bytes / pageBytes + 1));
    out = new RecordWriter(scratch);
  }

  /** Takes the rest of the reader's bytes as the next record, and leaves the reader as it is. */
  void add(ByteReader record) {
    if (inLastPage >= pageBytes) {
      firsts.add((int) out.count());
      inLastPage = 0;
    }
    int length = record.end() - record.position();
    inLastPage += length;
    out.bytes.writeSized(record.array(), record.position(), length);
    out.send(firsts.size() - 1);
  }

  /** Call this only after the last {@link #add}. */
  ByteReader get(int number) {
    int found = Arrays.binarySearch(firsts.elements(), 0, firsts.size(), number);
    int page = found < 0 ? -found - 2 : found;
    ByteReader in = new ByteReader(page(page));
    for (int before = firsts.getInt(page); before < number; before++) {
      in.skip(in.readVarInt());
    }
    int length = in.readVarInt();
    return new ByteReader(in.array(), in.position(), length);
  }

  private byte[] page(int number) {
    byte[] page = cached.getAndMoveToLast(number);
    if (page == null) {
      ByteWriter bytes = new ByteWriter(2 * LEAST_PAGE_BYTES);
      scratch.read(number, in -> bytes.write(in.array(), in.position(), in.end() - in.position()));
      while (cachedBytes > mostCachedBytes) {
        cachedBytes -= cached.removeFirst().length;
      }
      page = bytes.toArray();
      cached.put(number, page);
      cachedBytes += page.length;
    }
    return page;
  }

  @Override
  public void close() {
    scratch.close();
  }
}
