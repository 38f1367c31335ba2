package org.evenmatch.analysis.change;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.base.BloomFilter;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;

/**
 * Tells which keys of an unchanged record may own a pair with a changed one. It works on {@link
 * KeyHashes}. A key that passes needlessly costs time, and never a pair.
 *
 * <p>The hashes of the changed records' keys are in a Bloom filter, with all bits of one hash in
 * one word. Keys of stored blocks never pass, as their members are at hand. Nor does a key pass for
 * the members of a stored block that {@link NumberedKeys covers} it in every changed record.
 *
 * <pre>
 * slice := wordCount word* (hash cover)*      for one of equal ranges of hashes
 * </pre>
 */
public final class KeyFilter {
  /**
   * Where a filter is stored.
   *
   * @param ofFew whether so few records have changed that two more stages would cost more than
   *     sending their partners whole to each block
   */
  public record Stored(NumberedKeys numbered, List<FileRef> slices, boolean ofFew) {
    /** A worker's tasks share one. */
    public KeyFilter open(TaskContext context) {
      return context.cached(
          "key-filter-" + slices.getFirst().name(),
          KeyFilter.class,
          () -> new KeyFilter(this, context.files()),
          filter -> filter.bloom.heapBytes() + COVER_BYTES * filter.covers.size());
    }
  }

  /** What a cover takes on the heap. */
  private static final long COVER_BYTES = 16;

  private static final int LEAST_COVERS = 1 << 14;
  private static final int LEAST_SPARSE_WORDS = 1 << 11;
  private static final int MOST_SPARSE_WORDS = 1 << 17;

  private final NumberedKeys numbered;
  private final BloomFilter bloom;
  private final Int2IntOpenHashMap covers = new Int2IntOpenHashMap();

  KeyFilter(Stored stored, FileSource files) {
    numbered = stored.numbered();
    covers.defaultReturnValue(NumberedKeys.NO_COVER);
    BloomFilter all = new BloomFilter(0);
    int next = 0;
    for (FileRef slice : stored.slices()) {
      ByteReader in = new ByteReader(files.read(slice));
      int count = in.readVarInt();
      all = next == 0 ? new BloomFilter(count * stored.slices().size()) : all;
      all.read(in, next, next + count);
      next += count;
      while (in.hasMore()) {
        covers.put(in.readInt(), in.readVarInt());
      }
    }
    bloom = all;
  }

  /** A filter that these hashes pass, those of big keys too, and next to no others. */
  public static KeyFilter of(int[] hashes) {
    Int2IntOpenHashMap covers = new Int2IntOpenHashMap(hashes.length);
    Arrays.stream(hashes).forEach(hash -> covers.put(hash, NumberedKeys.NO_COVER));
    int words = Math.clamp(4L * hashes.length, LEAST_SPARSE_WORDS, MOST_SPARSE_WORDS);
    byte[] slice = slice(covers, 1, words).toArray();
    FileRef unsaved = new FileRef("filter", slice.length, List.of());
    return new KeyFilter(
        new Stored(new NumberedKeys(new boolean[0]), List.of(unsaved), true), (_, _, _) -> slice);
  }

  /** Which of so many slices, or of all their words, has a hash. */
  static int range(int hash, int ranges) {
    return (int) ((Integer.toUnsignedLong(HashCommon.mix(hash)) * ranges) >>> Integer.SIZE);
  }

  /** Makes one slice from each of its hashes with that hash's cover. */
  static ByteWriter slice(Int2IntOpenHashMap covers, int slices, int wordsEach) {
    BloomFilter words = new BloomFilter(wordsEach);
    ByteWriter covered = new ByteWriter();
    // Covers only save time, so they may not outgrow the words by much.
    int room = Math.max(LEAST_COVERS, wordsEach / 2);
    for (Int2IntMap.Entry entry : covers.int2IntEntrySet()) {
      int hash = entry.getIntKey();
      words.add(range(hash, slices * wordsEach) % wordsEach, pattern(hash));
      if (entry.getIntValue() != NumberedKeys.NO_COVER && room-- > 0) {
        covered.writeInt(hash);
        covered.writeVar(entry.getIntValue());
      }
    }
    ByteWriter out = new ByteWriter();
    out.writeVar(wordsEach);
    words.write(out, 0, wordsEach);
    out.write(covered.array(), 0, covered.size());
    return out;
  }

  /** Whether one key passes, of the record that has the keys {@code from} up to {@code to}. */
  public boolean passes(int hash, int[] hashes, int from, int to) {
    if (lacking(hash) != 0 || numbered.isStored(hash)) {
      return false;
    }
    int cover = covers.get(hash);
    // Searching a very long list for each of its keys would take longer than sending them.
    int end = Math.min(to, from + KeyHashes.MOST_KEYS);
    for (int key = from; key < end && cover != NumberedKeys.NO_COVER; key++) {
      if (hashes[key] == cover) {
        return false;
      }
    }
    return true;
  }

  /** Those of some hashes that the words have. Without a branch, their cache misses overlap. */
  BitSet hits(int[] hashes) {
    long[] hits = new long[Math.ceilDiv(hashes.length, Long.SIZE)];
    for (int word = 0; word < hits.length; word++) {
      long found = 0;
      for (int key = word * Long.SIZE;
          key < Math.min(hashes.length, (word + 1) * Long.SIZE);
          key++) {
        found |= (long) (Long.numberOfTrailingZeros(lacking(hashes[key])) >>> 6) << key;
      }
      hits[word] = found;
    }
    return BitSet.valueOf(hits);
  }

  /** The bits of a hash that its word lacks. */
  private long lacking(int hash) {
    return bloom.lacking(range(hash, bloom.words()), pattern(hash));
  }

  boolean passesAny(int[] hashes, int from, int to) {
    for (int key = from; key < to; key++) {
      if (passes(hashes[key], hashes, from, to)) {
        return true;
      }
    }
    return false;
  }

  private static long pattern(int hash) {
    return BloomFilter.fiveBits(HashCommon.murmurHash3(hash));
  }
}
