package org.evenmatch.result;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.table.ByteSlice;
import org.jspecify.annotations.Nullable;

/** Finds the masked members of one open file. It reads what went when a page is first scanned. */
final class MaskedIds {
  /** So many ids, or stored bytes of an older mask, are held whole even for a short file. */
  private static final int HELD_IDS = 8 << 10;

  private static final int HELD_BYTES = 256 << 10;

  /** A look-up costs about as much as passing so many rows. */
  private static final int ROWS_PER_PROBE = 16;

  private final FileSource files;
  private final MaskedFile source;
  private final List<byte[]> sections = new ArrayList<>();
  private @Nullable Dictionary masked;

  /** For each masked id, the last round in which it went. */
  private final IntArrayList rounds = new IntArrayList();

  MaskedIds(FileSource files, MaskedFile source) {
    this.files = files;
    this.source = source;
  }

  /** The members of the file's next section. */
  ResultFile.Members section(byte[] packedIds) {
    sections.add(packedIds);
    return new ResultFile.Members(packedIds, source.hasMask() ? this : null);
  }

  /** For some or all members of the section with these packed ids. */
  BitSet rowsIn(Column ids, byte[] packedIds) {
    if (masked == null) {
      masked = read();
    }
    int round = PackedIds.roundOf(packedIds).orElse(source.layer());
    BitSet rows = new BitSet();
    int[] starts = ids.valueStarts();
    for (int row = 0; masked.size() > 0 && row < ids.rows(); row++) {
      int found = masked.find(ids.bytes(), starts[row], starts[row + 1]);
      if (found >= 0 && rounds.getInt(found) > round) {
        rows.set(row);
      }
    }
    return rows;
  }

  /** A short file of a wide range of keys has few of its mask's ids, and only those are held. */
  private Dictionary read() {
    Gone.Share gone = source.gone();
    long bytes = source.mask().stream().mapToLong(FileRange::length).sum();
    int size = source.file().size();
    boolean isLarge =
        gone != null
            ? gone.rows() > Math.max(HELD_IDS, size / 32)
            : bytes > Math.max(HELD_BYTES, size / 4);
    long[] own = isLarge ? ownKeys() : null;
    Dictionary found = new Dictionary(own == null ? (int) bytes / 4 : 0);
    Gone.Visitor keep =
        (id, from, to, round) -> {
          if (own == null || Arrays.binarySearch(own, keyOf(id, from, to)) >= 0) {
            int number = found.add(id, from, to);
            rounds.size(found.size());
            rounds.set(number, Math.max(round, rounds.getInt(number)));
          }
        };
    if (gone == null) {
      for (FileRange range : source.mask()) {
        MaskBucket.forEachId(
            range.read(files),
            source.layer(),
            (id, from, to) -> keep.accept(id, from, to, Integer.MAX_VALUE));
      }
    } else if (own != null && gone.hasAllKeys() && gone.rows() / ROWS_PER_PROBE > own.length) {
      gone.forEachOf(files, own, keep);
    } else {
      gone.forEach(files, keep);
    }
    return found;
  }

  private long[] ownKeys() {
    LongSet keys = new LongOpenHashSet();
    for (byte[] packed : sections) {
      Column ids = PackedIds.unpack(packed);
      for (int row = 0; row < ids.rows(); row++) {
        keys.add(Gone.ofId(ByteSlice.of(ids, row)));
      }
    }
    long[] sorted = keys.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static long keyOf(byte[] id, int from, int to) {
    return Gone.ofId(ByteSlice.of(Arrays.copyOfRange(id, from, to)));
  }
}
