package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.task.TaskContext;

/**
 * Groups one shard's entries into blocks, counts the pairs that each owns, and writes those that
 * own any, by size class. Earlier keys shrink to small numbers, and go if no other member has them.
 */
final class BlockCounter {
  private static final int PIECE_BYTES = 1 << 16;

  /** A larger block must be split, as even counting its pairs would hold one thread too long. */
  private static final int MOST_MEMBERS = 1 << 16;

  private static final Overlap NO_OVERLAP = new OverlapBuilder().build();
  private static final int[] NO_KEYS = new int[SizeClass.SMALL + 1];
  private static final int END_OF_MEMBER = -1;

  private final TaskContext.PartitionWriter output;
  private final Grouping grouping = new Grouping();
  private final KeyTable earlier = new KeyTable();
  private final OverlapBuilder overlap = new OverlapBuilder();
  private final IntArrayList earlierNumbers = new IntArrayList();
  private final ByteWriter piece = new ByteWriter(2 * PIECE_BYTES);
  private final long[] smallOwned = new long[SizeClass.SMALL];
  private final ClassSums[] classes = new ClassSums[SizeClass.COUNT];
  private final List<Counts.Large> largest = new ArrayList<>();
  private final List<Block> notable = new ArrayList<>();
  private final List<Key> tooLarge = new ArrayList<>();
  private final Checksum.Builder received = new Checksum.Builder();
  private final Checksum.Builder waiting = new Checksum.Builder();
  private final SentKey sent = new SentKey();
  private final JobSpec job;
  private final EntryCode.Tables codes;
  private final BigKeys.Index big;
  private final BitSet bucketsOfBigKeys = new BitSet();
  private final boolean withFields;
  private final boolean withFirstKeys;
  private final long mostTextBytes;
  private final List<Key> watched;
  private final ProbeAnswerer answerer;

