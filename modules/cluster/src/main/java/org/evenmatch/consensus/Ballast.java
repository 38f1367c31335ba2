package org.evenmatch.consensus;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.evenmatch.base.SyncedFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that keep room for the Raft log when another program fills the disk, so that the cluster
 * can still drop data. The spare segment becomes the log's next one by a rename, so no program can
 * take its room. Votes and snapshots need free space: one file is deleted for them when the disk
 * runs short, and another when a new log must be started.
 *
 * <p>The spare segment is 4 MiB of zeros. Each of the other two files takes 1 MiB and the size of a
 * snapshot.
 */
final class Ballast {
  private static final Logger LOG = LoggerFactory.getLogger(Ballast.class);
  private static final int STEP_BYTES = 1 << 20;

  private final File root;
  private final LongSupplier freeBytes;
  private final File forRunning;
  private final File forStarting;
  private final File spare;
  private final SpareInodes inodes;

  Ballast(Path root, LongSupplier freeBytes) {
    this.root = root.toFile();
    this.freeBytes = freeBytes;
    this.forRunning = new File(this.root, "ballast-1");
    this.forStarting = new File(this.root, "ballast-2");
    // The patched Ratis knows this name.
    this.spare = new File(this.root, "spare-segment");
    this.inodes = new SpareInodes(root);
    discardSpareIfDamaged();
  }

  /** Frees the first file if the disk is short, and makes both again once there is room. */
  synchronized void step() {
    inodes.step();
    long size = size();
    if (freeBytes.getAsLong() < size) {
      release(forRunning);
    }
    for (File file : List.of(forStarting, forRunning)) {
      if (file.length() < size && freeBytes.getAsLong() >= 3 * size) {
        grow(file, size);
      }
    }
    makeSpare();
  }

  /** Makes room for a new log, if the disk is short. */
  synchronized void makeRoom() {
    inodes.release();
    for (File file : List.of(forRunning, forStarting)) {
      if (freeBytes.getAsLong() < size()) {
        release(file);
      }
    }
    makeSpare();
  }

  private void makeSpare() {
    if (!spare.exists() && freeBytes.getAsLong() >= 3L * RatisSettings.SEGMENT_BYTES) {
      try {
        SyncedFiles.write(spare.toPath(), new byte[RatisSettings.SEGMENT_BYTES]);
      } catch (IOException e) {
        LOG.debug("cannot write {}: {}", spare, e.toString());
      }
    }
  }

  /** Anything but zeros would read as a torn entry. */
  private void discardSpareIfDamaged() {
    try {
      if (spare.exists()
          && !Arrays.equals(
              Files.readAllBytes(spare.toPath()), new byte[RatisSettings.SEGMENT_BYTES])) {
        Files.delete(spare.toPath());
      }
    } catch (IOException e) {
      LOG.warn("cannot check {}: {}; deleted: {}", spare, e.toString(), spare.delete());
    }
  }

  /** Room for some thousand entries, and for a snapshot. */
  private long size() {
    return STEP_BYTES + largestSnapshot(root);
  }

  private static long largestSnapshot(File file) {
    File[] inside = file.listFiles();
    if (inside == null) {
      return file.getName().startsWith("snapshot.") ? file.length() : 0;
    }
    return Arrays.stream(inside).mapToLong(Ballast::largestSnapshot).max().orElse(0);
  }

  private static void release(File file) {
    long bytes = file.length();
    if (file.delete()) {
      LOG.warn("the disk is full, so the Raft log gets the {} bytes of {}", bytes, file);
    }
  }

  private static void grow(File file, long size) {
    try (OutputStream out = new FileOutputStream(file, true)) {
      while (file.length() < size) {
        out.write(new byte[STEP_BYTES / 4]);
      }
    } catch (IOException e) {
      LOG.debug("cannot write {}: {}", file, e.toString());
    }
  }
}
