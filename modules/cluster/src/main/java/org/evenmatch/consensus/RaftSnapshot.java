package org.evenmatch.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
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

  static RaftSnapshot read(Path file) throws IOException {
    try (InputStream frame = Files.newInputStream(file)) {
      RaftSnapshot snapshot = Wire.decompress(frame, RaftSnapshot.class);
      if (!Hello.reads(snapshot.format)) {
        throw new IOException(file + " has the unknown format version " + snapshot.format);
      }
      return snapshot;
    } catch (JacksonException e) {
      throw new IOException(file + " cannot be read: " + e.getOriginalMessage(), e);
    }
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
