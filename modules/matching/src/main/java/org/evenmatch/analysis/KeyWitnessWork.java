package org.evenmatch.analysis;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Shows that pieces have a live record with a key, without finding out which rows are live. */
public record KeyWitnessWork(List<Witness> witnesses) implements Work<KeyWitnessWork.Summary> {
  /** A piece of which at most {@code ended} rows are no longer live. */
  public record Witness(SnapshotPart.Piece piece, long ended) {
    private static final int SPARE_ROWS = 8;

    /** Whether it can succeed even if half of its rows lack a key. */
    public boolean isPromising() {
      return piece.rows() / 2 > ended;
    }

    BitSet rowsToRead() {
      BitSet first = new BitSet();
      first.set(0, (int) Math.min(piece.rows(), 2 * ended + SPARE_ROWS));
      return first;
    }
  }

  /** One for each witness. False proves nothing. */
  public record Summary(boolean[] keyed) implements Packed {}

  @Override
  public Summary run(TaskContext context) {
    JobSpec job = RunJob.of(context).keysOnly();
    Preparer preparer = new Preparer(job);
    boolean[] keyed = new boolean[witnesses.size()];
    for (int number = 0; number < keyed.length; number++) {
      Witness witness = witnesses.get(number);
      long[] found = {0};
      new SnapshotPart(List.of(witness.piece))
          .read(
              context,
              job.loadedFields(),
              witness.rowsToRead(),
              chunk ->
                  ChunkSlicer.prepare(
                      context,
                      preparer,
                      chunk,
                      (ids, prepared) ->
                          found[0] +=
                              IntStream.range(0, ids.rows())
                                  .filter(row -> prepared.keyCount(row) > 0)
                                  .count()));
      keyed[number] = found[0] > witness.ended;
    }
    return new Summary(keyed);
  }
}
