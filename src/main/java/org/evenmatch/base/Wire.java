package org.evenmatch.base;

import tools.jackson.databind.ObjectMapper;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Encodes records as CBOR, for messages between nodes, log entries and file directories. The
 * exception is those that are {@link Packed}.
 */
public final class Wire {
  private static final ObjectMapper MAPPER = CBORMapper.builder().build();

  private Wire() {}

  public static byte[] encode(Object value) {
    return value instanceof Packed packed ? Packing.pack(packed) : MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return Packing.isPacked(bytes) ? Packing.unpack(bytes, type) : MAPPER.readValue(bytes, type);
  }
}
