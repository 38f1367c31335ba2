package org.evenmatch.base;

import java.lang.reflect.Type;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * Encodes records for messages between nodes, log entries and file directories. All but {@link
 * Packed} ones are CBOR, where a field that the type lacks is an error.
 */
public final class Wire {
  private static final ObjectMapper BY_NAME =
      CBORMapper.builder().enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).build();

  private Wire() {}

  public static byte[] encode(Object value) {
    return value instanceof Packed ? PackedCodec.encode(value) : encodeByName(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return Packed.class.isAssignableFrom(type)
        ? PackedCodec.decode(bytes, type)
        : BY_NAME.readValue(bytes, type);
  }

  static byte[] encodeByName(Object value) {
    return BY_NAME.writeValueAsBytes(value);
  }

  static Object decodeByName(byte[] bytes, Type type) {
    return BY_NAME.readValue(bytes, BY_NAME.constructType(type));
  }
}
