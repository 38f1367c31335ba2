package org.evenmatch.base;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Private temporary files that go when they are closed, or when the process is killed. */
public final class NamelessFile {
  private NamelessFile() {}

  /** Opens an empty one on a folder's disk, for reading and writing. */
  public static FileChannel in(Path folder) throws IOException {
    return FileChannel.open(
        Files.createTempFile(folder, "evenmatch-", ".tmp"),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }
}
