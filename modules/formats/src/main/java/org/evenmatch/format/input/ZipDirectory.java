package org.evenmatch.format.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.deflate64.Deflate64CompressorInputStream;
import org.evenmatch.base.TemporaryFile;
import org.jspecify.annotations.Nullable;

/**
 * Walks the directory of a zip file, and fails unless it accounts for the whole file. The libraries
 * hold all entries on the heap, or take a damaged entry for the last and a first zip for a
 * preamble.
 */
final class ZipDirectory {
  /** A file, and the place of its packed bytes. */
  record Entry(ZipName name, boolean encrypted, int method, long crc, long start, long length) {
    boolean isReadable() {
      return !encrypted && METHODS.contains(method);
    }
  }

  private static final int STORED = 0;
  private static final int DEFLATE = 8;
  private static final int DEFLATE64 = 9;
  private static final int BZIP2 = 12;
  private static final int OLD_ZSTANDARD = 20;
  private static final int ZSTANDARD = 93;
  private static final int XZ = 95;
  private static final Set<Integer> METHODS =
      Set.of(STORED, DEFLATE, DEFLATE64, BZIP2, OLD_ZSTANDARD, ZSTANDARD, XZ);

  // The records' signatures and fixed sizes.
  private static final int LOCAL = 0x04034B50;
  private static final int LOCAL_BYTES = 30;
  private static final int CENTRAL = 0x02014B50;
  private static final int CENTRAL_BYTES = 46;
  private static final int END = 0x06054B50;
  private static final int END_BYTES = 22;
  private static final int END64 = 0x06064B50;
  private static final int END64_BYTES = 56;
  private static final int LOCATOR = 0x07064B50;
  private static final int LOCATOR_BYTES = 20;

  private static final String PADDING = "\0 \t\r\n\u001A";

  private static final long IN_EXTRA_FIELD = 0xFFFFFFFFL;

  private final TemporaryFile file;
  private final long start;
  private final long end;
  private final long entries;
  private long at;
  private long seen;

  ZipDirectory(TemporaryFile file) throws IOException {
    this.file = file;
    long endRecord = findEnd();
    ByteBuffer last = read(endRecord, END_BYTES);
    long locator = endRecord - LOCATOR_BYTES;
    long size;
    if (locator >= 0 && read(locator, 4).getInt() == LOCATOR) {
      end = read(locator, LOCATOR_BYTES).getLong(8);
      ByteBuffer wide = read(end, END64_BYTES);
      require(wide.getInt(0) == END64 && end + 12 + wide.getLong(4) == locator);
      entries = wide.getLong(32);
      size = wide.getLong(40);
      start = wide.getLong(48);
    } else {
      end = endRecord;
      entries = last.getChar(10);
      size = unsigned(last, 12);
      start = unsigned(last, 16);
    }
    if (start + size != end) {
      throw new ZipException("its directory is out of place, as in zip files that were joined");
    }
    at = start;
  }

  /** The place of the last record, after which only its comment and padding may come. */
  private long findEnd() throws IOException {
    int length = (int) Math.min(file.size(), END_BYTES + 0xFFFF);
    long first = file.size() - length;
    ByteBuffer tail = read(first, length);
    int filled = length;
    while (filled > 0 && PADDING.indexOf(tail.get(filled - 1)) >= 0) {
      filled--;
    }
    for (int place = length - END_BYTES; place >= 0; place--) {
      int after = place + END_BYTES + tail.getChar(place + END_BYTES - 2);
      if (tail.getInt(place) == END && after <= length && after >= filled) {
        return first + place;
      }
    }
    throw new ZipException(
        "it does not end in a directory; if text or another file was appended, cut that off and load it apart");
  }

  /** The next entry, or null after the last. */
  @Nullable Entry next() throws IOException {
    if (at >= end) {
      // Old writers let the count overflow.
      require(at == end && (seen == entries || seen % 0x10000 == entries || entries == 0xFFFF));
      return null;
    }
    ByteBuffer central = read(at, CENTRAL_BYTES);
    require(central.getInt(0) == CENTRAL);
    int nameBytes = central.getChar(28);
    int extraBytes = central.getChar(30);
    ByteBuffer rest = read(at + CENTRAL_BYTES, nameBytes + extraBytes);
    at += CENTRAL_BYTES + nameBytes + extraBytes + central.getChar(32);
    seen++;

    // The size, the packed size and the place.
    long[] numbers = {unsigned(central, 24), unsigned(central, 20), unsigned(central, 42)};
    widen(numbers, rest.position(nameBytes));
    ByteBuffer local = read(numbers[2], LOCAL_BYTES + nameBytes);
    String name = name(rest, 0, nameBytes);
    long data = numbers[2] + LOCAL_BYTES + local.getChar(26) + local.getChar(28);
    require(
        local.getInt(0) == LOCAL
            && local.getChar(26) == nameBytes
            && ZipName.of(name).equals(ZipName.of(name(local, LOCAL_BYTES, nameBytes)))
            && numbers[1] >= 0
            && numbers[1] <= start - data);
    return new Entry(
        ZipName.of(name),
        (central.getChar(8) & 1) != 0,
        central.getChar(10),
        unsigned(central, 16),
        data,
        numbers[1]);
  }

  /** Takes the numbers that did not fit from the extra field of ZIP64. */
  private static void widen(long[] numbers, ByteBuffer extra) {
    while (extra.remaining() >= 4) {
      int kind = extra.getChar();
      int length = extra.getChar();
      int next = Math.min(extra.position() + length, extra.limit());
      for (int i = 0; kind == 1 && i < numbers.length; i++) {
        if (numbers[i] == IN_EXTRA_FIELD && extra.position() + Long.BYTES <= next) {
          numbers[i] = extra.getLong();
        }
      }
      extra.position(next);
    }
  }

  /** The bytes of a readable entry, unpacked. */
  InputStream open(Entry entry) throws IOException {
    InputStream in = file.open(entry.start, entry.length);
    return switch (entry.length == 0 ? STORED : entry.method) {
      case STORED -> in;
      case DEFLATE ->
          new InflaterInputStream(in, new Inflater(true), 1 << 13) {
            @Override
            public void close() {
              inf.end();
            }
          };
      case DEFLATE64 -> new Deflate64CompressorInputStream(in);
      case BZIP2 -> Packing.BZIP2.unpack(in);
      case XZ -> Packing.XZ.unpack(in);
      default -> Packing.ZSTANDARD.unpack(in);
    };
  }

  private ByteBuffer read(long place, int length) throws IOException {
    require(place >= 0 && place <= file.size() - length);
    return ByteBuffer.wrap(file.read(place, length)).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static String name(ByteBuffer bytes, int start, int length) {
    byte[] name = new byte[length];
    bytes.get(start, name);
    return new String(name, StandardCharsets.UTF_8);
  }

  private static long unsigned(ByteBuffer bytes, int place) {
    return Integer.toUnsignedLong(bytes.getInt(place));
  }

  private static void require(boolean sound) throws ZipException {
    if (!sound) {
      throw new ZipException("its directory does not fit its files");
    }
  }
}
