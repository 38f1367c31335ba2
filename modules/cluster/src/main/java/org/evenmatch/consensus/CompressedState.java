package org.evenmatch.consensus;

import org.evenmatch.base.FrameParts;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;

/**
 * Reads an encoded state as a Zstandard frame. Formats 1 to 4 hold it plain, which may not fit the
 * heap, so it is compressed as it streams by.
 */
final class CompressedState extends ValueDeserializer<byte[]> {
  /** The same, without joining the frame. */
  static final class Parts extends ValueDeserializer<FrameParts> {
    @Override
    public FrameParts deserialize(JsonParser parser, DeserializationContext context) {
      return FrameParts.framing(parser::readBinaryValue);
    }
  }

  @Override
  public byte[] deserialize(JsonParser parser, DeserializationContext context) {
    return FrameParts.framing(parser::readBinaryValue).join();
  }
}
