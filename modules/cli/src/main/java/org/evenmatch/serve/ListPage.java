package org.evenmatch.serve;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One response's part of a list. The protocol has no empty page, so a page names a next position
 * only if it has seen an item there.
 */
final class ListPage implements AutoCloseable {
  /** A page ends early with so many bytes of records, or once looking for items took so long. */
  private static final long MOST_BYTES = 16 << 20;

  private static final Duration LONGEST_SEARCH = Duration.ofSeconds(10);

  /** An item, by its place in a batch. */
  record Slot(EntityBatch batch, int place) {
    EntityBatch.Item item() {
      return batch.head().items().get(place);
    }
  }

  /** Gives a batch with items from a position on: up to so many, unless more are at hand. */
  interface Batches {
    EntityBatch open(long position, int limit);
  }

  final List<Slot> slots = new ArrayList<>();

  /** Whatever the page lacks has no earlier datestamp. */
  long asOf = Long.MAX_VALUE;

  @Nullable Long next;

  private final List<EntityBatch> used = new ArrayList<>();

  /** Takes up to so many items from a position on. */
  void fill(Batches batches, long start, int size) {
    long began = System.nanoTime();
    long bytes = 0;
    Long position = start;
    for (int limit = size + 1;
        position != null;
        limit = Math.min(ReadAhead.MOST_ITEMS, 2 * limit)) {
      EntityBatch batch = batches.open(position, limit);
      used.add(batch);
      asOf = Math.min(asOf, Objects.requireNonNull(batch.head().asOf()));
      boolean late = System.nanoTime() - began > LONGEST_SEARCH.toNanos();
      int before = slots.size();
      for (int place = 0; place < batch.head().items().size(); place++) {
        long own = batch.head().items().get(place).position();
        if (own < position) {
          continue;
        }
        if (slots.size() == size || bytes >= MOST_BYTES || (late && before > 0)) {
          next = own;
          return;
        }
        slots.add(new Slot(batch, place));
        bytes += batch.recordBytes(place);
      }
      position = batch.head().next();
      if (slots.size() == before) {
        used.removeLast().close();
      }
    }
  }

  @Override
  public void close() {
    used.forEach(EntityBatch::close);
  }
}
