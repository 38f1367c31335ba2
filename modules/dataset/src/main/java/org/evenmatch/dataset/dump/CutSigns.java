package org.evenmatch.dataset.dump;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.atomic.LongAdder;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.FileEnds;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the ends of files whether a dump was cut. The previous dump's ends show that, unless
 * they have been deleted since, or the cut lies behind them, among the records of later loads.
 */
final class CutSigns {
  /** Both are null if any record may have ended a file. */
  private final @Nullable LongSet earlierEnds;

  private final @Nullable LongSet ownEnds;

  /** By batch, the first row that a load has brought after the previous dump. */
  private final int[] firstLoaded;

  private final LongAdder endsMet = new LongAdder();
  private volatile boolean lacksAnEnd;
  private volatile boolean lacksALoaded;
  private volatile boolean endsElsewhere;
  private volatile boolean endsInALoaded;

  CutSigns(FileSource files, Snapshot before, Batch dump, @Nullable LongSet earlierEnds) {
    this.earlierEnds = earlierEnds;
    FileEnds.Builder own = new FileEnds.Builder();
    own.addAll(dump.fileEnds(), files);
    ownEnds = own.toSet();
    boolean hadDump = before.batches().stream().anyMatch(Batch::replaces);
    firstLoaded =
        before.batches().stream()
            .mapToInt(
                batch ->
                    hadDump && batch.dumpSegments() < batch.segments().size()
                        ? batch.segmentStarts()[batch.dumpSegments()]
                        : Integer.MAX_VALUE)
            .toArray();
  }

  /** The dump lacks a live record that is not held. */
  void lacked(int batch, int row, long hash) {
    if (earlierEnds == null || earlierEnds.contains(hash)) {
      lacksAnEnd = true;
    } else if (row >= firstLoaded[batch]) {
      lacksALoaded = true;
    }
  }

  /** The dump has a live record. */
  void met(int batch, int row, long hash) {
    if (earlierEnds == null || earlierEnds.contains(hash)) {
      endsMet.increment();
    } else if (ownEnds == null || ownEnds.contains(hash)) {
      endsElsewhere = true;
      if (row >= firstLoaded[batch]) {
        endsInALoaded = true;
      }
    }
  }

  /** Why the counted dump looks unfinished, or null. */
  @Nullable String reason() {
    if (lacksAnEnd) {
      return "it lacks a record that may have ended a file last time";
    }
    if (endsInALoaded && lacksALoaded) {
      return "it ends among the records that were loaded since last time, and lacks some of them";
    }
    return endsElsewhere && earlierEnds != null && endsMet.sum() < earlierEnds.size()
        ? "a record that ended a file last time has been deleted, so nothing shows where it should end"
        : null;
  }
}
