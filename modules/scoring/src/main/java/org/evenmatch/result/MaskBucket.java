package org.evenmatch.result;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;

/**
 * The stored form of one bucket of a {@link Mask}.
 *
 * <pre>
 * bucket := sized(zstd(group+)) | sized()
 * group  := layers sized(sized(id)*)
 * </pre>
 *
 * A group's ids are masked in the result's first {@code layers} layers only, as a later layer has
 * the records' new versions. The newest group comes first.
 */
final class MaskBucket {
  /** Takes an id as a range of bytes. */
  interface IdVisitor {
    void accept(byte[] bytes, int from, int to);
  }

  private MaskBucket() {}

  /** Visits the ids that consecutive buckets mask in the layer with this number. */
  static void forEachId(byte[] buckets, int layer, IdVisitor ids) {
    for (ByteReader all = new ByteReader(buckets); all.hasMore(); ) {
      ByteReader in = new ByteReader(open(all.readSized()));
      while (in.hasMore() && in.readVarInt() > layer) {
        int size = in.readVarInt();
        for (int end = in.position() + size; in.position() < end; ) {
          int length = in.readVarInt();
          ids.accept(in.array(), in.position(), in.position() + length);
          in.skip(length);
        }
      }
    }
  }

  private static byte[] open(byte[] stored) {
    return stored.length == 0 ? stored : Compression.decompress(stored);
  }
}
