package org.evenmatch.base;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.github.luben.zstd.util.Native;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;

/** Zstandard frames. Those that are not streamed record their own length. */
public final class Compression {
  private static final int LEVEL = 1;
  private static final int MAGIC = 0xFD2FB528;

  /** Making a context takes longer than a short frame does, so a few are kept. */
  private static final int CONTEXTS_KEPT = Math.max(2, Runtime.getRuntime().availableProcessors());

  private static final int KEPT_ROOM_BYTES = 576 << 10;
  private static final Queue<Packer> PACKERS = new ArrayBlockingQueue<>(CONTEXTS_KEPT);
  private static final Queue<Packer> QUICK_PACKERS = new ArrayBlockingQueue<>(CONTEXTS_KEPT);
  private static final Queue<ZstdDecompressCtx> UNPACKERS = new ArrayBlockingQueue<>(CONTEXTS_KEPT);

  /** A context, with room for all but long frames. */
  private static final class Packer {
    final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(LEVEL);
    private byte[] kept = new byte[0];

    Packer(boolean quick) {
      if (quick) {
        context.setMinMatch(6).setHashLog(15);
      }
    }

    byte[] room(int bytes) {
      byte[] room =
          bytes <= kept.length ? kept : new byte[bytes + Math.min(bytes, KEPT_ROOM_BYTES) / 16];
      kept = room.length <= KEPT_ROOM_BYTES ? room : kept;
      return room;
    }
  }

  private Compression() {}

  /** Loads the native library, which is unpacked to the temporary folder and run from there. */
  public static void load() {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw Failure.badInput(
          ("cannot run the compression library from %s (%s); if that folder is full, read-only or"
                  + " mounted noexec, name another with EVENMATCH_JAVA_OPTS=-Djava.io.tmpdir=DIR")
              .formatted(
                  System.getProperty("java.io.tmpdir"),
                  String.valueOf(e.getMessage()).lines().findFirst().orElse("")));
    }
  }

  public static byte[] compress(ByteWriter source) {
    return compress(source.array(), 0, source.size());
  }

  public static byte[] compress(byte[] source, int offset, int length) {
    return pack(source, offset, offset, offset + length, false);
  }

  /** Streams content of any size into a frame with a checksum, which only {@link #open} reads. */
  public static byte[] compress(Consumer<OutputStream> content) {
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (ZstdOutputStream out = new ZstdOutputStream(frame, LEVEL)) {
      content.accept(out.setChecksum(true));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame.toByteArray();
  }

  /** Takes only longer matches. See journal/cheap-loads.md. */
  public static byte[] compressQuickly(ByteWriter source) {
    return compressQuickly(source, 0);
  }

  /** The same as two frames, of which the first has so many bytes, or as one if that is 0. */
  public static byte[] compressQuickly(ByteWriter source, int cut) {
    return pack(source.array(), 0, cut, source.size(), true);
  }

  private static byte[] pack(byte[] source, int from, int cut, int to, boolean quick) {
    Queue<Packer> packers = quick ? QUICK_PACKERS : PACKERS;
    Packer kept = packers.poll();
    Packer packer = kept != null ? kept : new Packer(quick);
    byte[] room =
        packer.room((int) (Zstd.compressBound(cut - from) + Zstd.compressBound(to - cut)));
    ZstdCompressCtx context = packer.context;
    int size =
        cut == from ? 0 : context.compressByteArray(room, 0, room.length, source, from, cut - from);
    size += context.compressByteArray(room, size, room.length - size, source, cut, to - cut);
    byte[] frames = Arrays.copyOf(room, size);
    if (!packers.offer(packer)) {
      context.close();
    }
    return frames;
  }

  /** The stored size of the frame that starts at an offset. */
  public static int frameBytes(byte[] frames, int offset) {
    return (int) Zstd.findFrameCompressedSize(frames, offset);
  }

  /** The contents of several frames, end to end. */
  public static byte[] decompressFrames(byte[] frames) {
    int size = 0;
    for (int at = 0; at < frames.length; at += frameBytes(frames, at)) {
      size += contentSize(frames, at, frames.length - at);
    }
    byte[] content = new byte[size];
    unpack(frames, 0, frames.length, content);
    return content;
  }

  public static InputStream open(byte[] frame) throws IOException {
    return new ZstdInputStream(new ByteArrayInputStream(frame));
  }

  /** Whether the bytes start as a frame does, which no CBOR record does. */
  public static boolean isFrame(byte[] bytes) {
    return bytes.length >= Integer.BYTES && new ByteReader(bytes).readInt() == MAGIC;
  }

  public static byte[] decompress(byte[] frame) {
    return decompress(frame, 0, frame.length);
  }

  public static byte[] decompress(byte[] source, int offset, int length) {
    byte[] content = new byte[contentSize(source, offset, length)];
    unpack(source, offset, length, content);
    return content;
  }

  /** Decompresses into a buffer, whose content the reader shares. */
  public static ByteReader decompress(byte[] source, int offset, int length, ByteWriter buffer) {
    int size = contentSize(source, offset, length);
    buffer.truncate(0);
    unpack(source, offset, length, buffer.room(size));
    return new ByteReader(buffer.array(), 0, size);
  }

  /** Bytes that are no frame have none, and fail once they are unpacked. */
  public static int contentSize(byte[] source, int offset, int length) {
    return Math.max(0, (int) Zstd.getFrameContentSize(source, offset, length));
  }

  private static void unpack(byte[] source, int offset, int length, byte[] target) {

    ZstdDecompressCtx kept = UNPACKERS.poll();
    ZstdDecompressCtx context = kept != null ? kept : new ZstdDecompressCtx();
    try {
      context.decompressByteArray(target, 0, target.length, source, offset, length);
    } finally {
      if (!UNPACKERS.offer(context)) {
        context.close();
      }
    }
  }
}
