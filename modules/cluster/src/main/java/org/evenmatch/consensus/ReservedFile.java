package org.evenmatch.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.SyncedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that can be replaced on a full disk. Its next content overwrites a spare file in place, so
 * no other program can take the room. The spare has 1 MiB and twice the size of the file.
 */
final class ReservedFile {
  private static final Logger LOG = LoggerFactory.getLogger(ReservedFile.class);
  private static final int LEAST_BYTES = 1 << 20;
  private static final int STEP_BYTES = 64 << 10;

  private final Path file;
  private final Path spare;

  ReservedFile(Path file) {
    this.file = file;
    spare = file.resolveSibling("spare-" + file.getFileName());
  }

  /** Replaces the file, whole or not at all. */
  synchronized void replace(InputStream content) throws IOException {
    long room = spare.toFile().length() + file.toFile().length();
    CheckedInputStream given = new CheckedInputStream(content, new CRC32C());
    try (FileChannel out = SyncedFiles.openPrivate(spare)) {
      out.truncate(given.transferTo(Channels.newOutputStream(out))).force(true);
    }
    try (CheckedInputStream stored =
        new CheckedInputStream(Files.newInputStream(spare), new CRC32C())) {
      stored.transferTo(OutputStream.nullOutputStream());
      if (stored.getChecksum().getValue() != given.getChecksum().getValue()) {
        throw new IOException(spare + " does not read back as it was written");
      }
    }
    SyncedFiles.rename(spare, file);
    grow(spare, room - file.toFile().length());
  }

  /** Brings the spare to its size, unless that would take the last room from the Raft log. */
  synchronized void reserve() {
    long size = LEAST_BYTES + 2 * file.toFile().length();
    if (spare.toFile().length() < size
        && DiskSpace.of(file.resolveSibling(".")).free() >= 4 * size) {
      grow(spare, size);
    }
  }

  /** Adds zeros to a file, as far as there is room. */
  static void grow(Path spare, long size) {
    try (FileChannel out = SyncedFiles.openPrivate(spare)) {
      for (long at = out.size(); at < size; ) {
        at += out.write(ByteBuffer.allocate((int) Math.min(STEP_BYTES, size - at)), at);
      }
    } catch (IOException e) {
      LOG.debug("cannot write {}: {}", spare, e.toString());
    }
  }
}
