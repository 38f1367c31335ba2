package org.evenmatch.partition;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.slf4j.LoggerFactory;

/** A scratch file. It is no channel, because interrupting one reader would close that for all. */
final class SpillFile {
  private final Path folder;
  private final Path path;
  private final RandomAccessFile file;
  private long size;

  SpillFile(Path folder, String name) {
    this.folder = folder;
    this.path = folder.resolve(name);
    try {
      SyncedFiles.restoreFolder(folder);
      file = new RandomAccessFile(path.toFile(), "rw");
    } catch (IOException e) {
      throw new ScratchDiskFull(folder, e);
    }
  }

  /** Sets bytes aside and returns their position. */
  synchronized long reserve(long length) {
    size += length;
    return size - length;
  }

  synchronized void write(long position, byte[] bytes, int offset, int length) {
    try {
      DiskSpace.of(folder).require(length);
      file.seek(position);
      file.write(bytes, offset, length);
    } catch (IOException | Failure e) {
      throw new ScratchDiskFull(folder, e);
    }
  }

  synchronized void read(long position, byte[] bytes, int length) throws IOException {
    file.seek(position);
    file.readFully(bytes, 0, length);
  }

  synchronized void delete() {
    try {
      file.close();
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LoggerFactory.getLogger(SpillFile.class).warn("{} stays until the next start", path, e);
    }
  }
}
