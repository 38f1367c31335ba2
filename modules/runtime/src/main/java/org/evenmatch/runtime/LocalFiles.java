package org.evenmatch.runtime;

import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/**
 * The stored files of one process, in a folder. They do not outlive it, so they are not synced, and
 * their checksums stay on the heap.
 */
public final class LocalFiles implements FileSource {
  private static final int BLOCK_BYTES = 16 << 10;
  private static final List<String> HOLDERS = List.of(LocalRunner.workerId(0));

  private final Path folder;
  private final AtomicLong saved = new AtomicLong();
  private final Map<String, int[]> checksums = new ConcurrentHashMap<>();

  public LocalFiles(Path folder) {
    this.folder = folder;
  }

  /** The files of one load or run. Closing it deletes those that were not kept. */
  public final class Owner implements FileSink, AutoCloseable {
    private final Set<String> unkept = ConcurrentHashMap.newKeySet();

    private Owner() {}

    @Override
    public FileRef save(byte[] content, int length) {
      DiskSpace.of(folder).require(length);
      String name = Long.toString(saved.incrementAndGet());
      unkept.add(name);
      try (OutputStream out = new FileOutputStream(folder.resolve(name).toFile())) {
        out.write(content, 0, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      checksums.put(name, checksums(content, length));
      return new FileRef(name, length, HOLDERS);
    }

    public void keep(Collection<FileRef> files) {
      files.forEach(file -> unkept.remove(file.name()));
    }

    @Override
    public void close() {
      try {
        for (String name : unkept) {
          checksums.remove(name);
          Files.deleteIfExists(folder.resolve(name));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public Owner newOwner() {
    return new Owner();
  }

  @Override
  public boolean isAtHand(FileRef file, int offset, int length) {
    return true;
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, file.size());
    int firstBlock = offset / BLOCK_BYTES;
    int endBlock = Math.ceilDiv(offset + length, BLOCK_BYTES);
    int start = firstBlock * BLOCK_BYTES;
    byte[] blocks = new byte[Math.min(endBlock * BLOCK_BYTES, file.size()) - start];
    Path path = folder.resolve(file.name());
    try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
      in.seek(start);
      in.readFully(blocks);
    } catch (IOException e) {
      String message = "cannot read the temporary file " + path + ": " + e;
      throw e instanceof EOFException || Files.notExists(path)
          ? new DamagedFile(file.name(), message)
          : new Failure(Failure.Kind.NOT_NOW, message, e);
    }
    int[] expected = Objects.requireNonNull(checksums.get(file.name()));
    int[] found = checksums(blocks, blocks.length);
    if (!Arrays.equals(found, 0, found.length, expected, firstBlock, endBlock)) {
      throw new DamagedFile(file.name(), "the temporary file " + path + " is damaged");
    }
    return blocks.length == length
        ? blocks
        : Arrays.copyOfRange(blocks, offset - start, offset - start + length);
  }

  private static int[] checksums(byte[] bytes, int length) {
    int[] sums = new int[Math.ceilDiv(length, BLOCK_BYTES)];
    CRC32C crc = new CRC32C();
    for (int block = 0; block < sums.length; block++) {
      int start = block * BLOCK_BYTES;
      crc.reset();
      crc.update(bytes, start, Math.min(BLOCK_BYTES, length - start));
      sums[block] = (int) crc.getValue();
    }
    return sums;
  }
}
