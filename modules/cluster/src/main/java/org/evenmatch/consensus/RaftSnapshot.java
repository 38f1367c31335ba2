package org.evenmatch.consensus;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Hello;

/** The voters and the encoded state, stored as one Zstandard frame with a checksum. */
record RaftSnapshot(int format, Voters voters, byte[] state) {
  RaftSnapshot(Voters voters, byte[] state) {
    this(Hello.FORMAT, voters, state);
  }

  static RaftSnapshot read(Path file) throws IOException {
    try (InputStream in = new ZstdInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
      RaftSnapshot snapshot = Wire.decode(in.readAllBytes(), RaftSnapshot.class);
      if (!Hello.reads(snapshot.format)) {
        throw new IOException(file + " has the unknown format version " + snapshot.format);
      }
      return snapshot;
    }
  }

  byte[] toFile() {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (ZstdOutputStream out = new ZstdOutputStream(file, 1)) {
      out.setChecksum(true).write(Wire.encode(this));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file.toByteArray();
  }
}
