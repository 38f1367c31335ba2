package org.evenmatch.format;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * A file as it was when a load began. One that is written to while it is read is refused, as what
 * was read may be any mixture of two files. Moving it, or another over it, harms no open reader.
 */
public final class WatchedFile {
  private final Path path;

  /** Null for a pipe or a device. */
  private final @Nullable BasicFileAttributes before;

  public WatchedFile(Path path) {
    this.path = path;
    BasicFileAttributes found = attributes();
    before = found != null && found.isRegularFile() ? found : null;
  }

  /** Opens it. Reading its end throws a {@link Failure} if it has changed. */
  public InputStream open() {
    InputStream in;
    try {
      // A channel cannot tell how much a pipe has to give, and a File loses a name that is not
      // text.
      in = before == null ? new FileInputStream(path.toFile()) : Files.newInputStream(path);
    } catch (IOException e) {
      InputFolders.requireReadable(path);
      throw Failure.badInput("cannot read " + e.getMessage());
    }
    BasicFileAttributes now = attributes();
    if (before != null && now != null && !Objects.equals(now.fileKey(), before.fileKey())) {
      IOUtils.closeQuietly(in);
      throw changed();
    }
    return watched(in, before == null ? 0 : before.size());
  }

  /** The same for a stream that is open on it already, at any place. */
  public InputStream watched(InputStream in) {
    return watched(in, 0);
  }

  private InputStream watched(InputStream in, long least) {
    return new ProxyInputStream(in) {
      private long read;

      @Override
      protected void afterRead(int count) {
        read += Math.max(count, 0);
        if (count < 0 && (read < least || wasWritten())) {
          throw changed();
        }
      }
    };
  }

  private boolean wasWritten() {
    BasicFileAttributes now = attributes();
    return before != null
        && now != null
        && Objects.equals(now.fileKey(), before.fileKey())
        && (now.size() != before.size()
            || !now.lastModifiedTime().equals(before.lastModifiedTime()));
  }

  private Failure changed() {
    return Failure.badInput(path + " changed while it was read; load it once it is complete");
  }

  private @Nullable BasicFileAttributes attributes() {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class);
    } catch (IOException _) {
      return null;
    }
  }
}
