package org.evenmatch.format.parquet;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.evenmatch.base.TemporaryFile;

/** The dictionary of a Parquet column chunk, in a temporary file that is mapped. */
final class SpooledDictionary implements Closeable {

  private final Arena arena = Arena.ofConfined();
  private final TemporaryFile file;
  private final TemporaryFile.Mappings mappings;
  private boolean filled;
  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private int[] ends = new int[0];
  private int lengthBytes;

  SpooledDictionary(Path folder) {
    file = TemporaryFile.aboveReserve(folder);
    mappings = file.mappings(arena);
  }

  /** Takes an unpacked page. A negative width means that each entry starts with its length. */
  void fill(InputStream page, int entries, int width) throws IOException {
    if (filled) {
      throw new IOException("a column has two dictionaries");
    }
    filled = true;
    file.appendAll(page);
    bytes = mappings.view(0, file.size()).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    lengthBytes = width < 0 ? Integer.BYTES : 0;
    ends = new int[entries];
    for (int i = 0; i < entries; i++) {
      int length = width < 0 ? bytes.getInt() : width;
      ends[i] = bytes.position(bytes.position() + length).position();
    }
  }

  ByteBuffer entry(int index) {
    int start = (index == 0 ? 0 : ends[index - 1]) + lengthBytes;
    return bytes.slice(start, ends[index] - start);
  }

  @Override
  public void close() {
    try (file;
        arena) {
      mappings.close();
    }
  }
}
