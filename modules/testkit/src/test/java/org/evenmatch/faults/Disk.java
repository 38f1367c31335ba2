package org.evenmatch.faults;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/** A machine's file system. All but {@link Kind#FOLDER} need a mount namespace of their own. */
final class Disk {
  enum Kind {
    FOLDER,
    TMPFS,
    /** On a loop device, whose image holds only what has been written back or synced. */
    EXT4
  }

  private static final String SIZE = "8g";

  private final Kind kind;
  private final Path root;
  private boolean frozen;

  Disk(Kind kind, Path root) {
    this.kind = kind;
    this.root = root;
  }

  Path root() {
    return root;
  }

  void create() throws IOException, InterruptedException {
    Files.createDirectories(root);
    if (kind == Kind.TMPFS) {
      Commands.tool("mount", "-t", "tmpfs", "-o", "size=" + SIZE, "disk", root);
    } else if (kind == Kind.EXT4) {
      Commands.tool("mount", "-t", "tmpfs", "images", Files.createDirectories(image().getParent()));
      Commands.tool("mkfs.ext4", "-q", "-m0", "-Elazy_journal_init", image(), SIZE);
      mountImage();
    }
  }

  void remove() throws IOException, InterruptedException {
    if (kind != Kind.FOLDER) {
      Commands.tool("umount", "--lazy", root);
    }
    if (kind == Kind.EXT4) {
      Commands.tool("umount", "--lazy", image().getParent());
    }
  }

  /** Keeps the harness's own changes from being undone by a power cut. */
  void sync() throws IOException, InterruptedException {
    if (kind == Kind.EXT4) {
      Commands.tool("sync", "--file-system", root);
    }
  }

  /**
   * Forgets all that is only in the page cache. The node must be dead. False if this kind cannot.
   */
  boolean losePower() throws IOException, InterruptedException {
    if (kind != Kind.EXT4) {
      return false;
    }
    Path copy = image().resolveSibling("copy");
    FileTime written;
    // A copy that the kernel wrote into meanwhile is no state that the disk ever had.
    do {
      written = Files.getLastModifiedTime(image());
      Thread.sleep(20);
      Commands.tool("cp", "--sparse=always", image(), copy);
    } while (!written.equals(Files.getLastModifiedTime(image())));
    Commands.tool("umount", "--lazy", root);
    Commands.tool("mv", copy, image());
    mountImage();
    return true;
  }

  /** Aborts the file system. Returns whether a write then failed. */
  boolean abort() throws IOException, InterruptedException {
    Commands.tool("mount", "-o", "remount,abort", root);
    try {
      Files.createFile(ballast());
      return false;
    } catch (IOException dead) {
      return true;
    }
  }

  /** Blocks all writes. A process that waits in one cannot be killed before the {@link #thaw}. */
  synchronized void freeze() throws IOException, InterruptedException {
    // On a mere folder, fsfreeze would stop the file system around it.
    Commands.tool("mountpoint", root);
    Commands.tool("fsfreeze", "--freeze", root);
    frozen = true;
  }

  /** Returns whether it was frozen. */
  synchronized boolean thaw() throws IOException, InterruptedException {
    if (!frozen) {
      return false;
    }
    frozen = false;
    Commands.tool("fsfreeze", "--unfreeze", root);
    return true;
  }

  /** Takes all free space, also what the node has freed since. Returns whether a write failed. */
  boolean fill() throws IOException, InterruptedException {
    var store = Files.getFileStore(root);
    long free = store.getUsableSpace();
    long spare = 32 << 20;
    if (free > 2 * spare && kind == Kind.TMPFS) {
      Commands.tool("mount", "-o", "remount,size=" + (store.getTotalSpace() - free + spare), root);
    } else if (free > 2 * spare) {
      Commands.tool("sh", "-c", "fallocate -l $0 \"$1\" || true", free - spare, ballast());
    }
    try (OutputStream out = Files.newOutputStream(ballast())) {
      for (int page = 0; page < 1 << 16; page++) {
        out.write(new byte[4096]);
      }
      return false;
    } catch (IOException full) {
      return true;
    }
  }

  void unfill() throws IOException, InterruptedException {
    if (kind == Kind.TMPFS) {
      Commands.tool("mount", "-o", "remount,size=" + SIZE, root);
    }
    Commands.tool("find", root, "-maxdepth", "1", "-name", "ballast*", "-delete");
    sync();
  }

  private Path ballast() {
    return root.resolve("ballast" + System.nanoTime());
  }

  private Path image() {
    return root.resolveSibling(root.getFileName() + "-images").resolve("image");
  }

  /** The journal's own commits are put off, so that they do not hide a missing sync. */
  private void mountImage() throws IOException, InterruptedException {
    Commands.tool("mount", "-o", "loop,discard,noinit_itable,commit=300", image(), root);
  }
}
