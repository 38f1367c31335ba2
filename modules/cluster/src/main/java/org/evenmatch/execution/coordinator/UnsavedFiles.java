package org.evenmatch.execution.coordinator;

import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.LeaderFiles;
import org.evenmatch.files.RunFiles;

/**
 * The store as a small run's own process sees it. New files stay on the heap until another node may
 * read them or the commit keeps them, so most are never copied or synced.
 */
final class UnsavedFiles implements RunFiles, AutoCloseable {
  /** A larger file gains nothing from shared syncs. */
  private static final int LARGEST = 4 << 20;

  private final LeaderFiles store;
  private final LeaderFiles.Drafts drafts;
  private final MemoryBudget.Reservation memory;
  private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
  private final Map<String, FileRef> unsaved = new ConcurrentHashMap<>();
  private final Map<String, FileRef> saved = new ConcurrentHashMap<>();
  private long bytes;
  private boolean closed;

  UnsavedFiles(LeaderFiles store, String run, MemoryBudget budget) {
    this.store = store;
    this.drafts = store.drafts(run);
    this.memory = budget.open(MemoryUse.UNSAVED);
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    byte[] content = contents.get(file.name());
    if (content == null) {
      return store.read(current(file), offset, length);
    }
    Objects.checkFromIndexSize(offset, length, content.length);
    return Arrays.copyOfRange(content, offset, offset + length);
  }

  @Override
  public boolean isAtHand(FileRef file, int offset, int length) {
    return contents.containsKey(file.name()) || store.isAtHand(file, offset, length);
  }

  @Override
  public byte[] readShared(FileRef file, int offset, int length) {
    return contents.containsKey(file.name())
        ? read(file, offset, length)
        : store.readShared(current(file), offset, length);
  }

  @Override
  public FileSink sink(String owner) {
    return holding(store.sink(owner));
  }

  @Override
  public FileSink spreadingSink(String owner) {
    return holding(store.spreadingSink(owner));
  }

  private FileSink holding(FileSink otherwise) {
    return (content, length) -> {
      if (!reserve(length)) {
        return otherwise.save(content, length);
      }
      FileRef file = drafts.name(length);
      contents.put(file.name(), Arrays.copyOf(content, length));
      unsaved.put(file.name(), file);
      return file;
    };
  }

  private synchronized boolean reserve(int length) {
    if (closed || length > LARGEST) {
      return false;
    }
    boolean fits = memory.resize(bytes, bytes + length) == bytes + length;
    bytes = fits ? bytes + length : memory.resize(bytes, bytes);
    return fits;
  }

  @Override
  public List<FileRef> restore(List<FileRef> files) {
    return store.restore(save(files));
  }

  /** Like {@link #restore}, but holders are not asked again about what they sync right now. */
  List<FileRef> saveOrRestore(List<FileRef> files) {
    Map<Boolean, List<FileRef>> byUnsaved =
        files.stream().collect(Collectors.partitioningBy(file -> unsaved.containsKey(file.name())));
    List<FileRef> earlier = byUnsaved.getOrDefault(false, List.of());
    List<Supplier<List<FileRef>>> both =
        List.of(
            () -> save(byUnsaved.getOrDefault(true, List.of())),
            () -> earlier.isEmpty() ? earlier : restore(earlier));
    return Parallel.map(both, both.size(), Supplier::get).stream().flatMap(List::stream).toList();
  }

  /** Saves those of the files that are only here, and returns all with their real holders. */
  List<FileRef> save(Collection<FileRef> files) {
    Map<FileRef, byte[]> due = new LinkedHashMap<>();
    for (FileRef file : files) {
      FileRef draft = unsaved.get(file.name());
      if (draft != null) {
        due.put(draft, Objects.requireNonNull(contents.get(file.name())));
      }
    }
    if (!due.isEmpty()) {
      for (FileRef file : drafts.save(due)) {
        saved.put(file.name(), file);
        unsaved.remove(file.name());
      }
    }
    return files.stream().map(this::current).toList();
  }

  void saveAll() {
    var _ = save(List.copyOf(unsaved.values()));
  }

  FileRef current(FileRef file) {
    return saved.getOrDefault(file.name(), file);
  }

  @Override
  public synchronized void close() {
    closed = true;
    contents.clear();
    memory.close();
  }
}
