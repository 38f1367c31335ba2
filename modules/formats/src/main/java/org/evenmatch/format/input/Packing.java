package org.evenmatch.format.input;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The ways in which one file may be packed. Each allows several streams in a row, and after the
 * last the zeros with which a tar program fills its block.
 */
public enum Packing {
  GZIP("gzip", "\\x1F\\x8B"),
  /** The mark of a block follows, or that of the end if the stream is empty. */
  BZIP2("bzip2", "BZh.(1AY&SY|\\x17rE8P\\x90)"),
  XZ("xz", "\\xFD7zXZ"),
  /** A frame of data, or one to skip. */
  ZSTANDARD("Zstandard", "\\(\\xB5/\\xFD|[P-_]\\*M\\x18");

  private final String label;
  private final Pattern magic;

  Packing(String label, String magic) {
    this.label = label;
    this.magic = Pattern.compile(magic);
  }

  /** That of a file which starts so, each byte as a character. */
  static @Nullable Packing of(String head) {
    for (Packing compression : values()) {
      if (compression.magic.matcher(head).lookingAt()) {
        return compression;
      }
    }
    return null;
  }

  String label() {
    return label;
  }

  /** Unpacks a stream that supports marks. */
  public InputStream unpack(InputStream in) throws IOException {
    InputStream kept =
        new FilterInputStream(in) {
          @Override
          public void close() {}
        };
    return switch (this) {
      case GZIP -> {
        HeaderLimit limit = new HeaderLimit(kept);
        yield new Streams(in, () -> limit.header(() -> new GzipCompressorInputStream(limit)));
      }
      case BZIP2 -> new Streams(in, () -> new BZip2CompressorInputStream(kept));
      case XZ -> new XzDecoder(in);
      case ZSTANDARD -> new Streams(in, () -> new ZstdFrame(in).unpacked());
    };
  }

  /** Reads to the end, which must have only zeros. */
  static void requireZeros(InputStream in) throws IOException {
    byte[] bytes = new byte[512];
    for (int count; (count = in.read(bytes)) >= 0; ) {
      for (int i = 0; i < count; i++) {
        if (bytes[i] != 0) {
          throw new IOException("data after the end marker");
        }
      }
    }
  }

  /** Joins what decoders make of one stream each. They stop at its end, and leave the file open. */
  private static final class Streams extends InputStream {
    private final InputStream in;
    private final IOSupplier<InputStream> decoders;
    private InputStream decoder;

    Streams(InputStream in, IOSupplier<InputStream> decoders) throws IOException {
      this.in = in;
      this.decoders = decoders;
      decoder = decoders.get();
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return readNBytes(one, 0, 1) == 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] bytes, int start, int length) throws IOException {
      while (true) {
        int count = decoder.read(bytes, start, length);
        if (count >= 0) {
          return count;
        }
        in.mark(1);
        if (in.read() <= 0) {
          requireZeros(in);
          return -1;
        }
        in.reset();
        decoder.close();
        decoder = decoders.get();
      }
    }

    @Override
    public void close() throws IOException {
      decoder.close();
    }
  }
}
