package org.evenmatch.dataset.dump;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.write.EffectCounter;

/** Some of the live rows that a dump lacks, marked outside the heap. */
final class LackedRows implements AutoCloseable {

  /** Picks rows. It knows batches by their places. */
  interface Choice {
    boolean picks(int batch, int row);
  }

  interface Visitor {
    void accept(Batch batch, Segment segment, BitSet rows);
  }

  private final List<Batch> batches;
  private final RunSpool spool;

  /** A bit for each row of each batch. */
  private final List<CheckedTable> marks = new ArrayList<>();

  /** Runs a counter that was made for these batches. */
  LackedRows(EffectCounter counter, Snapshot before, Choice choice, Path scratch) {
    batches = before.batches();
    spool = new RunSpool(scratch);
    try {
      batches.forEach(batch -> marks.add(spool.allocate(Math.ceilDiv(batch.nextRow(), Byte.SIZE))));
      counter.count(
          _ -> {},
          new EffectCounter.Watcher() {
            @Override
            public void lacked(int batch, int row, IdHash id) {
              if (choice.picks(batch, row)) {
                marks.get(batch).setBit(row);
              }
            }
          });
    } catch (RuntimeException | Error e) {
      spool.close();
      throw e;
    }
  }

  /** Visits each segment that has any, in the order of the batches. */
  void forEach(Visitor visitor) {
    for (int place = 0; place < batches.size(); place++) {
      Batch batch = batches.get(place);
      int[] starts = batch.segmentStarts();
      for (int i = 0; i < starts.length; i++) {
        Waits.checkInterrupt();
        Segment segment = batch.segments().get(i);
        BitSet rows = marks.get(place).bits(starts[i], segment.rows());
        if (!rows.isEmpty()) {
          visitor.accept(batch, segment, rows);
        }
      }
    }
  }

  @Override
  public void close() {
    spool.close();
  }
}
