package org.evenmatch.cli.output;

import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.dataset.NameRules;
import org.jspecify.annotations.Nullable;

/**
 * An output file or folder that appears under its name only when it is complete. Until then it has
 * a hidden name beside it, and it is removed if the command fails or is interrupted.
 */
public final class AtomicOutput implements AutoCloseable {
  private interface Maker {
    void make(Path path, FileAttribute<?>... attributes) throws IOException;
  }

  private final Path target;
  private final Path path;
  private final Thread cleaner = new Thread(this::discard);
  private @Nullable Integer finalMode;

  private AtomicOutput(Path target) throws IOException {
    NameRules.checkDecoded(target.toString());
    this.target = Files.exists(target) ? target.toRealPath() : target.toAbsolutePath();
    Path folder = this.target.getParent();
    if (folder == null || !Files.isDirectory(folder)) {
      throw Failure.badInput("the folder for " + target + " does not exist");
    }
    if (!Files.isWritable(folder)) {
      throw Failure.badInput("the folder for " + target + " is not writable");
    }
    path = folder.resolve(".evenmatch-" + UUID.randomUUID() + ".incomplete");
    Runtime.getRuntime().addShutdownHook(cleaner);
  }

  /** Replaces any earlier file, keeping its group and permissions. */
  public static AtomicOutput file(Path target) throws IOException {
    if (Files.isDirectory(target)) {
      throw Failure.badInput(target + " is a folder");
    }
    AtomicOutput output = new AtomicOutput(target);
    output.create(Files::createFile, "rw-------");
    return output;
  }

  /** Takes the place of an empty folder at most, keeping its group and permissions. */
  public static AtomicOutput folder(Path target) throws IOException {
    if (Files.exists(target) && !(Files.isDirectory(target) && children(target).isEmpty())) {
      throw Failure.badInput(target + " exists and is not an empty folder");
    }
    AtomicOutput output = new AtomicOutput(target);
    output.create(Files::createDirectory, "rwx------");
    if (Files.exists(target) && (Files.isSameFile(target, Path.of(".")) || output.isOverAMount())) {
      output.close();
      throw Failure.badInput(
          "%s is the working folder or a mount point, and cannot be replaced in one step; name a new folder in it, such as %s/"
              .formatted(target, target.resolve("result")));
    }
    return output;
  }

  /** Nothing can be renamed into another mount, even one of the same file system. */
  private synchronized boolean isOverAMount() throws IOException {
    Path inside = target.resolve(path.getFileName());
    try {
      Files.move(path, inside, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      return e instanceof AtomicMoveNotSupportedException;
    }
    Files.move(inside, path, StandardCopyOption.ATOMIC_MOVE);
    return false;
  }

  /** At no time can anyone open the temporary output who could not open what it replaces. */
  private void create(Maker maker, String ownerOnly) throws IOException {
    if (!Files.exists(target)) {
      maker.make(path);
      return;
    }
    maker.make(
        path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(ownerOnly)));
    int mode = (int) Files.getAttribute(target, "unix:mode");
    // A shared folder's set-group-ID bit gives the files in it their group.
    mode &= Files.isDirectory(path) ? 03777 : 0777;
    // Otherwise the group's bits would give others the rights that they stood for.
    if (!copyGroup() || !AccessLists.copy(target, path)) {
      mode &= ~02070;
    }
    finalMode = mode;
    // Its owner must be able to fill it, even if it is to be read-only.
    Files.setAttribute(path, "unix:mode", mode | (Files.isDirectory(path) ? 0700 : 0600));
  }

  /** False if the user is not in that group. */
  private boolean copyGroup() {
    try {
      Files.setAttribute(path, "unix:gid", Files.getAttribute(target, "unix:gid"));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public Path path() {
    return path;
  }

  /** Syncs what was written and gives it its name. */
  public synchronized void publish() throws IOException {
    if (Files.isDirectory(path)) {
      for (Path child : children(path)) {
        SyncedFiles.sync(child);
      }
    }
    SyncedFiles.sync(path);
    if (finalMode != null) {
      Files.setAttribute(path, "unix:mode", finalMode);
    }
    Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
    Path folder = Objects.requireNonNull(target.getParent());
    // A drop box, which can only be written, cannot be opened for a sync.
    if (Files.isReadable(folder)) {
      SyncedFiles.sync(folder);
    }
  }

  private synchronized void discard() {
    try {
      if (Files.isDirectory(path)) {
        // Under a new name, no writer can add a file while the folder is being emptied.
        Path doomed = Files.move(path, path.resolveSibling(path.getFileName() + "~"));
        for (Path child : children(doomed)) {
          Files.delete(child);
        }
        Files.delete(doomed);
      }
      Files.deleteIfExists(path);
    } catch (IOException e) {
      Display.note("evenmatch: could not remove " + path + ": " + e.getMessage());
    }
  }

  static List<Path> children(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.toList();
    }
  }

  @Override
  public void close() {
    discard();
    try {
      Runtime.getRuntime().removeShutdownHook(cleaner);
    } catch (IllegalStateException _) {
      // The process is already ending.
    }
  }
}
