package org.evenmatch.format.input;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.format.InputLimits;
import org.jspecify.annotations.Nullable;

/** Bounds what a library reads as a header, since it gathers names and comments on the heap. */
final class HeaderLimit extends ProxyInputStream {
  private long left = Long.MAX_VALUE;

  HeaderLimit(InputStream in) {
    super(in);
  }

  /** Runs the step that reads a header. */
  <T extends @Nullable Object> T header(IOSupplier<T> step) throws IOException {
    left = InputLimits.HEADER_BYTES;
    try {
      return step.get();
    } finally {
      left = Long.MAX_VALUE;
    }
  }

  @Override
  protected void afterRead(int count) throws IOException {
    left -= Math.max(count, 0);
    if (left < 0) {
      throw new IOException(
          "a header is over the limit of " + (InputLimits.HEADER_BYTES >> 20) + " MiB");
    }
  }
}
