package org.evenmatch.embedded;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** Records as JSON Lines, so that they meet the same rules as those of a file. */
final class JsonLinesStream extends InputStream {
  /** Escapes show the reader half a surrogate pair, which UTF-8 would turn into a '?'. */
  private static final JsonMapper JSON =
      Json.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
          .build();

  private final Iterator<? extends Map<String, ?>> records;
  private long count;
  private ByteArrayInputStream line = new ByteArrayInputStream(new byte[0]);

  JsonLinesStream(Iterator<? extends Map<String, ?>> records) {
    this.records = records;
  }

  @Override
  public int read() {
    return current().read();
  }

  @Override
  public int read(byte[] bytes, int offset, int length) {
    return length == 0 ? 0 : current().read(bytes, offset, length);
  }

  private ByteArrayInputStream current() {
    if (line.available() == 0 && records.hasNext()) {
      line = new ByteArrayInputStream(encode(records.next()));
    }
    return line;
  }

  private byte[] encode(Map<String, ?> record) {
    count++;
    try {
      return (JSON.writeValueAsString(record) + "\n").getBytes(StandardCharsets.US_ASCII);
    } catch (JacksonException e) {
      throw new Failure(
          Failure.Kind.BAD_INPUT, "records, line " + count + ": " + e.getOriginalMessage(), e);
    }
  }
}
