package org.evenmatch.dataset.dump;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.rename.RenamedSource;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** Counts what a batch does to the held records of its source. */
public final class HeldRecords implements EffectCounter.Watcher {
  private final RenamedSource.RowTest held;
  private final LongAdder lacking = new LongAdder();
  private final LongAdder broughtBack = new LongAdder();
  private final LongAdder deleted = new LongAdder();

  /** Takes the batches of one source, among which may be some without a source. */
  public HeldRecords(Snapshot before) {
    this(rowsOf(before));
  }

  HeldRecords(RenamedSource.RowTest held) {
    this.held = held;
  }

  /** Tells the live rows that are held. */
  public static RenamedSource.RowTest rowsOf(Snapshot before) {
    List<Batch> batches = before.batches();
    int place =
        IntStream.range(0, batches.size())
            .filter(i -> batches.get(i).hold() != null)
            .findFirst()
            .orElse(-1);
    if (place < 0) {
      return (_, _) -> false;
    }
    Batch dump = batches.get(place);
    int firstRow = dump.segmentStarts()[dump.segments().size() - dump.heldSegments().size()];
    return (batch, row) -> batch == place && row >= firstRow;
  }

  /** A source's held records, if they are cheap to count. */
  public static @Nullable Long countIfCheap(FileSource files, Snapshot batches, String source) {
    EffectCounter counter = EffectCounter.ofEmptying(files, batches, source);
    if (!counter.isCheap()) {
      return null;
    }
    HeldRecords held = new HeldRecords(batches);
    counter.count(_ -> {}, held);
    return held.lacking();
  }

  @Override
  public void lacked(int batch, int row, IdHash id) {
    if (has(batch, row)) {
      lacking.increment();
    }
  }

  @Override
  public void met(int batch, int row, IdHash id, boolean byRecord) {
    if (has(batch, row)) {
      (byRecord ? broughtBack : deleted).increment();
    }
  }

  /** Those that the batch brings or deletes. */
  public long released() {
    return broughtBack.sum() + deleted.sum();
  }

  /** Whether a live row is held. */
  boolean has(int batch, int row) {
    return held.has(batch, row);
  }

  long lacking() {
    return lacking.sum();
  }

  long broughtBack() {
    return broughtBack.sum();
  }
}
