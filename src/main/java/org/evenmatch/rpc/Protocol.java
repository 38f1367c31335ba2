package org.evenmatch.rpc;

import java.time.Duration;
import org.evenmatch.base.Failure;

/**
 * A call is {@code POST /node/OPERATION}. Its body is the encoded request, whose length is in a
 * header, followed by any uploaded bytes. A failure is a status other than 200, with its kind in a
 * header and its message as the body.
 */
final class Protocol {
  static final String PATH = "/node/";
  static final String REQUEST_LENGTH = "Request-Length";
  static final String FAILURE_KIND = "Failure-Kind";

  /** The limit on an encoded request or answer. */
  static final int MAX_MESSAGE_BYTES = 256 << 20;

  /** The limit on the bytes that follow a request. */
  static final int MAX_UPLOAD_BYTES = 256 << 20;

  /** Callers drop an unused connection before servers do, so that a call never meets a close. */
  static final Duration CLIENT_IDLE = Duration.ofMinutes(9);

  static final Duration SERVER_IDLE = Duration.ofMinutes(10);

  static final int BUFFER_BYTES = 64 << 10;

  private Protocol() {}

  static void checkSizes(long request, long upload) {
    if (request < 0 || request > MAX_MESSAGE_BYTES || upload < 0 || upload > MAX_UPLOAD_BYTES) {
      throw Failure.badInput(
          "a request of %d bytes with an upload of %d is outside the limits of %d and %d"
              .formatted(request, upload, MAX_MESSAGE_BYTES, MAX_UPLOAD_BYTES));
    }
  }
}
