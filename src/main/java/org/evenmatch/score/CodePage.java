package org.evenmatch.score;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;

/**
 * A compressed run of outcomes.
 *
 * @param outcomes the distinct outcomes in the page, perhaps {@link Scorer#SKIPPED} among them
 * @param counts how often each of them occurs
 * @param packed for every place, an index into {@code outcomes}
 */
public record CodePage(long[] outcomes, int[] counts, byte[] packed) {
  /** Receives the places that a scan selects, in rising order. */
  public interface Visitor {
    void accept(int place, int outcomeIndex);
  }

  /** Receives runs of places with one outcome, in rising order. */
  public interface RunVisitor {
    void accept(int firstPlace, int endPlace, int outcomeIndex);
  }

  /** Packs the first {@code count} outcomes. */
  public static CodePage of(long[] places, int count) {
    PageWriter writer = new PageWriter();
    long[] runOutcomes = new long[Math.min(count, PageWriter.MAX_RUN)];
    int[] runEnds = new int[runOutcomes.length];
    for (int first = 0; first < count; first += PageWriter.MAX_RUN) {
      int end = Math.min(count, first + PageWriter.MAX_RUN);
      int runs = 0;
      for (int place = first; place < end; place++) {
        runOutcomes[runs] = places[place];
        runEnds[runs] = place + 1 - first;
        runs += place + 1 == end || places[place] != places[place + 1] ? 1 : 0;
      }
      writer.add(runOutcomes, runEnds, runs);
    }
    return writer.finish();
  }

  /** Visits every place whose outcome's index is {@code wanted}. */
  public void scan(boolean[] wanted, Visitor visitor) {
    scanRuns(
        wanted,
        (first, end, index) -> {
          for (int place = first; place < end; place++) {
            visitor.accept(place, index);
          }
        });
  }

  /** Visits every run of places whose outcome's index is {@code wanted}. */
  public void scanRuns(boolean[] wanted, RunVisitor visitor) {
    ByteReader in = new ByteReader(packed);
    ByteReader heads = new ByteReader(Compression.decompress(in.readSized()));
    ByteReader codes = new ByteReader(Compression.decompress(in.readSized()));
    int last = 0;
    int beforeLast = 0;
    for (int place = 0; heads.hasMore(); ) {
      int head = heads.readVarInt();
      int index = (head & 1) == 0 ? beforeLast : codes.readVarInt();
      int end = place + (head >>> 1) + 1;
      if (wanted[index]) {
        visitor.accept(place, end, index);
      }
      place = end;
      beforeLast = last;
      last = index;
    }
  }

  public void writeTo(ByteWriter out) {
    out.writeVar(outcomes.length);
    for (int i = 0; i < outcomes.length; i++) {
      out.writeVar(outcomes[i] + 1);
      out.writeVar(counts[i]);
    }
    out.writeSized(packed, 0, packed.length);
  }

  public static CodePage readFrom(ByteReader in) {
    long[] outcomes = new long[in.readVarInt()];
    int[] counts = new int[outcomes.length];
    for (int i = 0; i < outcomes.length; i++) {
      outcomes[i] = in.readVar() - 1;
      counts[i] = in.readVarInt();
    }
    return new CodePage(outcomes, counts, in.readSized());
  }
}
