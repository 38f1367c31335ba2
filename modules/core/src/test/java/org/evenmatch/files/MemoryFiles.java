package org.evenmatch.files;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Stored files in memory, for tests of code that only reads and writes them. */
public final class MemoryFiles implements FileSource, FileSink {
  /** The holders that every file claims. */
  public static final List<String> HOLDERS = List.of("a", "b", "c");

  private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
  private final AtomicLong saved = new AtomicLong();
  private final AtomicLong bytesRead = new AtomicLong();

  @Override
  public FileRef save(byte[] content, int length) {
    return sink("test").save(content, length);
  }

  /** A sink whose files the given owner can adopt. */
  public FileSink sink(String owner) {
    return (content, length) -> {
      if (length > MAX_BYTES) {
        throw new IllegalArgumentException("a file of " + length + " bytes is too large");
      }
      FileRef file = name(owner, length);
      put(file, content);
      return file;
    };
  }

  /** A file that has no content until it is {@linkplain #put put}. */
  public FileRef name(String owner, int size) {
    return new FileRef(FileNames.of(owner, Long.toString(saved.incrementAndGet())), size, HOLDERS);
  }

  public void put(FileRef file, byte[] content) {
    contents.put(file.name(), Arrays.copyOf(content, file.size()));
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    byte[] content = contents.get(file.name());
    if (content == null) {
      throw new DamagedFile(file.name(), "every copy of file " + file.name() + " is gone");
    }
    Objects.checkFromIndexSize(offset, length, content.length);
    bytesRead.addAndGet(length);
    return Arrays.copyOfRange(content, offset, offset + length);
  }

  /** Loses every copy of a file. */
  public void lose(String name) {
    contents.remove(name);
  }

  public Set<String> names() {
    return new TreeSet<>(contents.keySet());
  }

  public long bytesStored() {
    return contents.values().stream().mapToLong(content -> content.length).sum();
  }

  public long bytesRead() {
    return bytesRead.get();
  }
}
