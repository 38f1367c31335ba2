package org.evenmatch.rpc;

import java.lang.ref.Cleaner;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A limited number of large buffers. One that is never given back is replaced once collected. */
final class BufferPool<B> {
  private static final Cleaner CLEANER = Cleaner.create();

  private final Supplier<B> allocator;
  private final ArrayDeque<B> free = new ArrayDeque<>();
  private long unallocated;

  BufferPool(long limit, Supplier<B> allocator) {
    this.unallocated = limit;
    this.allocator = allocator;
  }

  /** The buffer that was used last, as it may still be cached, or null if all are in use. */
  synchronized @Nullable B poll() {
    B buffer = free.poll();
    if (buffer == null && unallocated > 0) {
      buffer = allocator.get();
      unallocated--;
      CLEANER.register(buffer, this::collected);
    }
    return buffer;
  }

  synchronized void giveBack(B buffer) {
    free.push(buffer);
  }

  private synchronized void collected() {
    unallocated++;
  }
}
