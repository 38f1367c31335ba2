package org.evenmatch.result;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Dictionary;
import org.jspecify.annotations.Nullable;

/** Finds the masked members of one open file. It reads the mask when a page is first scanned. */
final class MaskedIds {
  /** A mask of up to so many stored bytes is held whole, even for a short file. */
  private static final int HELD_BYTES = 256 << 10;

  private static final int FILTER_BITS = 1 << 23;

  private final FileSource files;
  private final MaskedFile source;
  private final List<byte[]> sections = new ArrayList<>();
  private @Nullable Dictionary masked;

  MaskedIds(FileSource files, MaskedFile source) {
    this.files = files;
    this.source = source;
  }

  /** The members of the file's next section. */
  ResultFile.Members section(byte[] packedIds) {
    sections.add(packedIds);
    return new ResultFile.Members(packedIds, source.mask().isEmpty() ? null : this);
  }

  BitSet rowsIn(Column ids) {
    if (masked == null) {
      masked = read();
    }
    BitSet rows = new BitSet();
    int[] starts = ids.valueStarts();
    for (int row = 0; masked.size() > 0 && row < ids.rows(); row++) {
      if (masked.find(ids.bytes(), starts[row], starts[row + 1]) >= 0) {
        rows.set(row);
      }
    }
    return rows;
  }

  /** A short file of a wide range of keys has few of its mask's ids, and only those are held. */
  private Dictionary read() {
    long bytes = source.mask().stream().mapToLong(FileRange::length).sum();
    BitSet filter = bytes > Math.max(HELD_BYTES, source.file().size() / 4) ? ownHashes() : null;
    Dictionary found = new Dictionary(filter == null ? (int) bytes / 4 : 0);
    for (FileRange range : source.mask()) {
      MaskBucket.forEachId(
          range.read(files),
          source.layer(),
          (id, from, to) -> {
            if (filter == null || filter.get(bit(id, from, to))) {
              found.add(id, from, to);
            }
          });
    }
    return found;
  }

  private BitSet ownHashes() {
    BitSet filter = new BitSet(FILTER_BITS);
    for (byte[] packed : sections) {
      Column ids = PackedIds.unpack(packed);
      for (int row = 0; row < ids.rows(); row++) {
        filter.set(bit(ids.bytes(), ids.start(row), ids.start(row + 1)));
      }
    }
    return filter;
  }

  private static int bit(byte[] id, int from, int to) {
    return Dictionary.hash(id, from, to) & (FILTER_BITS - 1);
  }
}
