package org.evenmatch.base;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** The room on a disk. All that a node writes, except its Raft log, leaves a reserve free. */
public record DiskSpace(long total, long free) {
  private static final long MAX_RESERVE = 512L << 20;

  /** The disk of a folder. Both figures are 0 if the folder is gone. */
  public static DiskSpace of(Path folder) {
    File file = folder.toFile();
    return new DiskSpace(file.getTotalSpace(), file.getUsableSpace());
  }

  /**
   * Whether this process can write so many bytes into a folder of this disk. It tries if there are
   * blocks that the file system keeps for some users, as ext4 does for root: they are not "free".
   */
  public boolean takes(Path folder, int bytes) {
    if (free >= bytes || folder.toFile().getFreeSpace() < bytes) {
      return free >= bytes;
    }
    try (OutputStream trial =
        Files.newOutputStream(
            folder.resolve("trial"),
            StandardOpenOption.CREATE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      trial.write(new byte[bytes]);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether a call failed for want of blocks, inodes or quota. Java has no type for that. */
  public static boolean ranOut(IOException e) {
    return Stream.of("No space left on device", "quota exceeded").anyMatch(e.toString()::contains);
  }

  /**
   * Throws DISK_FULL if so many more bytes would cut into the reserve. Call it before each write of
   * a long file, as other threads are writing too.
   */
  public void require(long bytes) {
    if (bytes > room()) {
      throw new Failure(
          Failure.Kind.DISK_FULL,
          "the disk is full: %,d of %,d bytes are free, %,d more are needed and %,d must stay free"
              .formatted(free, total, bytes, reserve()));
    }
  }

  /** What is free beyond the reserve, which may be negative. */
  public long room() {
    return free - reserve();
  }

  private long reserve() {
    return Math.min(MAX_RESERVE, total / 20);
  }
}
