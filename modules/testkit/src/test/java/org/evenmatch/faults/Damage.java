package org.evenmatch.faults;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Damages files as bad disks and careless people do. */
final class Damage {
  private Damage() {}

  /**
   * Flips a bit in, cuts, swaps or deletes one file, and each other with the given chance. Returns
   * how many.
   */
  static int some(List<Path> files, double chance, SplittableRandom random) throws IOException {
    int damaged = 0;
    List<Path> shuffled = new ArrayList<>(files);
    Collections.shuffle(shuffled, random);
    for (Path file : shuffled) {
      try {
        if ((damaged == 0 || random.nextDouble() < chance)
            && damage(file, Catalog.pick(files, random), random)) {
          damaged++;
        }
      } catch (NoSuchFileException gone) {
        // The node has just removed it.
      }
    }
    return damaged;
  }

  private static boolean damage(Path file, Path other, SplittableRandom random) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    // Space that a log has reserved holds nothing to damage.
    int used = bytes.length;
    while (used > 0 && bytes[used - 1] == 0) {
      used--;
    }
    if (used == 0) {
      return false;
    }
    int at = random.nextInt(used);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      switch (random.nextInt(other.equals(file) ? 3 : 4)) {
        case 0 ->
            channel.write(
                ByteBuffer.wrap(new byte[] {(byte) (bytes[at] ^ (1 << random.nextInt(8)))}), at);
        case 1 -> channel.truncate(at);
        case 2 -> Files.delete(file);
        default -> {
          Files.write(file, Files.readAllBytes(other), StandardOpenOption.TRUNCATE_EXISTING);
          Files.write(other, bytes, StandardOpenOption.TRUNCATE_EXISTING);
        }
      }
    }
    return true;
  }
}
