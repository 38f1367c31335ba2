package org.evenmatch.score;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.jspecify.annotations.Nullable;

/** Counts and packs outcomes into {@link CodePage}s, one page after another. */
final class PageWriter {
  /** The most places in a run, so that its head fits two bytes. */
  static final int MAX_RUN = 8192;

  private final OutcomeCounts counts = new OutcomeCounts();
  private final ByteWriter heads = new ByteWriter();
  private final ByteWriter codes = new ByteWriter();
  private final ByteWriter repeats = new ByteWriter();
  private byte[] scratch = new byte[0];
  private int[] indexes = new int[2];
  private int columns;
  private boolean repeated;

  /** Adds some rows that have the same runs, but for their exceptions. */
  void addRows(OutcomeRuns runs, int rows) {
    if (indexes.length < runs.count + 2) {
      indexes = Arrays.copyOf(indexes, 2 * runs.count + 2);
      scratch = new byte[10 * runs.count];
    }
    for (int run = 0, place = 0; run < runs.count; place = runs.ends[run++]) {
      indexes[run + 2] = counts.indexOf(runs.outcomes[run]);
      counts.add(indexes[run + 2], rows * (runs.ends[run] - place));
    }
    writeHeads(runs);
    writeCodes(runs.count);
    indexes[0] = indexes[runs.count];
    indexes[1] = indexes[runs.count + 1];
    columns = runs.ends[runs.count - 1];
    repeats.writeVar(rows);
    repeated |= rows > 1;
  }

  /** The page's counts, for its exceptions. */
  OutcomeCounts counts() {
    return counts;
  }

  /** About what the page takes so far, with room to grow and to be packed. */
  long heapBytes() {
    return 4L * (heads.size() + codes.size()) + counts.heapBytes();
  }

  CodePage finish(@Nullable ExceptionWriter exceptions) {
    ByteWriter packed = new ByteWriter();
    pack(heads.array(), heads.size(), packed);
    pack(codes.array(), codes.size(), packed);
    if (repeated || exceptions != null) {
      packed.writeVar(columns);
      pack(repeats.array(), repeats.size(), packed);
    }
    if (exceptions != null) {
      exceptions.writeTo(packed);
    }
    List.of(heads, codes, repeats).forEach(stream -> stream.truncate(0));
    repeated = false;
    indexes[0] = indexes[1] = 0;
    return counts.toPage(packed.toArray());
  }

  static void pack(byte[] stream, int size, ByteWriter packed) {
    byte[] frame = Compression.compress(stream, 0, size);
    packed.writeSized(frame, 0, frame.length);
  }

  /** Writes variable-length numbers of one or two bytes, without branches. */
  private void writeHeads(OutcomeRuns runs) {
    int size = 0;
    for (int run = 0, place = 0; run < runs.count; place = runs.ends[run++]) {
      int head = (runs.ends[run] - place - 1) << 1 | isNew(run);
      int more = (127 - head) >>> 31;
      scratch[size] = (byte) (head | more << 7);
      scratch[size + 1] = (byte) (head >> 7);
      size += 1 + more;
    }
    heads.write(scratch, 0, size);
  }

  private void writeCodes(int runs) {
    int size = 0;
    for (int run = 0; run < runs; run++) {
      int end = size;
      int rest = indexes[run + 2];
      for (; rest > 127; rest >>= 7) {
        scratch[end++] = (byte) (rest | 128);
      }
      scratch[end++] = (byte) rest;
      size += (end - size) & -isNew(run);
    }
    codes.write(scratch, 0, size);
  }

  /**
   * 0 if a run returns to the outcome of the run before last, and otherwise 1. In {@code indexes}
   * the runs follow the last two of the row before.
   */
  private int isNew(int run) {
    return -(indexes[run + 2] ^ indexes[run]) >>> 31;
  }
}
