package org.evenmatch.format;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a file, unpacked. It remembers a failure to get them, because parsers wrap such a
 * failure in their own exceptions or take it for the end of the file.
 */
final class Upload {
  private static final int BUFFER_BYTES = 1 << 16;

  /** Stands for undecodable bytes. It is never valid text, so the record that holds it is found. */
  private static final String LONE_SURROGATE = "\uDFFF";

  private final String fileName;
  private final InputStream bytes;
  private @Nullable IOException broken;
  private @Nullable Failure damaged;

  Upload(String fileName, InputStream in) throws IOException {
    this.fileName = fileName;
    InputStream raw = new BufferedInputStream(new Watched(in), BUFFER_BYTES);
    raw.mark(2);
    byte[] magic = raw.readNBytes(2);
    raw.reset();
    bytes = GzipCompressorInputStream.matches(magic, magic.length) ? unpack(raw) : raw;
  }

  InputStream bytes() {
    return bytes;
  }

  /** The text, in the encoding that a byte order mark names, or else in the given one. */
  BufferedReader text(Charset fallback) throws IOException {
    BOMInputStream in =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(
                ByteOrderMark.UTF_8,
                ByteOrderMark.UTF_16LE,
                ByteOrderMark.UTF_16BE,
                ByteOrderMark.UTF_32LE,
                ByteOrderMark.UTF_32BE)
            .get();
    Charset charset = in.hasBOM() ? Charset.forName(in.getBOMCharsetName()) : fallback;
    return new BufferedReader(
        new InputStreamReader(
            in,
            charset
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(LONE_SURROGATE)));
  }

  /** Throws if the bytes so far did not all arrive, or did not unpack. */
  void check() throws IOException {
    if (broken != null) {
      throw broken;
    }
    if (damaged != null) {
      throw damaged;
    }
  }

  private InputStream unpack(InputStream raw) throws IOException {
    try {
      return new Unpacked(
          GzipCompressorInputStream.builder()
              .setInputStream(raw)
              .setDecompressConcatenated(true)
              .get());
    } catch (IOException e) {
      check();
      throw badGzip(e);
    }
  }

  private Failure badGzip(IOException cause) {
    String detail = cause.getMessage() == null ? "" : " (" + cause.getMessage() + ")";
    return Failure.badInput(fileName + ": the gzip data is cut short or damaged" + detail);
  }

  /** The caller's stream, which stays open. */
  private final class Watched extends ProxyInputStream {
    Watched(InputStream in) {
      super(in);
    }

    @Override
    protected void handleIOException(IOException e) throws IOException {
      broken = e;
      throw e;
    }

    @Override
    public void close() {}
  }

  private final class Unpacked extends ProxyInputStream {
    private final GzipCompressorInputStream gzip;

    Unpacked(GzipCompressorInputStream gzip) {
      super(gzip);
      this.gzip = gzip;
    }

    @Override
    protected void afterRead(int count) {
      long allowed =
          InputLimits.UNPACKED_FREE_BYTES + InputLimits.UNPACKED_RATIO * gzip.getCompressedCount();
      if (gzip.getBytesRead() > allowed) {
        damaged =
            Failure.badInput(
                fileName
                    + ": the gzip data is over the limit of "
                    + InputLimits.UNPACKED_RATIO
                    + " times its packed size");
        throw damaged;
      }
    }

    @Override
    protected void handleIOException(IOException e) {
      damaged = badGzip(e);
      throw damaged;
    }

    @Override
    public void close() {}
  }
}
