package org.evenmatch.rpc;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.evenmatch.base.Failure;

/**
 * Calls between nodes. The caller sends one plain byte, {@link #PREFACE}, and the rest is TLS. A
 * connection carries one call after another. Numbers are big-endian, and text is a 16-bit length
 * and modified UTF-8.
 *
 * <pre>
 * call    = operation:text  requestLength:int32  uploadLength:int32  request  upload
 * answer  = (length:int32  bytes)*  (END | FAILED  kind:text  length:int32  message)
 * </pre>
 */
final class Protocol {
  /** Stands for version 1 of this protocol. */
  static final byte PREFACE = (byte) 0xE1;

  /**
   * The first call on a connection, which is repeated when the caller's {@linkplain Gate identity}
   * changes. The request has three lines: that identity, the caller's address, and the address that
   * it called, which releases before 0.8.0 leave out. The answer is empty. Releases tell each other
   * their versions this way, so the first line and the answer must never change.
   */
  static final String GREET = "rpc.hello";

  static final int END = 0;
  static final int FAILED = -1;

  /** The limit on an encoded request or answer. */
  static final int MAX_MESSAGE_BYTES = 256 << 20;

  /** The limit on the bytes that follow a request. */
  static final int MAX_UPLOAD_BYTES = 256 << 20;

  /** The limit on each step of opening a connection, and on a server's whole handshake. */
  static final Duration OPENING = Duration.ofSeconds(30);

  /** Callers drop an unused connection before servers do, so that a call rarely meets a close. */
  static final Duration CLIENT_IDLE = Duration.ofMinutes(9);

  static final Duration SERVER_IDLE = Duration.ofMinutes(10);

  /**
   * The limit on a caller's silence before its call has arrived whole. It has all those bytes at
   * hand, and the handler may hold what others wait for.
   */
  static final Duration STALL = Duration.ofSeconds(30);

  /** Firewalls forget a connection that is quiet for some minutes. */
  static final Duration KEEP_ALIVE = Duration.ofMinutes(2);

  /** Some tunnels between machines close after half a minute, and take seconds to open again. */
  static final Duration TUNNEL_KEEP_ALIVE = Duration.ofSeconds(20);

  private Protocol() {}

  static void checkSizes(int request, int upload) {
    if (request < 0 || request > MAX_MESSAGE_BYTES || upload < 0 || upload > MAX_UPLOAD_BYTES) {
      throw Failure.badInput(
          "a request of %d bytes with an upload of %d is outside the limits of %d and %d"
              .formatted(request, upload, MAX_MESSAGE_BYTES, MAX_UPLOAD_BYTES));
    }
  }

  static byte[] readBytes(DataInputStream in, int length) throws IOException {
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException("a message of " + length + " bytes is outside the limit");
    }
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  /** Writes what follows {@link #FAILED}. */
  static void writeFailure(DataOutputStream out, Failure failure) throws IOException {
    byte[] message = failure.getMessage().getBytes(StandardCharsets.UTF_8);
    out.writeUTF(failure.kind().name());
    out.writeInt(message.length);
    out.write(message);
  }

  static Failure readFailure(DataInputStream in) throws IOException {
    Failure.Kind kind = Failure.Kind.valueOf(in.readUTF());
    return new Failure(kind, new String(readBytes(in, in.readInt()), StandardCharsets.UTF_8));
  }
}
