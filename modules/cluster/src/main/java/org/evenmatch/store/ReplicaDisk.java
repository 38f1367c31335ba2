package org.evenmatch.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.files.FileNames;
import org.evenmatch.membership.RecentTimes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies on this node's disk. A copy appears under its name whole and synced, or not at all.
 */
final class ReplicaDisk {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaDisk.class);

  /** Small enough to stay in the processor's cache between the checksum and the copy. */
  private static final int CHUNK_BYTES = 8 * FileFormat.BLOCK_BYTES;

  /** Takes verified bytes. */
  interface Sink {
    void accept(byte[] bytes, int offset, int length);
  }

  /** Makes a file's bytes or a folder's entries durable. */
  interface Sync {
    void force(FileChannel channel, Path path) throws IOException;
  }

  private final Path copies;
  private final Path incoming;
  private final Sync sync;
  private final StoredBytes.Opener uncached = StoredBytes.uncached(1 << 20);
  private final StoredBytes.Opener probing = StoredBytes.uncached(FileFormat.HEADER_BYTES);
  private volatile DiskTimes times = DiskTimes.NONE;
  private @Nullable Path probed;
  private final AtomicLong writes = new AtomicLong();

  /** The names placed since the last {@link #garbageCollector}, each with its lock. */
  private final Map<String, Boolean> placed = new ConcurrentHashMap<>();

  ReplicaDisk(Path folder) {
    this(folder, (channel, _) -> channel.force(true));
  }

  ReplicaDisk(Path folder, Sync sync) {
    this.copies = folder.toAbsolutePath().resolve("files");
    this.incoming = folder.toAbsolutePath().resolve("incoming");
    this.sync =
        (channel, path) -> {
          long begun = System.nanoTime();
          sync.force(channel, path);
          times.syncs().accept(System.nanoTime() - begun);
        };
    try {
      createFolders();
      for (String unfinished : list(incoming)) {
        Files.delete(incoming.resolve(unfinished));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void observe(DiskTimes observer) {
    times = observer;
  }

  /** Times a read of some copy's header from the disk itself. Other checks deal with errors. */
  void probe(RecentTimes reads) {
    try {
      if (probed == null || !Files.exists(probed)) {
        try (Stream<Path> files = Files.list(copies)) {
          probed = files.findFirst().orElse(null);
        }
      }
      if (probed != null) {
        try (StoredBytes file = probing.open(probed)) {
          reads.begin();
          try {
            file.readAt(0, ByteBuffer.allocate(FileFormat.HEADER_BYTES));
          } finally {
            reads.end();
          }
        }
      }
    } catch (IOException | UncheckedIOException e) {
      probed = null;
    }
  }

  long freeBytes() {
    return DiskSpace.of(copies).free();
  }

  /** Stores a copy, in place of any earlier one, if the content matches the checksums. */
  void write(String name, int size, byte[] checksums, InputStream content) {
    place(name, size, checksums, content);
    syncNames();
  }

  /** Like {@link #write}, but a power cut may undo it until {@link #syncNames} has returned. */
  void place(String name, int size, byte[] checksums, InputStream content) {
    Path target = path(name);
    FileFormat format = new FileFormat(name, size);
    Path draft = incoming.resolve(name + "." + writes.incrementAndGet());
    try {
      if (!Files.isDirectory(copies) || !Files.isDirectory(incoming)) {
        createFolders();
      }
      DiskSpace.of(incoming).require(format.storedBytes());
      try (FileChannel file =
          FileChannel.open(draft, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        writeAll(file, format.header());
        writeAll(file, ByteBuffer.wrap(checksums));
        ByteBuffer expected = ByteBuffer.wrap(checksums);
        byte[] chunk = new byte[Math.min(size, CHUNK_BYTES)];
        for (int at = 0; at < size; at += chunk.length) {
          int length = Math.min(chunk.length, size - at);
          if (content.readNBytes(chunk, 0, length) < length
              || format.verify(at / FileFormat.BLOCK_BYTES, chunk, length, expected) < length) {
            throw new IOException("it arrived damaged");
          }
          DiskSpace.of(incoming).require(length);
          writeAll(file, ByteBuffer.wrap(chunk, 0, length));
        }
        sync.force(file, draft);
      }
      placed.put(name, true);
      Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      Failure.Kind kind = DiskSpace.ranOut(e) ? Failure.Kind.DISK_FULL : Failure.Kind.NOT_NOW;
      throw new Failure(kind, "cannot store file " + name + ": " + e, e);
    } finally {
      delete(draft);
    }
  }

  /**
   * Passes on a range of a copy as far as it is intact.
   *
   * @return the number of bytes passed on, or -1 if there is no copy or its header is damaged
   */
  int read(String name, int offset, int length, Sink sink) {
    return read(StoredBytes::cached, name, offset, length, sink);
  }

  private int read(StoredBytes.Opener opener, String name, int offset, int length, Sink sink) {
    int done = -1;
    try (StoredBytes file = opener.open(path(name))) {
      int size = FileFormat.sizeIn(file.readAt(0, ByteBuffer.allocate(FileFormat.HEADER_BYTES)));
      if (size < 0 || offset < 0 || length < 0 || length > size - offset) {
        return -1;
      }
      FileFormat format = new FileFormat(name, size);
      int first = offset / FileFormat.BLOCK_BYTES;
      int blocks = FileFormat.blocks(offset + length) - first;
      ByteBuffer checksums =
          file.readAt(FileFormat.checksumPosition(first), ByteBuffer.allocate(4 * blocks));
      int end = Math.min(size, (first + blocks) * FileFormat.BLOCK_BYTES);
      int at = first * FileFormat.BLOCK_BYTES;
      byte[] chunk = new byte[Math.min(end - at, CHUNK_BYTES)];
      for (done = 0; done < length; at += chunk.length) {
        int wanted = Math.min(chunk.length, end - at);
        long begun = System.nanoTime();
        ByteBuffer got = file.readAt(format.contentPosition(at), ByteBuffer.wrap(chunk, 0, wanted));
        times.reads().accept(System.nanoTime() - begun);
        int good = format.verify(at / FileFormat.BLOCK_BYTES, chunk, got.limit(), checksums);
        int from = offset + done - at;
        int count = Math.min(good - from, length - done);
        if (count > 0) {
          sink.accept(chunk, from, count);
          done += count;
        }
        if (good < wanted) {
          break;
        }
      }
    } catch (NoSuchFileException e) {
      return -1;
    } catch (ClosedByInterruptException e) {
      throw Failure.interrupted(new InterruptedException());
    } catch (IOException e) {
      LOG.warn("Cannot read file {}: {}", name, e.toString());
    }
    return done;
  }

  /** The size of a copy's content, or -1 if the copy is missing or plainly damaged. */
  int size(String name) {
    try (StoredBytes file = StoredBytes.cached(path(name))) {
      int size = FileFormat.sizeIn(file.readAt(0, ByteBuffer.allocate(FileFormat.HEADER_BYTES)));
      return size >= 0 && file.size() == new FileFormat(name, size).storedBytes() ? size : -1;
    } catch (ClosedByInterruptException e) {
      throw Failure.interrupted(new InterruptedException());
    } catch (IOException e) {
      return -1;
    }
  }

  /** Whether there is a copy and every byte of it is right on the disk. */
  boolean isIntact(String name) {
    int size = size(name);
    return size >= 0 && read(uncached, name, 0, size, (_, _, _) -> {}) == size;
  }

  /** Moves a stream's rest to a nameless file. A full disk gives the stream itself back. */
  InputStream spool(InputStream source, long bytes) {
    try {
      DiskSpace.of(incoming).require(bytes);
    } catch (Failure _) {
      return source;
    }
    TemporaryFile file = TemporaryFile.in(incoming, 0);
    try (source) {
      file.appendAll(source);
      return new FilterInputStream(file.open()) {
        @Override
        public void close() {
          file.close();
        }
      };
    } catch (IOException | Failure e) {
      file.close();
      throw new Failure(Failure.Kind.NOT_NOW, "cannot take in a stream: " + e.getMessage(), e);
    }
  }

  /** How many copies have been begun since the start. */
  long writes() {
    return writes.get();
  }

  boolean has(String name) {
    return Files.exists(path(name));
  }

  /** Whether there is surely no copy. This and {@link #has} are false for a corrupt inode. */
  boolean lacks(String name) {
    return Files.notExists(path(name));
  }

  /**
   * The names of all copies, in order. Files that are not ours are left out. A folder that cannot
   * be listed counts as empty, so that an audit checks each copy that should be there.
   */
  List<String> names() {
    try {
      return list(copies).stream().filter(FileNames::isValid).sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Cannot list the copies: {}", e.toString());
      return List.of();
    }
  }

  void delete(String name) {
    delete(path(name));
  }

  /**
   * Deletes copies unless they are placed after this call. A restore may bring a name back between
   * the news that it is garbage and its deletion. One thread calls this.
   */
  Consumer<String> garbageCollector() {
    placed.clear();
    return name ->
        placed.computeIfAbsent(
            name,
            _ -> {
              delete(name);
              return null;
            });
  }

  /** Makes sure of copies that were placed, by this process or by one that died. */
  void syncNames() {
    try {
      syncFolder(copies);
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "cannot sync the folder of files: " + e, e);
    }
  }

  private Path path(String name) {
    return copies.resolve(FileNames.checked(name));
  }

  private void createFolders() throws IOException {
    Path folder = SyncedFiles.restoreFolder(Objects.requireNonNull(copies.getParent()));
    SyncedFiles.restoreFolder(copies);
    SyncedFiles.restoreFolder(incoming);
    syncFolder(folder);
    syncFolder(Objects.requireNonNullElse(folder.getParent(), folder));
  }

  private void syncFolder(Path folder) throws IOException {
    try (FileChannel entries = FileChannel.open(folder)) {
      sync.force(entries, folder);
    }
  }

  private static void delete(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", file, e.toString());
    }
  }

  private static List<String> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  private static void writeAll(FileChannel file, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
  }
}