  /** Whether every block's key is decoded, as it may be a big or a watched one. */
  private boolean checksKeys = true;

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
  }

  BlockCounter(
      TaskContext context,
      TaskContext.PartitionWriter output,
      KeyLayout layout,
      boolean withFields,
      long groupBytes,
      Probes probes,
      List<Key> watched) {
    this.output = output;
    this.job = RunJob.of(context);
    this.codes = EntryCode.tables(context);
    this.big = layout.big().new Index();
    this.withFields = withFields;
    this.withFirstKeys = new KeyPrefixes(job).arePossible();
    this.mostTextBytes = Groups.blockBytes(groupBytes);
    this.watched = watched;
    this.answerer = new ProbeAnswerer(probes, output, CountWork.FIRST_ANSWERS);
    Arrays.setAll(classes, _ -> new ClassSums());
    for (long high : layout.big().high()) {
      bucketsOfBigKeys.set(Keys.range(high, layout.buckets()));
    }
  }

  /** Tells that the next entries are all of one bucket. */
  void enter(int bucket) {
    checksKeys = bucketsOfBigKeys.get(bucket) || !watched.isEmpty();
  }

  /** Counts chunks that hold every entry of the keys in them. */
  void count(List<ByteReader> chunks) {
    grouping.of(chunks);
    for (int block = 0; block < grouping.blocks(); block++) {
      countBlock(block, grouping.size(block));
    }
    grouping.release();
  }

  void tooLarge(byte[] sentKey) {
    tooLarge.add(SentKey.hash(codes.keys(), job, sentKey, 0));
  }

  Counts finish() {
    List<Counts.OfClass> counted = new ArrayList<>();
    for (int sizeClass = 0; sizeClass < classes.length; sizeClass++) {
      ClassSums sums = classes[sizeClass];
      if (sums.blocks + sums.idleBlocks > 0) {
        Tally owning = new Tally(sums.blocks, sums.members, sums.digest, sums.pairs, sums.owned);
        Tally idle = new Tally(sums.idleBlocks, sums.idleMembers, 0, sums.idlePairs, 0);
        counted.add(new Counts.OfClass(sizeClass, owning, idle));
      }
    }
    long from = Counts.notableFrom(Arrays.stream(classes).mapToLong(sums -> sums.owned).sum());
    notable.removeIf(
        block -> Tally.pairsOf(block.size()) <= from && !watched.contains(block.key()));
    return new Counts(
        received.build(),
        counted,
        largest,
        notable,
        tooLarge,
        waiting.build(),
        answerer.answered());
  }

  private void countBlock(int number, int size) {
    received.add(size, Entries.digest(grouping.keyLow(number), grouping.bodyHashes(number)));
    Key key =
        checksKeys || size > SizeClass.SMALL
            ? keyOf(number)
            : new Key(grouping.keyHigh(number), grouping.keyLow(number));
    if (checksKeys && big.find(key.high(), key.low()) >= 0) {
      throw new IllegalStateException("the block of a big key has entries among the small blocks");
    }
    if (size == 1) {
      ClassSums sums = classes[SizeClass.of(size)];
      sums.idleBlocks++;
      sums.idleMembers++;
    } else if (size > MOST_MEMBERS) {
      tooLarge.add(key);
    } else {
      countPairs(number, size, key.high(), key.low());
    }
  }

  private void countPairs(int number, int size, long keyHigh, long keyLow) {
    Overlap shared = NO_OVERLAP;
    long owned = 0;
    boolean waits = grouping.hasProbes() && hasProbe(number, size);
    if (waits) {
      putAside(number, size);
    } else if (!grouping.liesInAnEarlierBlock(number)) {
      shared = sharedKeys(number, size);
      owned =
          size <= SizeClass.SMALL
              ? shared.smallPairs(0, size, smallOwned)
              : OwnedPairs.within(shared);
    }
    Block block = new Block(keyHigh, keyLow, size, owned);
    int sizeClass = SizeClass.of(size);
    ClassSums sums = classes[sizeClass];
    if (owned == 0) {
      sums.idleBlocks++;
      sums.idleMembers += size;
      sums.idlePairs += Tally.pairsOf(size);
    } else {
      sums.blocks++;
      sums.members += size;
      sums.pairs += Tally.pairsOf(size);
      sums.owned += owned;
      sums.digest += Entries.digest(keyLow, grouping.bodyHashes(number));
      if (withFields) {
        write(block, sizeClass, number, shared);
      }
    }
    if (!waits
        && (size > SizeClass.SMALL || (!watched.isEmpty() && watched.contains(block.key())))) {
      notable.add(block);
    }
    if (largest.size() < Counts.LARGEST_KEPT || size > largest.getLast().block().size()) {
      remember(number, owned);
    }
  }

  private Key keyOf(int block) {
    int entry = grouping.entry(block, 0);
    return SentKey.hash(codes.keys(), job, grouping.chunk(entry), grouping.key(entry));
  }

  private boolean hasProbe(int block, int size) {
    return IntStream.range(0, size)
        .anyMatch(member -> grouping.isProbe(grouping.entry(block, member)));
  }

  /** Answers a block's probes, and keeps its entries until the wide members have sent theirs. */
  private void putAside(int block, int size) {
    for (int member = 0; member < size; member++) {
      int entry = grouping.entry(block, member);
      byte[] chunk = grouping.chunk(entry);
      int keys = grouping.earlierKeys(entry);
      int body = grouping.body(entry);
      int end = grouping.end(entry);
      if (grouping.isProbe(entry)) {
        answerer.addProbe(new ByteReader(chunk, keys, body - keys));
      } else {
        answerer.addOther(chunk, keys, body);
        output.write(CountWork.WAITING, chunk, grouping.start(entry), end - grouping.start(entry));
        waiting.add(Entries.digest(grouping.keyLow(block), Entries.bodyHash(chunk, body, end)));
      }
    }
    answerer.answer();
  }

  private Overlap sharedKeys(int block, int size) {
    int bytes = 0;
    for (int member = 0; member < size; member++) {
      int entry = grouping.entry(block, member);
      bytes += grouping.lastKey(entry) - grouping.key(entry);
    }
    if (bytes == 0) {
      return new Overlap(size, size < NO_KEYS.length ? NO_KEYS : new int[size + 1], NO_KEYS);
    }
    numberEarlierKeys(block, size, bytes);
    sharedNumbers = IntArrays.grow(sharedNumbers, earlier.size(), 0);
    int sharedCount = 0;
    for (int key = 0; key < earlier.size(); key++) {
      sharedNumbers[key] = earlier.count(key) > 1 ? sharedCount++ : -1;
    }
    overlap.clear();
    for (int next = 0; next < earlierNumbers.size(); next++) {
      int key = earlierNumbers.getInt(next);
      if (key == END_OF_MEMBER) {
        overlap.endRow();
      } else if (sharedNumbers[key] >= 0) {
        overlap.add(sharedNumbers[key]);
      }
    }
    return overlap.build();
  }

  private void numberEarlierKeys(int block, int size, int bytes) {
    earlier.reset(bytes / Long.BYTES);
    earlierNumbers.clear();
    for (int member = 0; member < size; member++) {
      int entry = grouping.entry(block, member);
      byte[] chunk = grouping.chunk(entry);
      for (int at = grouping.earlierKeys(entry); at < grouping.body(entry); ) {
        at = sent.read(chunk, at);
        earlierNumbers.add(earlier.add(sent.high(), sent.low()));
      }
      earlierNumbers.add(END_OF_MEMBER);
    }
  }

  /** Writes a block in pieces, so that a large one is never copied whole. */
  private void write(Block block, int sizeClass, int number, Overlap shared) {
    block.writeTo(piece);
    long bytes = 0;
    for (int member = 0; member < block.size(); member++) {
      if (piece.size() >= PIECE_BYTES) {
        flush(sizeClass);
      }
      int first = shared.rowStarts()[member];
      int end = shared.rowStarts()[member + 1];
      int entry = grouping.entry(number, member);
      int bodyLength = grouping.end(entry) - grouping.body(entry);
      writeFirstKey(entry, member);
      piece.writeVar(bodyLength);
      piece.writeVar(end - first);
      for (int at = first; at < end; at++) {
        piece.writeVar(shared.keys()[at]);
      }
      piece.write(grouping.chunk(entry), grouping.body(entry), bodyLength);
      bytes += bodyLength;
    }
    flush(sizeClass);
    // A byte of text takes at least a bit.
    if (Byte.SIZE * bytes > mostTextBytes && textBytes(number) > mostTextBytes) {
      tooLarge.add(keyOf(number));
    }
  }

  private void writeFirstKey(int entry, int member) {
    if (withFirstKeys) {
      long high = sent.high();
      long low = sent.low();
      byte[] chunk = grouping.chunk(entry);
      int key = grouping.lastKey(entry);
      int end = sent.read(chunk, key);
      if ((member == 0 || sent.high() != high || sent.low() != low)
          && SentKey.isCoded(chunk, key)) {
        piece.writeValue(chunk, key, end - key);
        return;
      }
    }
    piece.writeByte(0);
  }

  private long textBytes(int block) {
    long bytes = 0;
    for (int member = 0; member < grouping.size(block); member++) {
      int entry = grouping.entry(block, member);
      bytes +=
          Bodies.textLength(
              codes.bodies(), grouping.chunk(entry), grouping.body(entry), grouping.end(entry));
    }
    return bytes;
  }

  private void flush(int partition) {
    output.write(partition, piece.array(), 0, piece.size());
    piece.truncate(0);
  }

  private void remember(int number, long owned) {
    int entry = grouping.entry(number, 0);
    Key key = keyOf(number);
    largest.add(
        new Counts.Large(
            new Block(key.high(), key.low(), grouping.size(number), owned),
            Bodies.id(
                codes.bodies(), grouping.chunk(entry), grouping.body(entry), grouping.end(entry))));
    largest.sort(Counts.LARGEST_FIRST);
    if (largest.size() > Counts.LARGEST_KEPT) {
      largest.removeLast();
    }
  }
}
