package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;

/** Counts and packs runs of outcomes into {@link CodePage}s, one page after another. */
final class PageWriter {
  private final Long2IntOpenHashMap indexes = new Long2IntOpenHashMap();
  private final LongArrayList outcomes = new LongArrayList();
  private final IntArrayList counts = new IntArrayList();
  private final ByteWriter heads = new ByteWriter();
  private final ByteWriter codes = new ByteWriter();
  private int place;
  private int last = -1;
  private int beforeLast = -1;

  PageWriter() {
    indexes.defaultReturnValue(-1);
  }

  /** Adds runs, each given by its outcome and the place after it. */
  void add(long[] runOutcomes, int[] runEnds, int runs) {
    for (int run = 0; run < runs; run++) {
      int index = indexes.get(runOutcomes[run]);
      if (index < 0) {
        index = outcomes.size();
        indexes.put(runOutcomes[run], index);
        outcomes.add(runOutcomes[run]);
        counts.add(0);
      }
      int length = runEnds[run] - place;
      counts.elements()[index] += length;
      heads.writeVar((length - 1L) << 1 | (index == beforeLast ? 1 : 0));
      if (index != beforeLast) {
        codes.writeVar(index);
      }
      beforeLast = last;
      last = index;
      place = runEnds[run];
    }
  }

  CodePage finish() {
    ByteWriter packed = new ByteWriter();
    for (ByteWriter stream : List.of(heads, codes)) {
      byte[] frame = Compression.compress(stream);
      packed.writeSized(frame, 0, frame.length);
      stream.truncate(0);
    }
    CodePage page = new CodePage(outcomes.toLongArray(), counts.toIntArray(), packed.toArray());
    indexes.clear();
    outcomes.clear();
    counts.clear();
    place = 0;
    last = -1;
    beforeLast = -1;
    return page;
  }
}
