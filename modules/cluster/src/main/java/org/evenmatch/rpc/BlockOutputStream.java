package org.evenmatch.rpc;

import java.io.IOException;
import java.io.OutputStream;

/** A stream that only has to write arrays. */
abstract class BlockOutputStream extends OutputStream {
  @Override
  public abstract void write(byte[] bytes, int offset, int length) throws IOException;

  @Override
  public final void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }
}
