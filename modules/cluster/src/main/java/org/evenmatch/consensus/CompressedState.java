package org.evenmatch.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Compression;
import org.evenmatch.base.FrameParts;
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
    FrameParts frame = FrameParts.compress(parser::readBinaryValue);
    try (InputStream first = frame.open();
        InputStream second = frame.open()) {
      return Compression.isFrame(first.readNBytes(Integer.BYTES))
          ? IOUtils.toByteArray(second, Integer.BYTES + IOUtils.consume(first))
          : frame.join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
