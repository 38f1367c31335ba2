package org.evenmatch.api;

import java.io.IOException;
import java.io.OutputStream;

/** An answer that is not JSON. If the writer throws, the client never sees the answer end. */
record Download(String contentType, Writer writer) {
  interface Writer {
    void writeTo(OutputStream out) throws IOException;
  }
}
