package org.evenmatch.format.input;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Format;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.Piece;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a file, unpacked. It remembers a failure to get them, because parsers wrap such a
 * failure in their own exceptions or take it for the end of the file.
 */
public final class UnpackedInput implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int LOOK_AHEAD_BYTES = 8 << 20;

  /** Enough to hold a tar header. */
  static final int HEAD_BYTES = 512;

  /** The bytes that came and those that unpacking made, for a file and all that it holds. */
  private static final class Sizes {
    long packed;
    long unpacked;

    boolean exceedLimit() {
      return unpacked > InputLimits.UNPACKED_FREE_BYTES + InputLimits.UNPACKED_RATIO * packed;
    }
  }

  private final String fileName;
  private final Sizes sizes;

  /** The outermost file as it comes. Its mark is apart from the one that unpacking uses. */
  private final InputStream ahead;

  private final InputStream bytes;
  private final CRC32C checksum = new CRC32C();
  private @Nullable IOException broken;
  private @Nullable Failure damaged;

  private final boolean plain;

  public UnpackedInput(String fileName, InputStream in) throws IOException {
    this(fileName, in, null);
  }

  /** A file inside an archive. */
  UnpackedInput(String fileName, InputStream in, @Nullable UnpackedInput archive)
      throws IOException {
    this.fileName = fileName;
    sizes = archive == null ? new Sizes() : archive.sizes;
    InputStream watched = new Watched(in, archive == null);
    ahead = archive == null ? new BufferedInputStream(watched) : archive.ahead;
    InputStream raw = new BufferedInputStream(archive == null ? ahead : watched, BUFFER_BYTES);
    String head = head(raw);
    if (head.isEmpty() && !fileName.endsWith(Format.unpackedName(fileName))) {
      throw Failure.badInput(
          fileName + " is cut short: it has no bytes, which a packed file always has");
    }
    Packing compression = Packing.of(head);
    plain = compression == null && archive == null;
    bytes =
        new BufferedInputStream(
            new CheckedInputStream(compression == null ? raw : unpack(raw, compression), checksum));
  }

  public String fileName() {
    return fileName;
  }

  /** The first bytes, which stay unread, each as a character. */
  public String head() throws IOException {
    return head(bytes);
  }

  static String head(InputStream in) throws IOException {
    in.mark(HEAD_BYTES);
    byte[] head = in.readNBytes(HEAD_BYTES);
    in.reset();
    return new String(head, StandardCharsets.ISO_8859_1);
  }

  public InputStream bytes() {
    return bytes;
  }

  /** The CRC-32C of all unpacked bytes, once they are read. */
  public long checksum() {
    return checksum.getValue();
  }

  /** Whether no packing or archive marks the file's end. */
  public boolean isPlain() {
    return plain;
  }

  /** The text of a piece's bytes. At a file's start, a byte order mark names the encoding. */
  public static BufferedReader textOf(Piece piece, InputStream in) throws IOException {
    Charset charset = piece.options().charset();
    return piece.offset() == 0 ? text(in, charset) : decoded(in, charset);
  }

  public BufferedReader text(Charset fallback) throws IOException {
    return text(bytes, fallback);
  }

  /** A file's text, in the encoding that a byte order mark names, or else in the given one. */
  public static BufferedReader text(InputStream bytes, Charset fallback) throws IOException {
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
    return decoded(in, in.hasBOM() ? Charset.forName(in.getBOMCharsetName()) : fallback);
  }

  public static BufferedReader decoded(InputStream in, Charset charset) {
    return new BufferedReader(new InputStreamReader(in, new UndecodedBytes(charset)));
  }

  /** Runs a parser and reads what it left. A failure to get the bytes goes before the parser's. */
  public void readAll(IORunnable parser) throws IOException {
    try {
      parser.run();
      bytes.transferTo(OutputStream.nullOutputStream());
    } catch (IOException | RuntimeException e) {
      check();
      throw e;
    }
    check();
  }

  /** Throws if the bytes so far did not all arrive, or did not unpack. */
  public void check() throws IOException {
    if (broken != null) {
      throw broken;
    }
    if (damaged != null) {
      throw damaged;
    }
  }

  @Override
  public void close() throws IOException {
    bytes.close();
  }

  private InputStream unpack(InputStream raw, Packing compression) throws IOException {
    try {
      return unpacked(compression.unpack(raw), compression.label(), true);
    } catch (IOException e) {
      check();
      throw damage(compression.label(), e);
    }
  }

  /**
   * Watches what some kind of packing makes of this file, for damage and for its size.
   *
   * @param grows false if the bytes are only passed on, and so have been counted
   */
  InputStream unpacked(InputStream in, String packing, boolean grows) {
    return new Unpacked(in, packing, grows);
  }

  /** Notes that the file does not unpack, unless the cause lies elsewhere. */
  Failure damage(String packing, Exception cause) {
    Blame.requireInput(cause);
    String detail = cause.getMessage() == null ? "" : " (" + cause.getMessage() + ")";
    if (damaged == null) {
      damaged =
          Failure.badInput(
              fileName + ": the " + packing + " data is cut short or damaged" + detail);
    }
    return damaged;
  }

  /** The caller's stream, which stays open. */
  private final class Watched extends ProxyInputStream {
    private final boolean counted;

    Watched(InputStream in, boolean counted) {
      super(in);
      this.counted = counted;
    }

    @Override
    protected void afterRead(int count) {
      sizes.packed += counted ? Math.max(count, 0) : 0;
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
    private final String packing;
    private final boolean grows;

    Unpacked(InputStream in, String packing, boolean grows) {
      super(in);
      this.grows = grows;
      this.packing = packing;
    }

    @Override
    protected void afterRead(int count) throws IOException {
      sizes.unpacked += grows ? Math.max(count, 0) : 0;
      if (sizes.exceedLimit()) {
        // A file's start may pack better than the whole.
        ahead.mark(LOOK_AHEAD_BYTES);
        IOUtils.skip(ahead, LOOK_AHEAD_BYTES);
        ahead.reset();
      }
      if (sizes.exceedLimit()) {
        damaged =
            Failure.badInput(
                fileName
                    + ": the "
                    + packing
                    + " data is over the limit of "
                    + InputLimits.UNPACKED_RATIO
                    + " times its packed size");
        throw damaged;
      }
    }

    @Override
    protected void handleIOException(IOException e) {
      throw damage(packing, e);
    }
  }
}
