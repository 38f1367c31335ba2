package org.evenmatch.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.ratis.io.CorruptedFileException;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Hello;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * The voters and the encoded state, stored as one Zstandard frame with a checksum.
 *
 * <p>The frame holds CBOR {@code {format, voters, state}}. {@code state} is a byte string with the
 * tables as CBOR, from format 5 on in a zstd frame of its own.
 */
record RaftSnapshot(
    int format,
    Voters voters,
    @JsonDeserialize(using = CompressedState.Parts.class) FrameParts state) {
  RaftSnapshot(Voters voters, FrameParts state) {
    this(FormatVersion.current(), voters, state);
  }

  /** Throws {@link CorruptedFileException} only if every read succeeded and the bytes are bad. */
  static RaftSnapshot read(Path file) throws IOException {
    List<IOException> failedReads = new ArrayList<>();
    RaftSnapshot snapshot;
    try (InputStream frame = noting(failedReads, Files.newInputStream(file))) {
      try {
        snapshot = Wire.decompress(frame, RaftSnapshot.class);
      } catch (IOException | UncheckedIOException | JacksonException e) {
        throw failedReads.isEmpty()
            ? new CorruptedFileException(file.toFile(), e.toString())
            : failedReads.getFirst();
      }
    }
    if (!Hello.reads(snapshot.format)) {
      throw new CorruptedFileException(
          file.toFile(), "it has the unknown format version " + snapshot.format);
    }
    return snapshot;
  }

  /** The decoders wrap a failed read like a fault of their own. */
  private static InputStream noting(List<IOException> failures, InputStream in) {
    return new ProxyInputStream(in) {
      @Override
      protected void handleIOException(IOException e) throws IOException {
        failures.add(e);
        throw e;
      }
    };
  }

  /** The file's bytes. The state is garbage before they are joined, unless the caller keeps it. */
  static byte[] file(Voters voters, Supplier<FrameParts> state) {
    return FrameParts.of(new RaftSnapshot(voters, state.get())).join();
  }

  /** Streams the file, so that the heap holds the state only once. */
  void writeTo(OutputStream file) throws IOException {
    try {
      FrameParts.compress(out -> Wire.write(this, out), file);
    } catch (UncheckedIOException | JacksonException e) {
      // Ratis closes its server on any other kind of exception.
      throw new IOException(e);
    }
  }
}
