package org.evenmatch.result;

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
 * ids := zstd(column) | 0 sized(zstd(length*)) sized(zstd(plane))*
 * </pre>
 *
 * Plane p has byte p of each id that is long enough.
 */
public final class PackedIds {
  private static final int LONGEST = 64;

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

  static Column unpack(byte[] packed) {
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
    byte[] bytes = new byte[starts[lengths.length]];
    for (int position = 0; in.hasMore(); position++) {
      byte[] plane = Compression.decompress(in.readSized());
      for (int row = 0, next = 0; row < lengths.length; row++) {
        if (position < lengths[row]) {
          bytes[starts[row] + position] = plane[next++];
        }
      }
    }
    return new Column(lengths.length, rowStarts, starts, bytes);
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
