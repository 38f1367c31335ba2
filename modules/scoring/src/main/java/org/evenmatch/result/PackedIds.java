package org.evenmatch.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.record.Column;

/**
 * Packs a section's ids. Most are numbers behind a few prefixes, and those take a third less if
 * each position is compressed by itself.
 *
 * <pre>
 * ids := (1 round)? (zstd(column) | 0 sized(zstd(length*)) sized(zstd(plane))*)
 * </pre>
 *
 * Plane p has byte p of each id that is long enough. For the round, see {@link Gone}.
 */
public final class PackedIds {
  private static final int LONGEST = 64;
  private static final byte WITH_ROUND = 1;

  /** So many ids show which form is shorter. Fewer than half do not repay the planes' headers. */
  private static final int TRIED = 1024;

  private PackedIds() {}

  public static byte[] pack(Column ids) {
    int longest = 0;
    for (int row = 0; row < ids.rows(); row++) {
      longest = Math.max(longest, ids.length(row));
    }
    if (longest > LONGEST || ids.rows() < TRIED / 2) {
      return whole(ids);
    }
    int count = Math.min(TRIED, ids.rows());
    Column tried = ids.select(IntStream.range(0, count).toArray(), 0, count);
    return planes(tried, longest).length < whole(tried).length ? planes(ids, longest) : whole(ids);
  }

  /** The same ids as members of a round, unless they name theirs already. */
  static byte[] inRound(byte[] packed, int round) {
    if (packed[0] == WITH_ROUND) {
      return packed;
    }
    ByteWriter out = new ByteWriter(packed.length + Long.BYTES);
    out.writeByte(WITH_ROUND);
    out.writeVar(round);
    out.write(packed);
    return out.toArray();
  }

  static OptionalInt roundOf(byte[] packed) {
    return packed[0] == WITH_ROUND
        ? OptionalInt.of(new ByteReader(packed, 1, packed.length - 1).readVarInt())
        : OptionalInt.empty();
  }

  static Column unpack(byte[] packed) {
    if (packed[0] == WITH_ROUND) {
      ByteReader in = new ByteReader(packed, 1, packed.length - 1);
      var _ = in.readVarInt();
      return unpack(Arrays.copyOfRange(packed, in.position(), packed.length));
    }
    if (Compression.isFrame(packed)) {
      return Column.readFrom(new ByteReader(Compression.decompress(packed)));
    }
    ByteReader in = new ByteReader(packed, 1, packed.length - 1);
    byte[] lengths = Compression.decompress(in.readSized());
    int[] rowStarts = new int[lengths.length + 1];
    int[] starts = new int[lengths.length + 1];
    for (int row = 0; row < lengths.length; row++) {
      rowStarts[row + 1] = row + 1;
      starts[row + 1] = starts[row] + lengths[row];
    }
    List<byte[]> planes = new ArrayList<>();
    while (in.hasMore()) {
      planes.add(forEveryRow(Compression.decompress(in.readSized()), planes.size(), lengths));
    }
    byte[] bytes = new byte[starts[lengths.length] + Long.BYTES];
    // A word may reach into the next ids, but only into their first words, which come last.
    for (int word = Math.ceilDiv(planes.size(), Long.BYTES) - 1; word >= 0; word--) {
      writeWords(planes, word * Long.BYTES, starts, bytes);
    }
    return new Column(lengths.length, rowStarts, starts, bytes);
  }

  /** A plane with some byte for each shorter id too, padded to whole words. */
  private static byte[] forEveryRow(byte[] plane, int position, byte[] lengths) {
    byte[] all = Arrays.copyOf(plane, lengths.length + Long.BYTES);
    for (int row = lengths.length - 1, next = plane.length; row >= next; row--) {
      next -= (position - lengths[row]) >>> (Integer.SIZE - 1);
      all[row] = all[next];
    }
    return all;
  }

  /** Gives each id its eight bytes from a position on, eight ids at a time. */
  private static void writeWords(List<byte[]> planes, int position, int[] starts, byte[] bytes) {
    byte[][] own =
        planes
            .subList(position, Math.min(planes.size(), position + Long.BYTES))
            .toArray(byte[][]::new);
    long[] words = new long[Long.BYTES];
    int rows = starts.length - 1;
    for (int first = 0; first < rows; first += Long.BYTES) {
      for (int i = 0; i < own.length; i++) {
        words[i] = ByteReader.longAt(own[i], first);
      }
      transpose(words);
      for (int row = first; row < Math.min(rows, first + Long.BYTES); row++) {
        if (starts[row] + position < starts[row + 1]) {
          ByteWriter.setLong(bytes, starts[row] + position, words[row - first]);
        }
      }
    }
  }

  /** Swaps the rows and the columns of eight by eight bytes. */
  private static void transpose(long[] words) {
    for (int i = 0; i < 4; i++) {
      swap(words, 2 * i, 1, 0x00ff00ff00ff00ffL);
    }
    for (int i = 0; i < 4; i++) {
      swap(words, i + (i & 2), 2, 0x0000ffff0000ffffL);
    }
    for (int i = 0; i < 4; i++) {
      swap(words, i, 4, 0x00000000ffffffffL);
    }
  }

  private static void swap(long[] words, int first, int distance, long mask) {
    long differing = ((words[first] >>> (Byte.SIZE * distance)) ^ words[first + distance]) & mask;
    words[first] ^= differing << (Byte.SIZE * distance);
    words[first + distance] ^= differing;
  }

  private static byte[] whole(Column ids) {
    ByteWriter out = new ByteWriter(ids.byteSize() + 2 * ids.rows() + 32);
    ids.writeTo(out);
    return Compression.compress(out);
  }

  private static byte[] planes(Column ids, int longest) {
    ByteWriter out = new ByteWriter(ids.byteSize() / 2);
    out.writeByte(0);
    int[] starts = ids.valueStarts();
    byte[] bytes = ids.bytes();
    byte[] plane = new byte[ids.rows()];
    for (int row = 0; row < plane.length; row++) {
      plane[row] = (byte) ids.length(row);
    }
    add(plane, plane.length, out);
    for (int position = 0; position < longest; position++) {
      int size = 0;
      for (int row = 0; row < plane.length; row++) {
        if (starts[row] + position < starts[row + 1]) {
          plane[size++] = bytes[starts[row] + position];
        }
      }
      add(plane, size, out);
    }
    return out.toArray();
  }

  private static void add(byte[] plane, int size, ByteWriter out) {
    byte[] frame = Compression.compress(plane, 0, size);
    out.writeSized(frame, 0, frame.length);
  }
}
