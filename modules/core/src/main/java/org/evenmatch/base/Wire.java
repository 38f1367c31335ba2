package org.evenmatch.base;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Type;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.cbor.CBORMapper;
import tools.jackson.dataformat.cbor.CBORWriteFeature;

/**
 * Encodes records for messages between nodes, log entries and file directories. All but {@link
 * Packed} ones are CBOR, where a field that the type lacks is an error. So a new field is marked
 * {@link Since}.
 */
public final class Wire {
  private static final ObjectMapper BY_NAME =
      CBORMapper.builder()
          .addModule(new SimpleModule().setSerializerModifier(new NewerFields()))
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          // Half a character becomes U+FFFD, so that no text makes a message unwritable.
          .enable(CBORWriteFeature.LENIENT_UTF_ENCODING)
          .build();

  private Wire() {}

  public static byte[] encode(Object value) {
    return value instanceof Packed ? PackedCodec.encode(value) : encodeByName(value);
  }

  /** CBOR in a Zstandard frame, for a value that is too large to hold as plain CBOR too. */
  public static byte[] compress(Object value) {
    return FrameParts.of(value).join();
  }

  /** Streams CBOR, and closes the stream. */
  public static void write(Object value, OutputStream out) {
    BY_NAME.writeValue(out, value);
  }

  static void record(Object value, JsonGenerator recording) {
    BY_NAME.writeValue(recording, value);
  }

  /** Reads what {@link #encode} or {@link #compress} gave. */
  public static <T> T decode(byte[] bytes, Class<T> type) {
    if (Packed.class.isAssignableFrom(type)) {
      return PackedCodec.decode(bytes, type);
    }
    if (!Compression.isFrame(bytes)) {
      return BY_NAME.readValue(bytes, type);
    }
    try {
      return decompress(new ByteArrayInputStream(bytes), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Streams what {@link #compress} gave. */
  public static <T> T decompress(InputStream frame, Class<T> type) throws IOException {
    try (InputStream in = new ZstdInputStream(frame)) {
      // Looking for trailing tokens reads to the frame's end, and so checks its checksum.
      return BY_NAME
          .readerFor(type)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readValue(in);
    }
  }

  static byte[] encodeByName(Object value) {
    try {
      return BY_NAME.writeValueAsBytes(value);
    } catch (JacksonException e) {
      throw e.getCause() instanceof Failure refusal ? refusal : e;
    }
  }

  static Object decodeByName(byte[] bytes, Type type) {
    return BY_NAME.readValue(bytes, BY_NAME.constructType(type));
  }
}
