package org.evenmatch.table;

import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pages of one piece. Its index and filter are read in blocks, each at most once, and
 * through the source's cache. A small piece is read whole.
 */
final class PieceIndex {
  /** The store checks blocks of this size, so a shorter read costs as much. */
  private static final int SMALL_PIECE_BYTES = 16 << 10;

  private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int ENTRIES_PER_BLOCK = 256;
  private static final int WORDS_PER_BLOCK = 512;

  private final FileSource files;
  private final FileRange range;
  private final HashSpan hashes;
  private final Blocks entries;
  private final Blocks filter;
  private byte @Nullable [] whole;

  PieceIndex(FileSource files, SortedTable.Piece piece) {
    this.files = files;
    range = piece.range();
    SortedTable.Outline outline = piece.outline();
    hashes = outline.hashes();
    int words = outline.filterWords() == null ? 0 : outline.filterWords();
    int filterOffset = range.length() - words * Long.BYTES;
    int pages = (filterOffset - outline.indexOffset()) / ENTRY_BYTES;
    entries = new Blocks(outline.indexOffset(), pages, ENTRY_BYTES, ENTRIES_PER_BLOCK);
    filter = new Blocks(filterOffset, words, Long.BYTES, WORDS_PER_BLOCK);
  }

  boolean isSmall() {
    return range.length() <= SMALL_PIECE_BYTES;
  }

  int pages() {
    return entries.count;
  }

  /** False only if no row has this hash. */
  boolean mayHave(long hash) {
    return filter.count == 0
        || (KeyFilterBits.pattern(hash)
                & ~filter.at(KeyFilterBits.word(hash, filter.count), 0).readLong())
            == 0;
  }

  boolean hasFilter() {
    return filter.count > 0;
  }

  /** The reads that {@link #mayHave} takes for some hashes. They may run side by side. */
  Stream<Supplier<?>> filterReads(long[] some) {
    return Arrays.stream(some)
        .mapToInt(hash -> KeyFilterBits.word(hash, filter.count) / WORDS_PER_BLOCK)
        .distinct()
        .mapToObj(number -> () -> filter.block(number));
  }

  long firstHash(int page) {
    return entries.at(page, 0).readLong();
  }

  long lastHash(int page) {
    return entries.at(page, Long.BYTES).readLong();
  }

  int start(int page) {
    return page == 0 ? 0 : entries.at(page - 1, 2 * Long.BYTES).readInt();
  }

  /**
   * The first page that ends at or after a hash within the piece's. Keys lie evenly, so the block
   * that is tried first is nearly always right. The search halves from there.
   */
  int pageOf(long hash) {
    double share = ((double) hash - hashes.first()) / ((double) hashes.last() - hashes.first() + 1);
    int low = 0;
    int high = pages() - 1;
    int guess = Math.clamp((long) (share * pages()), low, high);
    for (boolean first = true; low < high; first = false) {
      int from = Math.max(low, guess - guess % ENTRIES_PER_BLOCK);
      int to = Math.min(high, guess - guess % ENTRIES_PER_BLOCK + ENTRIES_PER_BLOCK - 1);
      if (lastHash(to) < hash) {
        low = to + 1;
        guess = first ? low : (low + high) >>> 1;
      } else if (from > low && firstHash(from) >= hash) {
        high = from;
        guess = first ? high - 1 : (low + high - 1) >>> 1;
      } else {
        return from + SortedTable.firstWhere(to - from, at -> lastHash(from + at) >= hash);
      }
    }
    return low;
  }

  /**
   * Some bytes of the piece.
   *
   * @param shared whether they are worth keeping for other readers
   */
  ByteReader read(int offset, int length, boolean shared) {
    if (isSmall()) {
      if (whole == null) {
        whole = files.readShared(range.file(), range.offset(), range.length());
      }
      return new ByteReader(whole, offset, length);
    }
    return new ByteReader(
        shared
            ? files.readShared(range.file(), range.offset() + offset, length)
            : files.read(range.file(), range.offset() + offset, length));
  }

  /** So many items of one size. */
  private final class Blocks {
    private final int offset;
    private final int count;
    private final int itemBytes;
    private final int perBlock;
    private final ByteReader[] loaded;

    Blocks(int offset, int count, int itemBytes, int perBlock) {
      this.offset = offset;
      this.count = count;
      this.itemBytes = itemBytes;
      this.perBlock = perBlock;
      loaded = new ByteReader[Math.ceilDiv(count, perBlock)];
    }

    /** The item's bytes from a field on. */
    ByteReader at(int item, int field) {
      ByteReader block = block(item / perBlock);
      return new ByteReader(
          block.array(), block.position() + item % perBlock * itemBytes + field, itemBytes - field);
    }

    private ByteReader block(int number) {
      if (loaded[number] == null) {
        int first = number * perBlock;
        int items = Math.min(perBlock, count - first);
        loaded[number] = read(offset + first * itemBytes, items * itemBytes, true);
      }
      return loaded[number];
    }
  }
}
