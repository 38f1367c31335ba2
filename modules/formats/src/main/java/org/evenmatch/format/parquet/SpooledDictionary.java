package org.evenmatch.format.parquet;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.UncheckedFilterInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.input.SpooledFile;
import org.jspecify.annotations.Nullable;

/** The dictionary of a Parquet column chunk, in a temporary file that is mapped. */
final class SpooledDictionary implements Closeable {
  private final Path folder;
  private final Arena arena = Arena.ofConfined();
  private @Nullable SpooledFile file;
  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private int[] ends = new int[0];
  private int lengthBytes;

  SpooledDictionary(Path folder) {
    this.folder = folder;
  }

  /** Takes an unpacked page. A negative width means that each entry starts with its length. */
  void fill(InputStream page, int entries, int width) throws IOException {
    if (file != null) {
      throw new IOException("a column has two dictionaries");
    }
    InputStream in = UncheckedFilterInputStream.builder().setInputStream(page).get();
    try {
      file = new SpooledFile(in, folder);
      try (ParquetBytes spooled = ParquetBytes.of(file.whole())) {
        bytes =
            spooled.view(0, spooled.size(), arena).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
      }
    } catch (IOException | Failure e) {
      throw new ColumnSpool.DiskFault(e);
    }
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
  public void close() throws IOException {
    arena.close();
    IOUtils.close(file);
  }
}
