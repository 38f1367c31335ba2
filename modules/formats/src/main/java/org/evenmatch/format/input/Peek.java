package org.evenmatch.format.input;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** A look at the first bytes of a stream, which can still be read from its start. */
public final class Peek {
  private final byte[] first;
  private final InputStream rest;

  public Peek(InputStream in, int bytes) throws IOException {
    first = in.readNBytes(bytes);
    rest = in;
  }

  /** The first byte, or 0 if there is none. */
  public byte firstByte() {
    return first.length == 0 ? 0 : first[0];
  }

  public InputStream head() {
    return new ByteArrayInputStream(first);
  }

  /** The whole stream, which stays open when this is closed. */
  public InputStream all() {
    return new SequenceInputStream(head(), CloseShieldInputStream.wrap(rest));
  }
}
