package org.evenmatch.format.input;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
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
    InputStream in = stream();
    if (before == null) {
      return in;
    }
    CheckedInputStream first = new CheckedInputStream(in, new CRC32C());
    CheckedInputStream second;
    try {
      second = new CheckedInputStream(stream(), new CRC32C());
    } catch (Failure failure) {
      IOUtils.closeQuietly(in);
      throw failure;
    }
    long size = before.size();
    return new ProxyInputStream(first) {
      private long read;

      @Override
      protected void afterRead(int count) throws IOException {
        if (count >= 0) {
          read += count;
          return;
        }
        BasicFileAttributes now = ownAttributes();
        if (read < size || (now != null ? differ(now) : read > size || !readsAlike())) {
          throw changed();
        }
      }

      // A file that has lost its name cannot be asked for its time, so it is read once more.
      private boolean readsAlike() throws IOException {
        second.transferTo(OutputStream.nullOutputStream());
        return first.getChecksum().getValue() == second.getChecksum().getValue();
      }

      @Override
      public void close() throws IOException {
        IOUtils.close(first, second);
      }
    };
  }

  /** The same for a stream that is open on it already, if its name is that of the descriptor. */
  public InputStream watched(InputStream in) {
    return new ProxyInputStream(in) {
      @Override
      protected void afterRead(int count) {
        BasicFileAttributes now = count < 0 ? ownAttributes() : null;
        if (now != null && differ(now)) {
          throw changed();
        }
      }
    };
  }

  private InputStream stream() {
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
    return in;
  }

  /** Null if the name is no longer this regular file's. */
  private @Nullable BasicFileAttributes ownAttributes() {
    BasicFileAttributes now = attributes();
    return before != null && now != null && Objects.equals(now.fileKey(), before.fileKey())
        ? now
        : null;
  }

  private boolean differ(BasicFileAttributes now) {
    BasicFileAttributes then = Objects.requireNonNull(before);
    return now.size() != then.size() || !now.lastModifiedTime().equals(then.lastModifiedTime());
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
