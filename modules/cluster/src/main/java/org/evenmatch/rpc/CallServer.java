package org.evenmatch.rpc;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.security.PeerCheck;

/** Answers the calls that arrive on one connection. */
final class CallServer {
  /** The life of a connection under an alias, which may be a name that has since moved on. */
  private static final Duration ALIAS_LIFE = Duration.ofSeconds(5);

  private final TlsConnection connection;
  private final PeerCheck peer;
  private final Supplier<Gate> gate;
  private final DataInputStream in;
  private final DataOutputStream out;
  private final Handlers handlers;
  private final TrafficStats usage;
  private final Duration stall;
  private final long openedAt = System.nanoTime();
  private String caller = "";

  /** The address that the caller has called, or empty if it has not said. */
  private String addressee = "";

  /** Set to end the connection after this answer, so that the caller looks the name up again. */
  private boolean last;

  private int uploadLeft;
  private boolean handling;

  /** Set by a fault in the middle of a message, after which the connection is out of step. */
  private boolean broken;

  CallServer(
      TlsConnection connection,
      PeerCheck peer,
      Supplier<Gate> gate,
      Handlers handlers,
      TrafficStats usage,
      Duration stall) {
    this.stall = stall;
    this.connection = connection;
    this.peer = peer;
    this.gate = gate;
    this.in = connection.in();
    this.out = connection.out();
    this.handlers = handlers;
    this.usage = usage;
  }

  /** Returns, or throws, when the connection is of no more use. */
  void run() throws IOException {
    while (!broken && !last) {
      connection.socket().setTimeout(Protocol.SERVER_IDLE);
      String operation = in.readUTF();
      connection.socket().setTimeout(stall);
      if (!peer.passes()) {
        return;
      }
      int requestLength = in.readInt();
      uploadLeft = in.readInt();
      try {
        Protocol.checkSizes(requestLength, uploadLeft);
      } catch (Failure refusal) {
        out.writeInt(Protocol.FAILED);
        Protocol.writeFailure(out, refusal);
        out.flush();
        return;
      }
      answer(operation, Protocol.readBytes(in, requestLength));
    }
  }

  private void answer(String operation, byte[] request) throws IOException {
    Upload upload = new Upload();
    OutputStream answer = new BufferedOutputStream(new Frames());
    Failure failure = null;
    handling = true;
    noteArrival();
    try {
      if (operation.equals(Protocol.GREET)) {
        String[] lines = new String(request, StandardCharsets.UTF_8).split("\n", -1);
        connection.identity = lines[0];
        caller = lines.length > 1 ? lines[1] : "";
        addressee = lines.length > 2 ? lines[2] : "";
        usage.count(caller, 0);
      } else if (connection.identity == null) {
        throw Failure.badInput("the node runs a later release of Evenmatch than its caller");
      } else {
        usage.count(caller, 0);
        admit(connection.identity, operation);
        handlers.handle(operation, request, upload, answer);
      }
    } catch (Failure e) {
      failure = e;
    }
    handling = false;
    // A handler may leave the flag set, which would close the connection under the answer.
    Thread.interrupted();
    if (broken) {
      return;
    }
    // The caller reads no answer until it has sent everything.
    upload.skipNBytes(uploadLeft);
    if (failure == null) {
      answer.flush();
      out.writeInt(Protocol.END);
    } else {
      out.writeInt(Protocol.FAILED);
      Protocol.writeFailure(out, failure);
    }
    out.flush();
  }

  /** A caller may take its time over an answer. */
  private void noteArrival() {
    if (uploadLeft == 0) {
      connection.socket().setTimeout(Protocol.SERVER_IDLE);
    }
  }

  /** A node may have the IP address that another had a moment ago, while names are still stale. */
  private void admit(String identity, String operation) {
    Gate current = gate.get();
    boolean foreign = !addressee.isEmpty() && !current.isAt(addressee);
    boolean misdirected = foreign && !handlers.isAliased(operation);
    last = misdirected || (foreign && System.nanoTime() - openedAt > ALIAS_LIFE.toNanos());
    current.admit(identity, operation);
    if (misdirected) {
      throw Failure.notNow(
          "%s leads to a node that advertises another address".formatted(addressee));
    }
  }

  private final class Upload extends BlockInputStream {
    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (length == 0 || uploadLeft == 0) {
        return length == 0 ? 0 : -1;
      }
      try {
        int count = in.read(bytes, offset, Math.min(length, uploadLeft));
        uploadLeft -= count;
        noteArrival();
        return count;
      } catch (IOException e) {
        broken = true;
        throw e;
      }
    }
  }

  /** Closing this does nothing: only a handler's normal return ends an answer. */
  private final class Frames extends BlockOutputStream {
    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, bytes.length);
      try {
        out.writeInt(length);
        out.write(bytes, offset, length);
        usage.count(caller, length);
      } catch (IOException e) {
        broken = true;
        throw e;
      }
    }

    @Override
    public void flush() throws IOException {
      // The last bytes travel with the end of the answer.
      if (handling) {
        try {
          out.flush();
        } catch (IOException e) {
          broken = true;
          throw e;
        }
      }
    }
  }
}
