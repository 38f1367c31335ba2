package org.evenmatch.job;

import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;

/** Remembers a slow normalizer's results for short values, which recur from chunk to chunk. */
final class NormalizerCache implements Normalizer {
  private static final int BITS = 12;
  private static final int LONGEST = 40;
  private static final int MOST_BYTES = 256 << 10;
  private static final int MOST_EXPECTED = 1 << 20;

  private final Normalizer slow;

  /**
   * Each value and then its results, all sized, and a 0. They lie together, to share a cache line.
   */
  private final ByteWriter known = new ByteWriter();

  /** By hash, where a value starts, plus one. */
  private final int[] slots = new int[1 << BITS];

  /** The size of the last column of results, which may be many times that of the input. */
  private int lastBytes;

  NormalizerCache(Normalizer slow) {
    this.slow = slow;
  }

  static NormalizerCache ofText(UnaryOperator<String> rewrite) {
    return new NormalizerCache(Normalizer.ofText(rewrite));
  }

  @Override
  public void apply(byte[] utf8, int offset, int length, FieldBuilder out) {
    if (length > LONGEST) {
      slow.apply(utf8, offset, length, out);
      return;
    }
    int slot = (int) (Groups.hash(utf8, offset, offset + length) >>> -BITS);
    if (!holds(slots[slot], utf8, offset, length)) {
      remember(slot, utf8, offset, length);
    }
    ByteReader in = new ByteReader(known.array());
    in.skip(slots[slot] + length);
    boolean areNew = out.isRowEmpty();
    for (int size = in.readVarInt(); size > 0; size = in.readVarInt()) {
      out.add(in.array(), in.position(), size, areNew);
      in.skip(size);
    }
  }

  @Override
  public Column applyToAll(Column input) {
    int expected = Math.max(input.byteSize(), lastBytes + lastBytes / 4);
    Column results = applyToAll(input, new FieldBuilder(input.rows(), input.values(), expected));
    lastBytes = Math.min(results.byteSize(), MOST_EXPECTED);
    return results;
  }

  private boolean holds(int start, byte[] utf8, int offset, int length) {
    return start > 0
        && known.array()[start - 1] == length
        && Arrays.equals(known.array(), start, start + length, utf8, offset, offset + length);
  }

  private void remember(int slot, byte[] utf8, int offset, int length) {
    if (known.size() > MOST_BYTES) {
      known.truncate(0);
      Arrays.fill(slots, 0);
    }
    FieldBuilder builder = new FieldBuilder(1, 1, length);
    slow.apply(utf8, offset, length, builder);
    builder.endRow();
    Column results = builder.build();
    slots[slot] = known.size() + 1;
    known.writeSized(utf8, offset, length);
    for (int value = 0; value < results.values(); value++) {
      known.writeSized(results.bytes(), results.start(value), results.length(value));
    }
    known.writeByte(0);
  }
}
