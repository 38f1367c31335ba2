package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/** Remembers a slow rewrite's results for short values that recur, such as dates and extents. */
final class NormalizerCache implements Normalizer {
  private static final int BITS = 14;
  private static final int LONGEST = 40;
  private static final int MOST_BYTES = 256 << 10;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Function<String, List<String>> rewrite;

  /**
   * Each value and then its results, all sized, and a 0. They lie together, to share a cache line.
   */
  private final ByteWriter known = new ByteWriter();

  /** By hash, where a value starts, plus one. */
  private final int[] slots = new int[1 << BITS];

  NormalizerCache(Function<String, List<String>> rewrite) {
    this.rewrite = rewrite;
  }

  static NormalizerCache ofText(UnaryOperator<String> rewrite) {
    return new NormalizerCache(text -> List.of(rewrite.apply(text)));
  }

  @Override
  public void apply(byte[] utf8, int offset, int length, FieldBuilder out) {
    long hash = length;
    for (int at = offset; at < offset + Math.min(length, LONGEST); at += Long.BYTES) {
      hash =
          (Long.rotateLeft(hash, 29) ^ ByteReader.wordAt(utf8, at, offset + length)) * MULTIPLIER;
    }
    int slot = (int) (hash >>> -BITS);
    if (!holds(slots[slot], utf8, offset, length)) {
      remember(slot, utf8, offset, length);
    }
    ByteReader in = new ByteReader(known.array());
    in.skip(slots[slot] + Math.min(length, LONGEST));
    for (int size = in.readVarInt(); size > 0; size = in.readVarInt()) {
      out.add(in.array(), in.position(), size);
      in.skip(size);
    }
  }

  private boolean holds(int start, byte[] utf8, int offset, int length) {
    return start > 0
        && length <= LONGEST
        && known.array()[start - 1] == length
        && Arrays.equals(known.array(), start, start + length, utf8, offset, offset + length);
  }

  private void remember(int slot, byte[] utf8, int offset, int length) {
    if (known.size() > MOST_BYTES) {
      known.truncate(0);
      Arrays.fill(slots, 0);
    }
    slots[slot] = known.size() + 1;
    known.writeByte(Math.min(length, LONGEST + 1));
    known.write(utf8, offset, Math.min(length, LONGEST));
    for (String result : rewrite.apply(new String(utf8, offset, length, StandardCharsets.UTF_8))) {
      if (!result.isEmpty()) {
        byte[] bytes = result.getBytes(StandardCharsets.UTF_8);
        known.writeSized(bytes, 0, bytes.length);
      }
    }
    known.writeByte(0);
  }
}
