package org.evenmatch.base;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;

/** Zstandard frames that record their own length. */
public final class Compression {
  private static final int LEVEL = 1;

  private Compression() {}

  public static byte[] compress(ByteWriter source) {
    return compress(source.array(), 0, source.size());
  }

  public static byte[] compress(byte[] source, int offset, int length) {
    byte[] frame = new byte[(int) Zstd.compressBound(length)];
    long size = Zstd.compressByteArray(frame, 0, frame.length, source, offset, length, LEVEL);
    return Arrays.copyOf(frame, (int) size);
  }

  public static byte[] decompress(byte[] frame) {
    return Zstd.decompress(frame, (int) Zstd.getFrameContentSize(frame));
  }
}
