package org.evenmatch.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.evenmatch.base.Compression;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;

/**
 * Reads an encoded state as a Zstandard frame. Formats 1 to 4 hold it plain, which may not fit the
 * heap, so it is compressed as it streams by.
 */
final class CompressedState extends ValueDeserializer<byte[]> {
  @Override
  public byte[] deserialize(JsonParser parser, DeserializationContext context) {
    byte[] frame = Compression.compress(parser::readBinaryValue);
    try (InputStream start = Compression.open(frame);
        InputStream stored = Compression.open(frame)) {
      return Compression.isFrame(start.readNBytes(Integer.BYTES)) ? stored.readAllBytes() : frame;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
