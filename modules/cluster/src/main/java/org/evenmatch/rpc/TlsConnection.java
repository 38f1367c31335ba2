package org.evenmatch.rpc;

import io.netty.util.ReferenceCounted;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Blocking streams over a TLS engine, for one thread at a time. Several records share a system
 * call, and a connection holds large buffers only while bytes are in them.
 */
final class TlsConnection {
  private static final int RECORD_BYTES = 16 << 10;

  /** A full record with its header, padding and tag. */
  private static final int PACKET_BYTES = RECORD_BYTES + 1024;

  private static final int POOLED = 128;
  private static final ArrayDeque<Buffers> POOL = new ArrayDeque<>();

  /**
   * Each write ends in a packet that is not full, and tunnels charge by the packet. So a long
   * message is gathered in a larger buffer, if one is free.
   */
  private static final int LARGE_BYTES = 16 * PACKET_BYTES;

  private static final BufferPool<ByteBuffer> LARGE =
      new BufferPool<>(
          Math.min(64, Runtime.getRuntime().maxMemory() / 128 / LARGE_BYTES),
          () -> ByteBuffer.allocateDirect(LARGE_BYTES));

  private record Buffers(ByteBuffer plain, ByteBuffer wire) {}

  private final SocketWatchdog.Socket socket;
  private final SSLEngine engine;
  private final ByteBuffer firstBytes = ByteBuffer.allocate(1024);
  private final DataInputStream in = new DataInputStream(new Input());
  private final DataOutputStream out = new DataOutputStream(new Output());

  /** Both are ready to be read from. */
  private @Nullable Buffers received;

  /** Both are ready to be written to. */
  private @Nullable Buffers unsent;

  /** Stands in for the wire buffer of {@link #unsent} until the next flush. */
  private @Nullable ByteBuffer large;

  /** Whether the peer has yet to show its certificate. */
  private boolean stranger;

  /** The caller's identity as it was last sent, if it was. */
  @Nullable String identity;

  TlsConnection(SocketWatchdog.Socket socket, SSLEngine engine) {
    this.socket = socket;
    this.engine = engine;
    if (engine instanceof ReferenceCounted nativeEngine) {
      socket.onClose(nativeEngine::release);
    }
  }

  SocketWatchdog.Socket socket() {
    return socket;
  }

  /** Throws at the end of the connection: only the protocol above can say that a message ends. */
  DataInputStream in() {
    return in;
  }

  DataOutputStream out() {
    return out;
  }

  /** The server's handshake. */
  void accept() throws IOException {
    stranger = true;
    handshake();
    stranger = false;
  }

  void handshake() throws IOException {
    engine.beginHandshake();
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_WRAP -> wrap(unsent());
        case NEED_TASK -> {
          engine.getDelegatedTask().run();
          // BoringSSL shows what it needs next only after a step, and a rejection after two.
          wrap(unsent());
          wrap(unsent());
        }
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
          out.flush();
          unwrap();
        }
        case FINISHED, NOT_HANDSHAKING -> {
          out.flush();
          return;
        }
      }
    }
  }

  /** Decrypts one record, or else reads more of it. No plain bytes may be left. */
  private Buffers unwrap() throws IOException {
    if (received != null && !received.wire().hasRemaining()) {
      recycle(received);
      received = null;
    }
    if (received == null) {
      socket.read(firstBytes.clear());
      received = borrow();
      received.wire().put(firstBytes.flip()).flip();
    }
    SSLEngineResult result = checked(engine.unwrap(received.wire(), received.plain().clear()));
    received.plain().flip();
    if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
      socket.read(received.wire().compact());
      received.wire().flip();
    }
    return received;
  }

  /** Encrypts the plain bytes, or takes the handshake's next message. */
  private void wrap(Buffers buffers) throws IOException {
    ByteBuffer plain = buffers.plain().flip();
    do {
      if (wire(buffers).remaining() < PACKET_BYTES) {
        makeRoom(buffers);
      }
      checked(engine.wrap(plain, wire(buffers)));
    } while (plain.hasRemaining());
    plain.clear().limit(RECORD_BYTES);
  }

  private ByteBuffer wire(Buffers buffers) {
    return large != null ? large : buffers.wire();
  }

  private void makeRoom(Buffers buffers) throws IOException {
    ByteBuffer larger = large == null && !stranger ? LARGE.poll() : null;
    if (larger == null) {
      send(buffers);
    } else {
      large = larger.clear().put(buffers.wire().flip());
    }
  }

  private void send(Buffers buffers) throws IOException {
    socket.write(wire(buffers).flip());
    wire(buffers).clear();
  }

  private Buffers unsent() {
    if (unsent == null) {
      unsent = borrow();
      unsent.plain().limit(RECORD_BYTES);
    }
    return unsent;
  }

  private static SSLEngineResult checked(SSLEngineResult result) throws SSLException {
    return switch (result.getStatus()) {
      case OK, BUFFER_UNDERFLOW -> result;
      case CLOSED -> throw new SSLException("the connection was closed");
      case BUFFER_OVERFLOW -> throw new SSLException("a TLS record is too large");
    };
  }

  private Buffers borrow() {
    if (stranger) {
      // Direct buffers that a closed connection leaves behind would pile up until a collection.
      return new Buffers(ByteBuffer.allocate(PACKET_BYTES), ByteBuffer.allocate(2 * PACKET_BYTES));
    }
    Buffers buffers;
    synchronized (POOL) {
      buffers = POOL.poll();
    }
    if (buffers == null) {
      return new Buffers(
          ByteBuffer.allocateDirect(PACKET_BYTES), ByteBuffer.allocateDirect(4 * PACKET_BYTES));
    }
    buffers.plain().clear();
    buffers.wire().clear();
    return buffers;
  }

  private static void recycle(Buffers buffers) {
    synchronized (POOL) {
      if (POOL.size() < POOLED && buffers.wire().isDirect()) {
        POOL.push(buffers);
      }
    }
  }

  private final class Input extends BlockInputStream {
    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      Buffers buffers = received;
      while (buffers == null || !buffers.plain().hasRemaining()) {
        buffers = unwrap();
      }
      int count = Math.min(length, buffers.plain().remaining());
      buffers.plain().get(bytes, offset, count);
      if (!buffers.plain().hasRemaining() && !buffers.wire().hasRemaining()) {
        recycle(buffers);
        received = null;
      }
      return count;
    }
  }

  private final class Output extends BlockOutputStream {
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      Buffers buffers = unsent();
      for (int done = 0; done < length; ) {
        int count = Math.min(length - done, buffers.plain().remaining());
        buffers.plain().put(bytes, offset + done, count);
        done += count;
        if (!buffers.plain().hasRemaining()) {
          wrap(buffers);
        }
      }
    }

    @Override
    public void flush() throws IOException {
      Buffers buffers = unsent;
      if (buffers != null) {
        if (buffers.plain().position() > 0) {
          wrap(buffers);
        }
        send(buffers);
        unsent = null;
        recycle(buffers);
        if (large != null) {
          LARGE.giveBack(large);
          large = null;
        }
      }
    }
  }
}
