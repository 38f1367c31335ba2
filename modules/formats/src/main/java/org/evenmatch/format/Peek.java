package org.evenmatch.format;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** A look at the first bytes of a stream, which can still be read from its start. */
final class Peek {
  private final byte[] first;
  private final InputStream rest;

  Peek(InputStream in, int bytes) throws IOException {
    first = in.readNBytes(bytes);
    rest = in;
  }

  /** The first byte, or 0 if there is none. */
  byte firstByte() {
    return first.length == 0 ? 0 : first[0];
  }

  InputStream head() {
    return new ByteArrayInputStream(first);
  }

  /** The whole stream, which stays open when this is closed. */
  InputStream all() {
    return new SequenceInputStream(head(), CloseShieldInputStream.wrap(rest));
  }
}
