package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;

/**
 * Groups one shard's entries into blocks, counts the pairs that each owns, and writes those that
 * own any, by size class. Earlier keys shrink to small numbers, and go if no other member has them.
 */
final class BlockCounter {
  private static final int PIECE_BYTES = 1 << 16;
  private static final int CACHE_LINE = 64;
  private static final int LARGEST_KEPT = 10;

  private final TaskContext.PartitionWriter output;
  private final KeyTable blocks = new KeyTable();
  private final KeyTable earlier = new KeyTable();
  private final OverlapBuilder overlap = new OverlapBuilder();
  private final IntArrayList earlierNumbers = new IntArrayList();
  private final ByteWriter piece = new ByteWriter(2 * PIECE_BYTES);
  private final long[] smallOwned = new long[SizeClass.SMALL];
  private final ClassSums[] classes = new ClassSums[SizeClass.COUNT];
  private final List<Counts.Large> largest = new ArrayList<>();
  private long digest;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private int prefetched;

  // An entry's place is its chunk's number in the high half and its offset in the low half.
  private final LongArrayList places = new LongArrayList();
  private byte[][] chunks = new byte[0][];
  private long[] grouped = new long[0];
  private int[] blockOf = new int[0];
  private int[] blockEnds = new int[0];

  // For each member of the block in hand: where its earlier keys and its body start, and its end.
  private int[] keyStarts = new int[0];
  private int[] bodyStarts = new int[0];
  private int[] ends = new int[0];
  private int[] sharedNumbers = new int[0];

  private static final class ClassSums {
    long blocks;
    long members;
    long pairs;
    long owned;
    long idleBlocks;
    long idleMembers;
    long idlePairs;
    long digest;
    long bytes;
  }

  BlockCounter(TaskContext.PartitionWriter output) {
    this.output = output;
    Arrays.setAll(classes, _ -> new ClassSums());
  }

  /** Counts a bucket: chunks that hold every entry of the keys in them. */
  void count(List<ByteReader> bucket) {
    chunks = bucket.stream().map(ByteReader::array).toArray(byte[][]::new);
    places.clear();
    bucket.forEach(this::prefetch);
    for (int chunk = 0; chunk < chunks.length; chunk++) {
      findEntries(chunk, bucket.get(chunk));
    }
    group();
    int from = 0;
    for (int block = 0; block < blocks.size(); block++) {
      countBlock(blocks.high(block), blocks.low(block), from, blockEnds[block] - from);
      from = blockEnds[block];
    }
  }

