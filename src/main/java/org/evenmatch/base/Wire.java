package org.evenmatch.base;

import tools.jackson.databind.ObjectMapper;
import tools.jackson.dataformat.cbor.CBORMapper;

/** Encodes records as CBOR, for messages between nodes, log entries and file directories. */
public final class Wire {
  private static final ObjectMapper MAPPER = CBORMapper.builder().build();

  private Wire() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return MAPPER.readValue(bytes, type);
  }
}
