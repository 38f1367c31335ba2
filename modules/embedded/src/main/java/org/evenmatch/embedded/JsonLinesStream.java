package org.evenmatch.embedded;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Iterator;
import java.util.Map;
import org.evenmatch.base.Json;

/** Records as JSON Lines, so that they meet the same rules as those of a file. */
final class JsonLinesStream extends InputStream {
  private final Iterator<? extends Map<String, ?>> records;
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
      line = new ByteArrayInputStream(Json.encode(records.next()));
    }
    return line;
  }
}
