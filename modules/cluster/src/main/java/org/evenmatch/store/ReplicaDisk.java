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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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

  /** So many other copies are tried, to see whether the disk reads at all. */
  private static final int WITNESSES = 3;

  /** Takes verified bytes. */
  interface Sink {
    void accept(byte[] bytes, int offset, int length);
  }

  /** Makes a file's bytes or a folder's entries durable. */
  interface Sync {
    void force(FileChannel channel, Path path) throws IOException;
  }

  /** What a look at a copy has shown. */
  enum Condition {
    INTACT,
    MISSING,
    /** Its bytes are wrong, or its {@link ReadErrors} are lasting. */
    DAMAGED,
    /** It could not be read now, which says nothing about it. */
    UNKNOWN
  }

  private final Path copies;
  private final Path incoming;
  private final Sync sync;
  private final ReadErrors errors;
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
    this(folder, sync, System::nanoTime);
  }

  ReplicaDisk(Path folder, Sync sync, LongSupplier nanoClock) {
    this.errors = new ReadErrors(nanoClock);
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
      throw new Failure(Failure.Kind.NOT_NOW, "cannot use " + folder + " just now: " + e, e);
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
   * Passes on a range of a copy as far as it is intact. Throws NOT_NOW if that is unknown.
   *
   * @return whether all of it was
   */
  boolean read(String name, int offset, int length, Sink sink) {
    try {
      return read(StoredBytes::cached, name, offset, length, sink);
    } catch (IOException e) {
      if (conditionAfter(name, e) == Condition.UNKNOWN) {
        throw new Failure(Failure.Kind.NOT_NOW, "cannot read its copy: " + e, e);
      }
      return false;
    }
  }

  private boolean read(StoredBytes.Opener opener, String name, int offset, int length, Sink sink)
      throws IOException {
    try (StoredBytes file = opener.open(path(name))) {
      int size = FileFormat.sizeIn(file.readAt(0, ByteBuffer.allocate(FileFormat.HEADER_BYTES)));
      if (size < 0 || offset < 0 || length < 0 || length > size - offset) {
        return false;
      }
      FileFormat format = new FileFormat(name, size);
      int first = offset / FileFormat.BLOCK_BYTES;
      int blocks = FileFormat.blocks(offset + length) - first;
      ByteBuffer checksums =
          file.readAt(FileFormat.checksumPosition(first), ByteBuffer.allocate(4 * blocks));
      int end = Math.min(size, (first + blocks) * FileFormat.BLOCK_BYTES);
      int at = first * FileFormat.BLOCK_BYTES;
      byte[] chunk = new byte[Math.min(end - at, CHUNK_BYTES)];
      int done = 0;
      for (; done < length; at += chunk.length) {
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
      return done == length;
    }
  }

  /** The size of a copy's content, or -1 if its header or length is wrong. */
  private int size(String name) throws IOException {
    try (StoredBytes file = StoredBytes.cached(path(name))) {
      int size = FileFormat.sizeIn(file.readAt(0, ByteBuffer.allocate(FileFormat.HEADER_BYTES)));
      return size >= 0 && file.size() == new FileFormat(name, size).storedBytes() ? size : -1;
    }
  }

  /** The room that a copy takes, or 0 if that is unknown. */
  long storedBytes(String name) {
    return path(name).toFile().length();
  }

  /** Judges by the header and the length alone. */
  Condition glance(String name) {
    try {
      return size(name) < 0 ? Condition.DAMAGED : Condition.INTACT;
    } catch (IOException e) {
      return conditionAfter(name, e);
    }
  }

  /** Verifies every byte of a copy on the disk itself. */
  Condition check(String name) {
    try {
      int size = size(name);
      boolean intact = size >= 0 && read(uncached, name, 0, size, (_, _, _) -> {});
      errors.forget(name);
      return intact ? Condition.INTACT : Condition.DAMAGED;
    } catch (IOException e) {
      return conditionAfter(name, e);
    }
  }

  /** False proves nothing; see {@link #check}. */
  boolean isIntact(String name) {
    return check(name) == Condition.INTACT;
  }

  private Condition conditionAfter(String name, IOException error) {
    if (error instanceof ClosedByInterruptException) {
      throw Failure.interrupted(new InterruptedException());
    }
    // A plain file in the place of the folder holds no copies either.
    if (error instanceof NoSuchFileException || Files.isRegularFile(copies)) {
      errors.forget(name);
      return Condition.MISSING;
    }
    LOG.debug("Cannot read file {}: {}", name, error.toString());
    return errors.areLasting(name) ? Condition.DAMAGED : Condition.UNKNOWN;
  }

  /** Notes that copies could not be read just now, although the disk takes writes. */
  void noteUnread(Set<String> unread) {
    List<String> others = new ArrayList<>(DiskAudit.except(names(), unread));
    Collections.shuffle(others, ThreadLocalRandom.current());
    boolean readsOthers = others.stream().limit(WITNESSES).anyMatch(this::readsHeader);
    unread.forEach(name -> errors.failed(name, readsOthers));
  }

  /** Takes back the errors so far, as they need not have been these copies' fault. */
  void excuse(Set<String> unread) {
    unread.forEach(errors::forget);
  }

  private boolean readsHeader(String name) {
    try {
      return read(probing, name, 0, 0, (_, _, _) -> {});
    } catch (IOException _) {
      return false;
    }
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

  /** False proves nothing, as the call may have failed. */
  boolean has(String name) {
    return Files.exists(path(name));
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
    errors.forget(name);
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
