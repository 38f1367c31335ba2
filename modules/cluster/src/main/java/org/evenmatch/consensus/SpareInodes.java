package org.evenmatch.consensus;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.DiskSpace;

/** Empty files, which give way to votes and new logs when a disk has no inode left. */
final class SpareInodes {
  static final int COUNT = 24;

  /** Taking them back at once would leave no time to use them. */
  private static final int STEPS_WITHOUT = 60;

  /** Makes an empty file. */
  interface Creator {
    void create(Path file) throws IOException;
  }

  private final List<File> files;
  private final File trial;
  private final Creator creator;
  private int pause;

  SpareInodes(Path root) {
    this(root, Files::createFile);
  }

  SpareInodes(Path root, Creator creator) {
    this.creator = creator;
    trial = root.resolve("spare-inode").toFile();
    files = IntStream.range(0, COUNT).mapToObj(i -> new File(trial + "-" + i)).toList();
  }

  /** Keeps them for as long as one more file can be made. Java cannot count free inodes. */
  void step() {
    if (pause > 0) {
      pause--;
      return;
    }
    try {
      for (File file : files) {
        create(file);
      }
      create(trial);
      Files.delete(trial.toPath());
    } catch (IOException e) {
      if (DiskSpace.ranOut(e)) {
        release();
        pause = STEPS_WITHOUT;
      }
    }
  }

  /** Frees them until the next step. */
  void release() {
    files.forEach(File::delete);
  }

  private void create(File file) throws IOException {
    if (!file.exists()) {
      creator.create(file.toPath());
    }
  }
}
