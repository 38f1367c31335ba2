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

  private static final Overlap NO_OVERLAP = new OverlapBuilder().build();

  private final TaskContext.PartitionWriter output;
  private final Grouping grouping = new Grouping();
  private final KeyTable earlier = new KeyTable();
  private final OverlapBuilder overlap = new OverlapBuilder();
  private final IntArrayList earlierNumbers = new IntArrayList();
  private final ByteWriter piece = new ByteWriter(2 * PIECE_BYTES);
  private final long[] smallOwned = new long[SizeClass.SMALL];
  private final ClassSums[] classes = new ClassSums[SizeClass.COUNT];
  private final List<Counts.Large> largest = new ArrayList<>();
  private long digest;

  // For each entry of the group: its chunk, where its earlier keys and its body start, and its end.
  private byte[][] chunks = new byte[0][];
  private int[] keyStarts = new int[0];
  private int[] bodyStarts = new int[0];
  private int[] ends = new int[0];

  /** For each block, the sum of its members' id hashes. */
  private final LongArrayList idHashes = new LongArrayList();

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
    idHashes.clear();
    grouping.of(bucket, this::locate);
    for (int block = 0; block < grouping.blocks(); block++) {
      countBlock(block, grouping.size(block));
    }
    Arrays.fill(chunks, null);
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

  private void locate(int entry, int block, ByteReader in, int end) {
    if (entry == ends.length) {
      int room = entry + entry / 2 + 1024;
      chunks = Arrays.copyOf(chunks, room);
      keyStarts = Arrays.copyOf(keyStarts, room);
      bodyStarts = Arrays.copyOf(bodyStarts, room);
      ends = Arrays.copyOf(ends, room);
    }
    chunks[entry] = in.array();
    int earlierCount = in.readVarInt();
    keyStarts[entry] = in.position();
    in.skip(earlierCount * Entries.KEY_BYTES);
    bodyStarts[entry] = in.position();
    ends[entry] = end;
    if (block == idHashes.size()) {
      idHashes.add(0);
    }
    int idLength = in.readVarInt();
    idHashes.elements()[block] += Entries.idHash(in.array(), in.position(), idLength);
  }

  private void countBlock(int number, int size) {
    long blockDigest = Entries.digest(grouping.keyLow(number), idHashes.getLong(number));
    digest += blockDigest;
    int sizeClass = SizeClass.of(size);
    ClassSums sums = classes[sizeClass];
    if (size == 1) {
      sums.idleBlocks++;
      sums.idleMembers++;
      return;
    }
    Overlap shared = NO_OVERLAP;
    long owned = 0;
    if (!liesInAnEarlierBlock(number, size)) {
      shared = sharedKeys(number, size);
      owned =
          size <= SizeClass.SMALL
              ? shared.smallPairs(0, size, smallOwned)
              : OwnedPairs.total(shared);
    }
    Block block = new Block(grouping.keyHigh(number), grouping.keyLow(number), size, owned);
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
      sums.bytes += write(block, sizeClass, number, shared);
    }
    if (largest.size() < Counts.LARGEST_KEPT || size > largest.getLast().block().size()) {
      remember(block, grouping.entry(number, 0));
    }
  }

  /** Whether all members have the same first key, as in most blocks of an identifier. */
  private boolean liesInAnEarlierBlock(int block, int size) {
    int first = grouping.entry(block, 0);
    for (int member = 0; member < size; member++) {
      int entry = grouping.entry(block, member);
      int at = keyStarts[entry];
      if (at == bodyStarts[entry]
          || !Arrays.equals(
              chunks[entry],
              at,
              at + Entries.KEY_BYTES,
              chunks[first],
              keyStarts[first],
              keyStarts[first] + Entries.KEY_BYTES)) {
        return false;
      }
    }
    return true;
  }

  private Overlap sharedKeys(int block, int size) {
    int total = 0;
    for (int member = 0; member < size; member++) {
      int entry = grouping.entry(block, member);
      total += (bodyStarts[entry] - keyStarts[entry]) / Entries.KEY_BYTES;
    }
    if (total == 0) {
      return new Overlap(size, new int[size + 1], NO_OVERLAP.keys());
    }
    earlier.reset(total);
    earlierNumbers.clear();
    for (int member = 0; member < size; member++) {
      int entry = grouping.entry(block, member);
      for (int at = keyStarts[entry]; at < bodyStarts[entry]; at += Entries.KEY_BYTES) {
        earlierNumbers.add(earlier.add(chunks[entry], at));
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
      int entry = grouping.entry(block, member);
      for (int at = keyStarts[entry]; at < bodyStarts[entry]; at += Entries.KEY_BYTES) {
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
  private long write(Block block, int sizeClass, int number, Overlap shared) {
    long bytes = 0;
    block.writeTo(piece);
    for (int member = 0; block.owned() > 0 && member < block.size(); member++) {
      if (piece.size() >= PIECE_BYTES) {
        bytes += flush(sizeClass);
      }
      int first = shared.rowStarts()[member];
      int end = shared.rowStarts()[member + 1];
      int entry = grouping.entry(number, member);
      int bodyLength = ends[entry] - bodyStarts[entry];
      piece.writeVar(bodyLength);
      piece.writeVar(end - first);
      for (int at = first; at < end; at++) {
        piece.writeVar(shared.keys()[at]);
      }
      piece.write(chunks[entry], bodyStarts[entry], bodyLength);
    }
    return bytes + flush(sizeClass);
  }

  private int flush(int sizeClass) {
    int length = piece.size();
    output.write(sizeClass, piece.array(), 0, length);
    piece.truncate(0);
    return length;
  }

  private void remember(Block block, int entry) {
    ByteReader body = new ByteReader(chunks[entry]);
    body.skip(bodyStarts[entry]);
    largest.add(new Counts.Large(block, new String(body.readSized(), StandardCharsets.UTF_8)));
    largest.sort(Counts.LARGEST_FIRST);
    if (largest.size() > Counts.LARGEST_KEPT) {
      largest.removeLast();
    }
  }
}
