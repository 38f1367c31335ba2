package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;

/** Counts and packs runs of outcomes into {@link CodePage}s, one page after another. */
final class PageWriter {
  /** The most places in one call, so that a run's head fits two bytes. */
  static final int MAX_RUN = 8192;

  /** The index plus one of each small outcome plus one. Other outcomes are hashed. */
  private final int[] smallIndexes = new int[4096];

  private final Long2IntOpenHashMap largeIndexes = new Long2IntOpenHashMap();
  private final LongArrayList outcomes = new LongArrayList();
  private int[] counts = new int[64];
  private int[] runIndexes = new int[0];
  private byte[] scratch = new byte[0];
  private final ByteWriter heads = new ByteWriter();
  private final ByteWriter codes = new ByteWriter();

  /** Adds runs, each given by its outcome and its end, counted from the first run's start. */
  void add(long[] runOutcomes, int[] runEnds, int runs) {
    if (runIndexes.length < runs + 2) {
      runIndexes = Arrays.copyOf(runIndexes, 2 * runs + 2);
      scratch = new byte[10 * runs];
    }
    count(runOutcomes, runEnds, runs);
    writeHeads(runEnds, runs);
    writeCodes(runs);
    runIndexes[0] = runIndexes[runs];
    runIndexes[1] = runIndexes[runs + 1];
  }

  CodePage finish() {
    ByteWriter packed = new ByteWriter();
    for (ByteWriter stream : List.of(heads, codes)) {
      byte[] frame = Compression.compress(stream);
      packed.writeSized(frame, 0, frame.length);
      stream.truncate(0);
    }
    CodePage page =
        new CodePage(
            outcomes.toLongArray(), Arrays.copyOf(counts, outcomes.size()), packed.toArray());
    for (long outcome : page.outcomes()) {
      if (outcome + 1 < smallIndexes.length) {
        smallIndexes[(int) outcome + 1] = 0;
      }
    }
    largeIndexes.clear();
    Arrays.fill(counts, 0, outcomes.size(), 0);
    Arrays.fill(runIndexes, 0, Math.min(2, runIndexes.length), 0);
    outcomes.clear();
    return page;
  }

  /** Leaves each run's index in {@code runIndexes}, after those of the two runs before. */
  private void count(long[] runOutcomes, int[] runEnds, int runs) {
    int place = 0;
    for (int run = 0; run < runs; run++) {
      long outcome = runOutcomes[run];
      boolean small = outcome + 1 < smallIndexes.length;
      int index = (small ? smallIndexes[(int) outcome + 1] : largeIndexes.get(outcome)) - 1;
      if (index < 0) {
        index = introduce(outcome, small);
      }
      runIndexes[run + 2] = index;
      counts[index] += runEnds[run] - place;
      place = runEnds[run];
    }
  }

  private int introduce(long outcome, boolean small) {
    outcomes.add(outcome);
    if (small) {
      smallIndexes[(int) outcome + 1] = outcomes.size();
    } else {
      largeIndexes.put(outcome, outcomes.size());
    }
    counts = IntArrays.grow(counts, outcomes.size());
    return outcomes.size() - 1;
  }

  /** Writes variable-length numbers of one or two bytes, without branches. */
  private void writeHeads(int[] runEnds, int runs) {
    int size = 0;
    int place = 0;
    for (int run = 0; run < runs; run++) {
      int head = (runEnds[run] - place - 1) << 1 | isNew(run);
      int more = (127 - head) >>> 31;
      scratch[size] = (byte) (head | more << 7);
      scratch[size + 1] = (byte) (head >> 7);
      size += 1 + more;
      place = runEnds[run];
    }
    heads.write(scratch, 0, size);
  }

  private void writeCodes(int runs) {
    int size = 0;
    for (int run = 0; run < runs; run++) {
      int end = size;
      int rest = runIndexes[run + 2];
      for (; rest > 127; rest >>= 7) {
        scratch[end++] = (byte) (rest | 128);
      }
      scratch[end++] = (byte) rest;
      size += (end - size) & -isNew(run);
    }
    codes.write(scratch, 0, size);
  }

  /** 0 if a run returns to the outcome of the run before last, and otherwise 1. */
  private int isNew(int run) {
    return -(runIndexes[run + 2] ^ runIndexes[run]) >>> 31;
  }
}
