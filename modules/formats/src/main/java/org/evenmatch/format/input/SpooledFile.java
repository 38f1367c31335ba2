package org.evenmatch.format.input;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.SyncedFiles;

/** A temporary copy of a stream, for formats whose directory is at their end. */
public final class SpooledFile implements Closeable {
  private final InputStream in;
  private final Path folder;
  private final Path path;
  private final FileChannel channel;
  private final byte[] buffer = new byte[256 << 10];

  public SpooledFile(InputStream in, Path folder) throws IOException {
    this.in = in;
    this.folder = folder;
    path = Files.createTempFile(SyncedFiles.restoreFolder(folder), "upload", ".tmp");
    channel = FileChannel.open(path, StandardOpenOption.WRITE);
  }

  /** The file, once it has all of the stream. */
  public Path whole() throws IOException {
    for (int length; (length = in.readNBytes(buffer, 0, buffer.length)) > 0; ) {
      DiskSpace.of(folder).require(length);
      for (ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, length); bytes.hasRemaining(); ) {
        channel.write(bytes);
      }
    }
    return path;
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(path);
    }
  }
}
