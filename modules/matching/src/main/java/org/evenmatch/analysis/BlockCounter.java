package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.change.Mix;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.task.TaskContext;

/**
 * Groups one shard's entries into blocks, counts the pairs that each owns, and writes those that
 * own any, by size class. Earlier keys shrink to small numbers, and go if no other member has them.
 */
final class BlockCounter {
  /** What the entries have of their records. Only blocks of whole ones are written. */
  enum Bodies {
    IDS,
    STUBS,
    WHOLE,

    /** Whole, in blocks that were counted from their stubs. Their keys are not decoded again. */
    COUNTED
  }

  private static final int PIECE_BYTES = 1 << 16;

  /** A larger block must be split, as even counting its pairs would hold one thread too long. */
  private static final int MOST_MEMBERS = 1 << 16;

  private static final EarlierKeys NO_OVERLAP = new EarlierKeysBuilder().build();
  private static final int[] NO_KEYS = new int[SizeClass.SMALL + 1];
  private static final int END_OF_MEMBER = -1;

  /** Of the keys that {@link KeyCodec} reads, none has this upper half. */
  private static final long SOURCE_HIGH = 1L << 62;

  private final TaskContext.PartitionWriter output;
  private final EntrySorter sorter;
  private final KeyTable earlier = new KeyTable();
  private final EarlierKeysBuilder overlap = new EarlierKeysBuilder();
  private final IntArrayList earlierNumbers = new IntArrayList();
  private final ByteWriter piece = new ByteWriter(2 * PIECE_BYTES);
  private final long[] smallOwned = new long[SizeClass.SMALL];
  private final ClassSums[] classes = new ClassSums[SizeClass.COUNT];
  private final List<ShardCounts.Large> largest = new ArrayList<>();
  private final List<Block> notable = new ArrayList<>();
  private final List<Key> tooLarge = new ArrayList<>();
  private final Checksum.Builder received = new Checksum.Builder();
  private final Checksum.Builder waiting = new Checksum.Builder();
  private final KeyCodec sent = new KeyCodec();
  private final JobSpec job;
  private final LinkedSources sources;
  private final EntryCode.Tables codes;
  private final BigKeys.Index big;
  private final BitSet checkedBuckets = new BitSet();
  private final Bodies bodies;
  private final boolean withFirstKeys;
  private final long mostTextBytes;
  private final List<Key> watched;
  private final ProbeResponder answerer;
  private final Requests requests;

  /** Whether every block's key is decoded, as it may be a big or a watched one. */
  private boolean checksKeys;

