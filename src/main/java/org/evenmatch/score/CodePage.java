package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

  /** Packs the first {@code count} outcomes. */
  public static CodePage of(long[] places, int count) {
    Long2IntOpenHashMap indexes = new Long2IntOpenHashMap();
    LongArrayList outcomes = new LongArrayList();
    IntArrayList counts = new IntArrayList();
    ByteWriter codes = new ByteWriter(count);
    for (int place = 0; place < count; place++) {
      int index = indexes.getOrDefault(places[place], outcomes.size());
      if (index == outcomes.size()) {
        indexes.put(places[place], index);
        outcomes.add(places[place]);
        counts.add(0);
      }
      counts.elements()[index]++;
      codes.writeVar(index);
    }
    return new CodePage(outcomes.toLongArray(), counts.toIntArray(), Compression.compress(codes));
  }

  /** Visits every place whose outcome's index is {@code wanted}. */
  public void scan(boolean[] wanted, Visitor visitor) {
    ByteReader codes = new ByteReader(Compression.decompress(packed));
    for (int place = 0; codes.hasMore(); place++) {
      int index = codes.readVarInt();
      if (wanted[index]) {
        visitor.accept(place, index);
      }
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
