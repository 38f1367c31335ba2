package org.evenmatch.cli.output;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.evenmatch.storage.BucketFolder;
import org.evenmatch.storage.BucketStore;
import org.evenmatch.storage.BucketUrl;
import org.jspecify.annotations.Nullable;

/**
 * A folder of results that is filled on this machine, and then gets its name or goes to a bucket.
 */
public final class ResultFolder implements AutoCloseable {
  private final AtomicOutput local;
  private final @Nullable BucketFolder remote;

  /** Refuses a target that is not new or empty, before the work is done. */
  public ResultFolder(String target) throws IOException {
    boolean inBucket = BucketUrl.isOne(target);
    Path path =
        inBucket
            ? Path.of(System.getProperty("java.io.tmpdir"), "evenmatch-" + UUID.randomUUID())
            : Path.of(target);
    Files.createDirectories(path.toAbsolutePath().resolve("..").normalize());
    local = AtomicOutput.folder(path);
    if (inBucket) {
      Files.setPosixFilePermissions(local.path(), PosixFilePermissions.fromString("rwx------"));
    }
    remote =
        inBucket
            ? new BucketFolder(new BucketStore(BucketUrl.parse(target), System.getenv()))
            : null;
  }

  public Path path() {
    return local.path();
  }

  public void publish() throws IOException {
    if (remote == null) {
      local.publish();
      return;
    }
    for (Path file : AtomicOutput.children(path())) {
      remote.write(String.valueOf(file.getFileName()), out -> Files.copy(file, out));
    }
    remote.publish();
  }

  @Override
  public void close() throws IOException {
    local.close();
    if (remote != null) {
      remote.close();
    }
  }
}
