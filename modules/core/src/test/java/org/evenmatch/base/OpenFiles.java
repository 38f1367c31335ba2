package org.evenmatch.base;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Damages the nameless file that this process has open in a folder. It needs Linux. */
public final class OpenFiles {
  /** A change of a file. */
  public interface Damage {
    void doTo(RandomAccessFile file) throws IOException;
  }

  private OpenFiles() {}

  /** Flips a bit of one byte. */
  public static void flip(Path folder, long position) {
    change(
        folder,
        file -> {
          file.seek(position);
          int value = file.readByte();
          file.seek(position);
          file.write(value ^ (1 << (position % 8)));
        });
  }

  public static void change(Path folder, Damage damage) {
    try (RandomAccessFile file = new RandomAccessFile(find(folder).orElseThrow(), "rw")) {
      damage.doTo(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Its size, or 0 if there is none. */
  public static long size(Path folder) {
    return find(folder).map(File::length).orElse(0L);
  }

  private static Optional<File> find(Path folder) {
    try (Stream<Path> all = Files.list(Path.of("/proc/self/fd"))) {
      Path real = folder.toRealPath();
      return all.filter(descriptor -> isNamelessIn(real, descriptor)).map(Path::toFile).findFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isNamelessIn(Path folder, Path descriptor) {
    try {
      Path target = Files.readSymbolicLink(descriptor);
      return target.startsWith(folder) && target.toString().endsWith(" (deleted)");
    } catch (IOException _) {
      // Another thread has closed it.
      return false;
    }
  }
}
