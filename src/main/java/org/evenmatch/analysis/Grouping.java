package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import org.evenmatch.base.ByteReader;

/** Sorts the entries of some chunks by key. Within a block they keep their order. */
final class Grouping {
  private static final int CACHE_LINE = 64;

  /** Hears of each entry while it is in the processor's cache. */
  interface Visitor {
    /** The entry's bytes after its size lie from the reader's position to {@code end}. */
    void visit(int entry, int block, ByteReader in, int end);
  }

  private final KeyTable blocks = new KeyTable();
  private final IntArrayList blockOf = new IntArrayList();
  private int[] grouped = new int[0];
  private int[] blockStarts = new int[0];

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int prefetched;

  /** Numbers the entries and their blocks, and groups them. */
  void of(List<ByteReader> chunks, Visitor visitor) {
    blocks.reset(chunks.stream().mapToInt(in -> (in.end() - in.position()) / CACHE_LINE).sum());
    blockOf.clear();
    for (ByteReader chunk : chunks) {
      prefetch(chunk);
      walk(chunk, visitor);
    }
    sort();
  }

  int blocks() {
    return blocks.size();
  }

  long keyHigh(int block) {
    return blocks.high(block);
  }

  long keyLow(int block) {
    return blocks.low(block);
  }

  int size(int block) {
    return blocks.count(block);
  }

  /** The number of the entry that is a block's {@code member}-th. */
  int entry(int block, int member) {
    return grouped[blockStarts[block] + member];
  }

  /** Walking the entries would wait for each cache line in turn; these reads overlap. */
  private void prefetch(ByteReader chunk) {
    byte[] bytes = chunk.array();
    int sum = 0;
    for (int at = chunk.position(); at < chunk.end(); at += CACHE_LINE) {
      sum += bytes[at];
    }
    prefetched += sum;
  }

  private void walk(ByteReader in, Visitor visitor) {
    while (in.hasMore()) {
      int block = blocks.add(in.array(), in.position());
      in.skip(Entries.KEY_BYTES);
      int end = in.readVarInt() + in.position();
      visitor.visit(blockOf.size(), block, in, end);
      blockOf.add(block);
      in.skip(end - in.position());
    }
  }

  private void sort() {
    grouped = IntArrays.grow(grouped, blockOf.size(), 0);
    blockStarts = IntArrays.grow(blockStarts, blocks.size(), 0);
    int end = 0;
    for (int block = 0; block < blocks.size(); block++) {
      end += blocks.count(block);
      blockStarts[block] = end;
    }
    int[] numbers = blockOf.elements();
    for (int entry = blockOf.size() - 1; entry >= 0; entry--) {
      grouped[--blockStarts[numbers[entry]]] = entry;
    }
  }
}
