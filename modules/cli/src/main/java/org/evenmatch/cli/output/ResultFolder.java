package org.evenmatch.cli.output;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evenmatch.storage.BucketFolder;
import org.evenmatch.storage.BucketStore;
import org.evenmatch.storage.BucketUrl;
import org.evenmatch.storage.ObjectStore;

/** A folder of results, on this machine or in a bucket, that counts only once it is published. */
public sealed interface ResultFolder extends Closeable {
  /** Refuses a target that is not new or empty, before the work is done. */
  static ResultFolder of(String target) throws IOException {
    if (BucketUrl.isOne(target)) {
      return new Remote(
          new BucketFolder(new BucketStore(BucketUrl.parse(target), System.getenv())));
    }
    Path path = Path.of(target);
    Files.createDirectories(path.toAbsolutePath().resolve("..").normalize());
    return new Local(AtomicOutput.folder(path));
  }

  /** Adds a file, unless its content throws. Several threads may write at once. */
  void write(String name, ObjectStore.Content content) throws IOException;

  default void write(String name, String text) throws IOException {
    write(name, out -> out.write(text.getBytes(StandardCharsets.UTF_8)));
  }

  void publish() throws IOException;

  /** On this machine. */
  record Local(AtomicOutput folder) implements ResultFolder {
    @Override
    public void write(String name, ObjectStore.Content content) throws IOException {
      Path file = folder.path().resolve(name);
      try (OutputStream out = Files.newOutputStream(file)) {
        content.writeTo(out);
      } catch (IOException | RuntimeException e) {
        Files.deleteIfExists(file);
        throw e;
      }
    }

    @Override
    public void publish() throws IOException {
      folder.publish();
    }

    @Override
    public void close() {
      folder.close();
    }
  }

  /** In a bucket, with no copy on this machine. */
  record Remote(BucketFolder folder) implements ResultFolder {
    @Override
    public void write(String name, ObjectStore.Content content) throws IOException {
      folder.write(name, content);
    }

    @Override
    public void publish() throws IOException {
      folder.publish();
    }

    @Override
    public void close() throws IOException {
      folder.close();
    }
  }
}
