package org.evenmatch.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.commons.io.function.IORunnable;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * A place that keeps objects under keys, such as a folder or a bucket. A key's parts are separated
 * by slashes. An object appears whole or not at all. Several threads may share a store.
 */
public interface ObjectStore {
  /**
   * An object as it was listed.
   *
   * @param tag changes whenever the content does; null where the store cannot promise that
   */
  record Entry(String key, long size, @Nullable String tag) {}

  /** Writes an object's bytes. It may close the stream. */
  interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  /** All objects at any depth in a folder, whose key is empty or ends in a slash. */
  List<Entry> list(String folder) throws IOException;

  /** A listing that has all these keys. Fails as NOT_NOW if the store gives none in time. */
  default List<Entry> listWith(String folder, Collection<String> keys) throws IOException {
    return Visibility.await(
        lag(),
        () -> list(folder),
        found -> found.stream().map(Entry::key).collect(Collectors.toSet()).containsAll(keys),
        this
            + ": the store does not list what was just written there. It may be late, or may change keys with '//', '.' or '..'");
  }

  /** How long a write may take to show. */
  default Duration lag() {
    return Duration.ZERO;
  }

  /** The object of just this key, whatever the listings say. */
  Optional<Entry> find(String key) throws IOException;

  /** Throws {@link java.nio.file.NoSuchFileException} if the object has gone. */
  InputStream open(Entry object) throws IOException;

  /** Whether an object can be read whole, and has this CRC32C. */
  default boolean hasChecksum(Entry object, long expected) {
    CRC32C checksum = new CRC32C();
    try (InputStream in = new CheckedInputStream(open(object), checksum)) {
      return in.transferTo(OutputStream.nullOutputStream()) == object.size()
          && checksum.getValue() == expected;
    } catch (IOException | Failure _) {
      return false;
    }
  }

  /** Adds or replaces an object durably, unless the content throws. */
  Entry write(String key, Content content) throws IOException;

  /** Whether one of this instance's writes may yet take effect, even after a deletion. */
  default boolean hasWritesInDoubt() {
    return false;
  }

  /** Does nothing if there is no such object. */
  void delete(String key) throws IOException;

  /** For each write in a folder that is under way or was cut off, a way to discard its bytes. */
  List<IORunnable> unfinishedWrites(String folder) throws IOException;
}
