package org.evenmatch.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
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
record RaftSnapshot(int format, Voters voters, byte[] state) {
  record InParts(
      int format,
      Voters voters,
      @JsonDeserialize(using = CompressedState.Parts.class) FrameParts state) {}

  RaftSnapshot(Voters voters, byte[] state) {
    this(Hello.FORMAT, voters, state);
  }

  static RaftSnapshot read(Path file) throws IOException {
    InParts parts = readInParts(file);
    return new RaftSnapshot(parts.format, parts.voters, parts.state.join());
  }

  static InParts readInParts(Path file) throws IOException {
    try (InputStream frame = Files.newInputStream(file)) {
      InParts snapshot = Wire.decompress(frame, InParts.class);
      if (!Hello.reads(snapshot.format)) {
        throw new IOException(file + " has the unknown format version " + snapshot.format);
      }
      return snapshot;
    } catch (JacksonException e) {
      throw new IOException(file + " cannot be read: " + e.getOriginalMessage(), e);
    }
  }

  byte[] toFile() {
    return Wire.compress(this);
  }

  /** The same file, made with two copies of the state on the heap instead of four. */
  static FrameParts file(Voters voters, FrameParts state) {
    return FrameParts.of(new InParts(Hello.FORMAT, voters, state));
  }
}
