package org.evenmatch.membership;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.evenmatch.base.FileLookups;
import org.evenmatch.base.SyncedFiles;

/**
 * A small file of a data folder. Its content is followed by {@code check=}, the content's CRC32C in
 * eight hexadecimal digits, and a line feed. Files up to format 7 lack that line.
 */
final class StateFile {
  /** The bytes were read, and are wrong. Any other exception says nothing about the file. */
  static final class DamagedException extends IOException {
    DamagedException(Path file) {
      super(file + " is damaged");
    }
  }

  private static final int CHECK_BYTES = "check=01234567\n".length();

  private StateFile() {}

  /**
   * The content, or empty if the file is absent.
   *
   * @param older whether bytes without a right check are a whole file of an earlier format
   */
  static Optional<byte[]> read(Path file, Predicate<byte[]> older) throws IOException {
    byte[] stored = FileLookups.bytes(file).orElse(null);
    if (stored == null) {
      return Optional.empty();
    }
    byte[] content = Arrays.copyOf(stored, Math.max(0, stored.length - CHECK_BYTES));
    if (Arrays.equals(stored, checked(content))) {
      return Optional.of(content);
    }
    if (older.test(stored)) {
      return Optional.of(stored);
    }
    throw new DamagedException(file);
  }

  /** Replaces the file, whole or not at all. */
  static void write(Path file, byte[] content) throws IOException {
    SyncedFiles.write(file, checked(content));
  }

  /**
   * Writes in place, which needs no room after the first time. The content must fit one sector, and
   * be no shorter than the last.
   */
  static void overwrite(Path file, byte[] content) throws IOException {
    try (FileChannel channel = SyncedFiles.openPrivate(file)) {
      ByteBuffer bytes = ByteBuffer.wrap(checked(content));
      while (bytes.hasRemaining()) {
        channel.write(bytes, bytes.position());
      }
      channel.force(false);
    }
  }

  private static byte[] checked(byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(content);
    String line = "check=" + HexFormat.of().toHexDigits((int) crc.getValue()) + "\n";
    return ByteBuffer.allocate(content.length + CHECK_BYTES)
        .put(content)
        .put(line.getBytes(StandardCharsets.US_ASCII))
        .array();
  }
}
