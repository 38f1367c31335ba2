package org.evenmatch.format.input;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.evenmatch.base.WorkingMemory;
import org.tukaani.xz.ArrayCache;
import org.tukaani.xz.XZInputStream;

/** Unpacks xz, whose dictionary has the size that the file's writer chose. */
final class XzDecoder extends FilterInputStream {
  private static final int MOST_KIB = 128 << 10;

  private final WorkingMemory memory = new WorkingMemory("unpacking this xz file");

  XzDecoder(InputStream packed) throws IOException {
    super(packed);
    in = new XZInputStream(packed, MOST_KIB, new AnnouncedArrays());
  }

  /** Each block gives its arrays back before the next asks for its own. */
  private final class AnnouncedArrays extends ArrayCache {
    private long lent;

    @Override
    public byte[] getByteArray(int size, boolean fillWithZeros) {
      memory.need(lent + size);
      lent += size;
      return new byte[size];
    }

    @Override
    public void putArray(byte[] array) {
      lent -= array.length;
    }
  }

  @Override
  public void close() throws IOException {
    try (memory) {
      super.close();
    }
  }
}