  private int[] sharedNumbers = new int[0];
  private long ownedSoFar;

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
      Bodies bodies,
      GroupLimits limits,
      Probes probes,
      List<Key> watched) {
    this.output = output;
    this.job = RunJob.of(context);
    this.sources = RunJob.sources(context);
    this.codes = EntryCode.tables(context);
    this.sorter = new EntrySorter(codes.bodies(), layout.markBytes());
    this.big = layout.big().new Index();
    this.bodies = bodies;
    this.withFirstKeys = !layout.code().hasLargeRecords() && new KeyPrefixes(job).arePossible();
    this.mostTextBytes = limits.blockBytes();
    this.watched = watched;
    this.checksKeys = bodies != Bodies.COUNTED;
    this.answerer = new ProbeResponder(probes, output);
    this.requests = new Requests(output, probes);
    Arrays.setAll(classes, _ -> new ClassSums());
    for (long high : layout.big().high()) {
      checkedBuckets.set(Keys.range(high, layout.buckets()));
    }
    watched.forEach(key -> checkedBuckets.set(Keys.range(key.high(), layout.buckets())));
  }

  /** Tells that the next entries are all of one bucket. */
  void enter(int bucket) {
    checksKeys = checkedBuckets.get(bucket);
  }

  /** Counts chunks that hold every entry of the keys in them. */
  void count(List<ByteReader> chunks) {
    sorter.of(chunks);
    for (int block = 0; block < sorter.blocks(); block++) {
      countBlock(block, sorter.size(block));
    }
    sorter.release();
  }

  void tooLarge(byte[] sentKey) {
    tooLarge.add(Key.of(KeyCodec.hash(codes.keys(), job, sentKey, 0)));
  }

  ShardCounts finish() {
    List<ShardCounts.OfClass> counted = new ArrayList<>();
    for (int sizeClass = 0; sizeClass < classes.length; sizeClass++) {
      ClassSums sums = classes[sizeClass];
      if (sums.blocks + sums.idleBlocks > 0) {
        BlockTotals owning =
            new BlockTotals(sums.blocks, sums.members, sums.digest, sums.pairs, sums.owned);
        BlockTotals idle = new BlockTotals(sums.idleBlocks, sums.idleMembers, 0, sums.idlePairs, 0);
        counted.add(
            bodies == Bodies.STUBS
                ? new ShardCounts.OfClass(sizeClass, BlockTotals.ZERO, owning, idle)
                : new ShardCounts.OfClass(sizeClass, owning, BlockTotals.ZERO, idle));
      }
    }
    long from = ShardCounts.notableFrom(ownedSoFar);
    notable.removeIf(
        block -> BlockTotals.pairsOf(block.size()) <= from && !watched.contains(block.key()));
    return new ShardCounts(
        received.build(),
        counted,
        largest,
        notable,
        tooLarge,
        waiting.build(),
        answerer.answered(),
        requests.sent());
  }

  private void countBlock(int number, int size) {
    received.add(size, EntryFormat.digest(sorter.keyLow(number), sorter.bodyHashes(number)));
    Key key =
        bodies != Bodies.COUNTED && (checksKeys || mayBeNotable(size))
            ? keyOf(number)
            : new Key(sorter.keyHigh(number), sorter.keyLow(number));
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

  /** The pairs so far only grow, so this is true of every block that ends up notable. */
  private boolean mayBeNotable(int size) {
    return size > SizeClass.SMALL
        || BlockTotals.pairsOf(size) > ShardCounts.notableFrom(ownedSoFar);
  }

  private void countPairs(int number, int size, long keyHigh, long keyLow) {
    boolean noted = mayBeNotable(size);
    EarlierKeys shared = NO_OVERLAP;
    long owned = 0;
    Mix mix = sorter.mix(number);
    boolean waits = mix.changed() > 0 && sorter.hasProbes() && hasProbe(number, size);
    if (waits) {
      putAside(number, size);
    } else if (mix.changed() > 0 && !sorter.liesInAnEarlierBlock(number)) {
      shared = sharedKeys(number, size);
      owned =
          size <= SizeClass.SMALL
              ? shared.smallPairs(0, size, mix, smallOwned)
              : OwnedPairs.meeting(shared, mix);
    }
    Block block = new Block(keyHigh, keyLow, size, owned);
    int sizeClass = SizeClass.of(size);
    ClassSums sums = classes[sizeClass];
    if (owned == 0) {
      sums.idleBlocks++;
      sums.idleMembers += size;
      sums.idlePairs += BlockTotals.pairsOf(size);
    } else {
      sums.blocks++;
      sums.owned += owned;
      ownedSoFar += owned;
      if (bodies == Bodies.STUBS) {
        request(number, size, sums);
      } else {
        sums.members += size;
        sums.pairs += BlockTotals.pairsOf(size);
        sums.digest += EntryFormat.digest(keyLow, sorter.bodyHashes(number));
        if (bodies != Bodies.IDS) {
          write(block, mix, sizeClass, number, shared);
        }
      }
    }
    if (!waits
        && ((noted && (owned > 0 || size > SizeClass.SMALL))
            || (!watched.isEmpty() && watched.contains(block.key())))) {
      notable.add(block);
    }
    if (largest.size() < ShardCounts.LARGEST_KEPT || size > largest.getLast().block().size()) {
      remember(number, owned);
    }
  }

  private Key keyOf(int block) {
    int entry = sorter.entry(block, 0);
    return Key.of(KeyCodec.hash(codes.keys(), job, sorter.chunk(entry), sorter.key(entry)));
  }

  private boolean hasProbe(int block, int size) {
    return IntStream.range(0, size).anyMatch(member -> sorter.isProbe(sorter.entry(block, member)));
  }

  /** Answers a block's probes, and keeps its entries until the wide members have sent theirs. */
  private void putAside(int block, int size) {
    for (int member = 0; member < size; member++) {
      int entry = sorter.entry(block, member);
      byte[] chunk = sorter.chunk(entry);
      int keys = sorter.earlierKeys(entry);
      int body = sorter.body(entry);
      int end = sorter.end(entry);
      if (sorter.isProbe(entry)) {
        answerer.addProbe(new ByteReader(chunk, keys, body - keys));
      } else if (bodies == Bodies.STUBS) {
        answerer.addOther(chunk, keys, body);
        requests.add(sorter.keyLow(block), SizeClass.COUNT, chunk, keys, body);
      } else {
        answerer.addOther(chunk, keys, body);
        output.write(CountWork.WAITING, chunk, sorter.start(entry), sorter.length(entry));
        waiting.add(
            EntryFormat.digest(sorter.keyLow(block), codes.bodies().hash(chunk, body, end)));
      }
    }
    answerer.answer();
  }

  /**
   * Asks for a block's members. In a small one, those without an owned pair stay away, and count as
   * idle.
   */
  private void request(int block, int size, ClassSums sums) {
    long keyLow = sorter.keyLow(block);
    long paired = 0;
    int asked = 0;
    long bytes = 0;
    for (int member = 0; member < size; member++) {
      if (size <= SizeClass.SMALL && smallOwned[member] != 0) {
        paired |= smallOwned[member] | 1L << member;
      }
      if (size > SizeClass.SMALL || (paired & 1L << member) != 0) {
        int entry = sorter.entry(block, member);
        byte[] chunk = sorter.chunk(entry);
        int stub = sorter.body(entry);
        int end = sorter.end(entry);
        bytes += requests.add(keyLow, SizeClass.of(size), chunk, sorter.earlierKeys(entry), stub);
        bytes += end - sorter.start(entry);
        sums.digest += EntryFormat.digest(keyLow, codes.bodies().hash(chunk, stub, end));
        asked++;
      }
    }
    sums.members += asked;
    sums.pairs += BlockTotals.pairsOf(asked);
    sums.idleMembers += size - asked;
    sums.idlePairs += BlockTotals.pairsOf(size) - BlockTotals.pairsOf(asked);
    if (bytes > mostTextBytes) {
      tooLarge.add(keyOf(block));
    }
  }

  private EarlierKeys sharedKeys(int block, int size) {
    int bytes = 0;
    for (int member = 0; member < size; member++) {
      int entry = sorter.entry(block, member);
      bytes += sorter.lastKey(entry) - sorter.key(entry);
    }
    if (bytes == 0 && sources.count() == 0) {
      return new EarlierKeys(size, size < NO_KEYS.length ? NO_KEYS : new int[size + 1], NO_KEYS);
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
      int entry = sorter.entry(block, member);
      byte[] chunk = sorter.chunk(entry);
      for (int at = sorter.earlierKeys(entry); at < sorter.body(entry); ) {
        at = sent.read(chunk, at);
        earlierNumbers.add(earlier.add(sent.high(), sent.low()));
      }
      if (sources.count() > 0) {
        numberSource(entry);
      }
      earlierNumbers.add(END_OF_MEMBER);
    }
  }

  /** A source acts as an earlier key of its records, so that no block owns a pair within it. */
  private void numberSource(int entry) {
    int source = sources.numberOf(idOf(entry));
    if (source >= 0) {
      earlierNumbers.add(earlier.add(SOURCE_HIGH, source));
    }
  }

  private String idOf(int entry) {
    return codes.bodies().id(sorter.chunk(entry), sorter.body(entry), sorter.end(entry));
  }

  /** Writes a block in pieces, so that a large one is never copied whole. */
  private void write(Block block, Mix mix, int sizeClass, int number, EarlierKeys shared) {
    block.writeTo(piece);
    piece.writeVar(mix.came());
    piece.writeVar(mix.went());
    long bytes = 0;
    for (int member = 0; member < block.size(); member++) {
      if (piece.size() >= PIECE_BYTES) {
        flush(sizeClass);
      }
      int first = shared.rowStarts()[member];
      int end = shared.rowStarts()[member + 1];
      int entry = sorter.entry(number, member);
      int bodyLength = sorter.end(entry) - sorter.body(entry);
      writeFirstKey(entry, member);
      piece.writeVar(bodyLength);
      piece.writeVar(end - first);
      for (int at = first; at < end; at++) {
        piece.writeVar(shared.keys()[at]);
      }
      piece.write(sorter.chunk(entry), sorter.body(entry), bodyLength);
      bytes += bodyLength;
    }
    flush(sizeClass);
    if (codes.bodies().mayExceed(bytes, mostTextBytes) && textBytes(number) > mostTextBytes) {
      tooLarge.add(keyOf(number));
    }
  }

  private void writeFirstKey(int entry, int member) {
    if (withFirstKeys) {
      long high = sent.high();
      long low = sent.low();
      byte[] chunk = sorter.chunk(entry);
      int key = sorter.lastKey(entry);
      int end = sent.read(chunk, key);
      if ((member == 0 || sent.high() != high || sent.low() != low)
          && KeyCodec.isCoded(chunk, key)) {
        piece.writeValue(chunk, key, end - key);
        return;
      }
    }
    piece.writeByte(0);
  }

  private long textBytes(int block) {
    long bytes = 0;
    for (int member = 0; member < sorter.size(block); member++) {
      int entry = sorter.entry(block, member);
      bytes += codes.bodies().textBytes(sorter.chunk(entry), sorter.body(entry), sorter.end(entry));
    }
    return bytes;
  }

  private void flush(int partition) {
    output.write(partition, piece.array(), 0, piece.size());
    piece.truncate(0);
  }

  private void remember(int number, long owned) {
    int entry = sorter.entry(number, 0);
    Key key = keyOf(number);
    largest.add(
        new ShardCounts.Large(
            new Block(key.high(), key.low(), sorter.size(number), owned), idOf(entry)));
    largest.sort(ShardCounts.LARGEST_FIRST);
    if (largest.size() > ShardCounts.LARGEST_KEPT) {
      largest.removeLast();
    }
  }
}
