package org.evenmatch.base;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Writes that survive a loss of power. */
public final class SyncedFiles {
  public static final Set<PosixFilePermission> PRIVATE_FILE =
      Set.of(PosixFilePermission.OWNER_READ, PosixFilePermission.OWNER_WRITE);

  /** A file's bytes. */
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private SyncedFiles() {}

  /** Makes a folder that only its owner can open. One that exists keeps its permissions. */
  public static void createPrivateFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = Objects.requireNonNull(folder.toAbsolutePath().getParent());
      Files.createDirectories(parent);
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      sync(parent);
    }
  }

  /**
   * Makes a folder again that has gone, but not its parent. If that was moved or unmounted, what
   * went into a new one would be lost at the next start.
   */
  public static Path restoreFolder(Path folder) throws IOException {
    try {
      return Files.isDirectory(folder) ? folder : Files.createDirectory(folder);
    } catch (FileAlreadyExistsException _) {
      return folder;
    }
  }

  /** Opens a file for writing. If it is new, only its owner can read it. */
  public static FileChannel openPrivate(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PRIVATE_FILE));
  }

  /** Replaces a file by a private one, whole or not at all. */
  public static void write(Path file, byte[] content) throws IOException {
    write(file, out -> new ByteArrayInputStream(content).transferTo(out));
  }

  /** The same for content that is too large to hold in one piece. */
  public static void write(Path file, Content content) throws IOException {
    Path partial = file.resolveSibling("partial-" + file.getFileName());
    Files.deleteIfExists(partial);
    openPrivate(partial).close();
    try (Closeable _ = () -> Files.deleteIfExists(partial)) {
      try (OutputStream out = Files.newOutputStream(partial)) {
        content.writeTo(out);
      }
      sync(partial);
      rename(partial, file);
    }
  }

  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(Objects.requireNonNull(to.toAbsolutePath().getParent()));
  }

  /** Syncs a file, or a folder's list of names. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