  Counts finish() {
    List<Counts.OfClass> counted = new ArrayList<>();
    for (int sizeClass = 0; sizeClass < classes.length; sizeClass++) {
      ClassSums sums = classes[sizeClass];
      if (sums.blocks + sums.idleBlocks > 0) {
        Tally owning = new Tally(sums.blocks, sums.members, sums.digest, sums.pairs, sums.owned);
        Tally idle = new Tally(sums.idleBlocks, sums.idleMembers, 0, sums.idlePairs, 0);
        counted.add(new Counts.OfClass(sizeClass, owning, idle, sums.bytes));
      }
    }
    return new Counts(digest, counted, largest);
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

  private void findEntries(int chunk, ByteReader in) {
    while (in.hasMore()) {
      places.add((long) chunk << 32 | in.position());
      in.skip(Entries.KEY_BYTES);
      in.skip(in.readVarInt());
    }
  }

  /** Sorts the places by block, keeping their order within one. */
  private void group() {
    int entries = places.size();
    long[] unsorted = places.elements();
    if (grouped.length < entries) {
      grouped = new long[unsorted.length];
      blockOf = new int[unsorted.length];
      blockEnds = new int[unsorted.length];
    }
    blocks.reset(entries);
    for (int entry = 0; entry < entries; entry++) {
      blockOf[entry] = blocks.add(chunks[(int) (unsorted[entry] >>> 32)], (int) unsorted[entry]);
    }
    int start = 0;
    for (int block = 0; block < blocks.size(); block++) {
      blockEnds[block] = start;
      start += blocks.count(block);
    }
    for (int entry = 0; entry < entries; entry++) {
      grouped[blockEnds[blockOf[entry]]++] = unsorted[entry];
    }
  }

  private byte[] chunkOf(int position) {
    return chunks[(int) (grouped[position] >>> 32)];
  }

  private void countBlock(long keyHigh, long keyLow, int from, int size) {
    long blockDigest = locateMembers(keyLow, from, size);
    digest += blockDigest;
    int sizeClass = SizeClass.of(size);
    ClassSums sums = classes[sizeClass];
    if (size == 1) {
      sums.idleBlocks++;
      sums.idleMembers++;
      return;
    }
    Overlap shared = sharedKeys(from, size);
    long owned =
        size <= SizeClass.SMALL ? shared.smallPairs(0, size, smallOwned) : OwnedPairs.total(shared);
    Block block = new Block(keyHigh, keyLow, size, owned);
    if (owned == 0) {
      sums.idleBlocks++;
      sums.idleMembers += size;
      sums.idlePairs += Tally.pairsOf(size);
    } else {
      sums.blocks++;
      sums.members += size;
      sums.pairs += Tally.pairsOf(size);
      sums.owned += owned;
      sums.digest += blockDigest;
    }
    if (owned > 0 || size > SizeClass.SMALL) {
      sums.bytes += write(block, sizeClass, from, shared);
    }
    if (largest.size() < LARGEST_KEPT || size > largest.getLast().block().size()) {
      remember(block, from);
    }
  }

  /** Fills the arrays that describe the block in hand, and returns its digest. */
  private long locateMembers(long keyLow, int from, int size) {
    if (ends.length < size) {
      keyStarts = new int[size + size / 4];
      bodyStarts = new int[keyStarts.length];
      ends = new int[keyStarts.length];
    }
    long sum = 0;
    for (int member = 0; member < size; member++) {
      byte[] bytes = chunkOf(from + member);
      ByteReader in = new ByteReader(bytes);
      in.skip((int) grouped[from + member] + Entries.KEY_BYTES);
      int length = in.readVarInt();
      ends[member] = in.position() + length;
      int earlierCount = in.readVarInt();
      keyStarts[member] = in.position();
      in.skip(earlierCount * Entries.KEY_BYTES);
      bodyStarts[member] = in.position();
      int idLength = in.readVarInt();
      sum += Entries.digest(keyLow, Entries.idHash(bytes, in.position(), idLength));
    }
    return sum;
  }

  private Overlap sharedKeys(int from, int size) {
    int total = 0;
    for (int member = 0; member < size; member++) {
      total += (bodyStarts[member] - keyStarts[member]) / Entries.KEY_BYTES;
    }
    earlier.reset(total);
    earlierNumbers.clear();
    for (int member = 0; member < size; member++) {
      for (int at = keyStarts[member]; at < bodyStarts[member]; at += Entries.KEY_BYTES) {
        earlierNumbers.add(earlier.add(chunkOf(from + member), at));
      }
    }
    sharedNumbers = IntArrays.grow(sharedNumbers, earlier.size(), 0);
    int sharedCount = 0;
    for (int key = 0; key < earlier.size(); key++) {
      sharedNumbers[key] = earlier.count(key) > 1 ? sharedCount++ : -1;
    }
    overlap.clear();
    int next = 0;
    for (int member = 0; member < size; member++) {
      for (int at = keyStarts[member]; at < bodyStarts[member]; at += Entries.KEY_BYTES) {
        int key = sharedNumbers[earlierNumbers.getInt(next++)];
        if (key >= 0) {
          overlap.add(key);
        }
      }
      overlap.endRow();
    }
    return overlap.build();
  }

  /** Writes a block in pieces, so that a giant is never copied whole, and returns its bytes. */
  private long write(Block block, int sizeClass, int from, Overlap shared) {
    long bytes = 0;
    block.writeTo(piece);
    for (int member = 0; block.owned() > 0 && member < block.size(); member++) {
      if (piece.size() >= PIECE_BYTES) {
        bytes += flush(sizeClass);
      }
      int first = shared.rowStarts()[member];
      int end = shared.rowStarts()[member + 1];
      int bodyLength = ends[member] - bodyStarts[member];
      piece.writeVar(bodyLength);
      piece.writeVar(end - first);
      for (int at = first; at < end; at++) {
        piece.writeVar(shared.keys()[at]);
      }
      piece.write(chunkOf(from + member), bodyStarts[member], bodyLength);
    }
    return bytes + flush(sizeClass);
  }

  private int flush(int sizeClass) {
    int length = piece.size();
    output.write(sizeClass, piece.array(), 0, length);
    piece.truncate(0);
    return length;
  }

  private void remember(Block block, int from) {
    ByteReader body = new ByteReader(chunkOf(from));
    body.skip(bodyStarts[0]);
    largest.add(new Counts.Large(block, new String(body.readSized(), StandardCharsets.UTF_8)));
    largest.sort(Counts.LARGEST_FIRST);
    if (largest.size() > LARGEST_KEPT) {
      largest.removeLast();
    }
  }
}
