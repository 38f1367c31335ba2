package org.evenmatch.rpc;

import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Carries encoded calls to one kind of destination. */
interface Calls {
  /** Returns the encoded answer, unless {@code idle} passes without progress. */
  byte[] call(String address, String operation, byte[] request, ByteBuffer body, Duration idle);

  /** Returns once the answer has begun. */
  InputStream open(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle);
}
