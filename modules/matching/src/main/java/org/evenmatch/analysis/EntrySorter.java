package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;

/**
 * Sorts the entries of some chunks by key. A block lists them by their kind, and else as they came.
 */
final class EntrySorter {
  private static final int CACHE_LINE = 64;

  // What it notes of each entry. The last five are offsets in the chunk.
  private static final int BLOCK = 0;
  private static final int CHUNK = 1;
  private static final int START = 2;
  private static final int KEY = 3;
  private static final int BODY = 4;
  private static final int END = 5;
  private static final int LAST_KEY = 6;
  private static final int AN_ENTRY = 7;

  // What it notes of each block: its first entry's last key, how others differ, and a hash sum.
  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int DIFFERENCES = 2;
  private static final int BODY_HASHES = 3;
  private static final int A_BLOCK = 4;

  private final BodyCode code;
  private final int markBytes;
  private final KeyTable blocks = new KeyTable();
  private final KeyCodec key = new KeyCodec();
  private byte[][] chunks = new byte[0][];
  private int[] entries = new int[0];
  private long[] sums = new long[0];
  private int count;
  private boolean hasProbes;
  private int[] grouped = new int[0];
  private int[] blockStarts = new int[0];

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private static int prefetched;

  EntrySorter(BodyCode code, int markBytes) {
    this.markBytes = markBytes;
    this.code = code;
  }

  /** Numbers the entries and their blocks, and groups them. */
  void of(List<ByteReader> readers) {
    blocks.reset(readers.stream().mapToInt(in -> (in.end() - in.position()) / CACHE_LINE).sum());
    chunks = readers.stream().map(ByteReader::array).toArray(byte[][]::new);
    count = 0;
    hasProbes = false;
    for (int chunk = 0; chunk < chunks.length; chunk++) {
      ByteReader in = readers.get(chunk);
      prefetch(in);
      while (in.hasMore()) {
        add(in, chunk);
      }
    }
    sort();
  }

  /** Lets go of the chunks. */
  void release() {
    chunks = new byte[0][];
  }

  int blocks() {
    return blocks.size();
  }

  /** With {@link #keyLow}, the bits that a {@link KeyCodec} reads from the block's key. */
  long keyHigh(int block) {
    return blocks.high(block);
  }

  long keyLow(int block) {
    return blocks.low(block);
  }

  int size(int block) {
    return blocks.count(block);
  }

  /** The sum of the hashes of a block's bodies. */
  long bodyHashes(int block) {
    return sums[block * A_BLOCK + BODY_HASHES];
  }

  /** Whether all members end with the same earlier key, as in most blocks of an identifier. */
  boolean liesInAnEarlierBlock(int block) {
    return sums[block * A_BLOCK + DIFFERENCES] == 0;
  }

  boolean hasProbes() {
    return hasProbes;
  }

  /** The entry that is a block's {@code member}-th. */
  int entry(int block, int member) {
    return grouped[blockStarts[block] + member];
  }

  byte[] chunk(int entry) {
    return chunks[entries[entry + CHUNK]];
  }

  boolean isProbe(int entry) {
    return chunk(entry)[start(entry)] == EntryFormat.PROBE;
  }

  int start(int entry) {
    return entries[entry + START];
  }

  int key(int entry) {
    return entries[entry + KEY];
  }

  /** Where the earlier keys start, which end at the body. A probe has its numbers there. */
  int earlierKeys(int entry) {
    return key(entry) + KeyCodec.size(chunk(entry), key(entry));
  }

  /** Its record's first key, unless the record is wide. */
  int lastKey(int entry) {
    return entries[entry + LAST_KEY];
  }

  int body(int entry) {
    return entries[entry + BODY];
  }

  /** The end of its body. */
  int end(int entry) {
    return entries[entry + END];
  }

  /** From its start to the end of its mark. */
  int length(int entry) {
    return end(entry) + markBytes - start(entry);
  }

  Mix mix(int block) {
    if (markBytes == 0) {
      return new Mix(size(block), 0);
    }
    int came = endOfKind(block, 0, ChangeKind.CAME);
    return new Mix(came, endOfKind(block, came, ChangeKind.WENT) - came);
  }

  private int endOfKind(int block, int first, ChangeKind kind) {
    int member = first;
    while (member < size(block) && kind(entry(block, member)) == kind.number()) {
      member++;
    }
    return member;
  }

  private int kind(int entry) {
    return markBytes == 0 ? 0 : chunk(entry)[end(entry)];
  }

  /** Walking the entries would wait for each cache line in turn; these reads overlap. */
  static void prefetch(ByteReader chunk) {
    byte[] bytes = chunk.array();
    int sum = 0;
    for (int at = chunk.position(); at < chunk.end(); at += CACHE_LINE) {
      sum += bytes[at];
    }
    if (sum == Integer.MIN_VALUE) {
      prefetched = sum;
    }
  }

  private void add(ByteReader in, int chunk) {
    byte[] bytes = in.array();
    int start = in.position();
    boolean isProbe = bytes[start] == EntryFormat.PROBE;
    hasProbes |= isProbe;
    int size = EntryFormat.readSize(in);
    int own = in.position();
    int end = own + size - markBytes;
    int at = key.read(bytes, own);
    int known = blocks.size();
    int block = blocks.add(key.high(), key.low());
    int sum = block * A_BLOCK;
    int last = own;
    for (; KeyCodec.hasNext(bytes, last); at += KeyCodec.size(bytes, at)) {
      last = at;
    }
    key.read(bytes, last);
    if (block == known) {
      sums = LongArrays.grow(sums, sum + A_BLOCK);
      sums[sum + HIGH] = key.high();
      sums[sum + LOW] = key.low();
      sums[sum + DIFFERENCES] = last == own ? 1 : 0;
      sums[sum + BODY_HASHES] = 0;
    }
    sums[sum + DIFFERENCES] |= (sums[sum + HIGH] ^ key.high()) | (sums[sum + LOW] ^ key.low());
    if (isProbe) {
      in.skip(at - own);
      in.readVar();
      in.readVar();
      at = in.position();
    }
    in.skip(own + size - in.position());
    sums[sum + BODY_HASHES] += code.hash(bytes, at, end);
    int entry = AN_ENTRY * count++;
    entries = IntArrays.grow(entries, entry + AN_ENTRY);
    entries[entry + BLOCK] = block;
    entries[entry + CHUNK] = chunk;
    entries[entry + START] = start;
    entries[entry + KEY] = own;
    entries[entry + BODY] = at;
    entries[entry + END] = end;
    entries[entry + LAST_KEY] = last;
  }

  private void sort() {
    grouped = IntArrays.grow(grouped, count, 0);
    blockStarts = IntArrays.grow(blockStarts, blocks.size(), 0);
    int end = 0;
    for (int block = 0; block < blocks.size(); block++) {
      end += blocks.count(block);
      blockStarts[block] = end;
    }
    for (int kind = markBytes == 0 ? 0 : ChangeKind.ALL.size() - 1; kind >= 0; kind--) {
      for (int entry = AN_ENTRY * (count - 1); entry >= 0; entry -= AN_ENTRY) {
        if (kind(entry) == kind) {
          grouped[--blockStarts[entries[entry + BLOCK]]] = entry;
        }
      }
    }
  }
}
