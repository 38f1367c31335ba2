package org.evenmatch.rpc;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntPredicate;
import org.evenmatch.base.Failure;

/**
 * The answers that a {@link Relay} brings, one after another. Reads end with the present answer,
 * and throw a {@code Failure} if it has failed. The others can still be read then.
 */
public final class RelayedAnswers extends BlockInputStream {
  private static final int SKIP_BYTES = 8 << 10;

  private final DataInputStream in;
  private final Runnable onRelayFault;
  private int pieceLeft;
  private boolean ended = true;
  private boolean refused;
  private boolean relayFailed;

  RelayedAnswers(InputStream in, Runnable onRelayFault) {
    this.in = new DataInputStream(in);
    this.onRelayFault = onRelayFault;
  }

  /**
   * Waits for the next answer, and returns the position of its request. There is one for each. It
   * throws if the relay has failed.
   */
  public int next() {
    return next(_ -> true);
  }

  /** Asks {@code patient} each time that the relay says it is waiting, with the number of times. */
  int next(IntPredicate patient) {
    while (!ended) {
      try {
        read(new byte[SKIP_BYTES], 0, SKIP_BYTES);
      } catch (Failure e) {
        // Nobody wants the rest of this answer.
      }
    }
    refused = false;
    if (relayFailed) {
      throw Failure.notNow("the relay has failed");
    }
    try {
      int position = number(patient);
      ended = false;
      return position;
    } catch (IOException | Failure e) {
      throw relayFault(e);
    }
  }

  /** Whether the present answer is a failure that its node has sent, so no other way will help. */
  public boolean refused() {
    return refused;
  }

  boolean relayFailed() {
    return relayFailed;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) {
    if (length == 0 || !awaitBytes()) {
      return length == 0 ? 0 : -1;
    }
    try {
      int count = in.read(bytes, offset, Math.min(length, pieceLeft));
      if (count < 0) {
        throw new EOFException();
      }
      pieceLeft -= count;
      return count;
    } catch (IOException | Failure e) {
      throw relayFault(e);
    }
  }

  /** Returns false at the answer's end. */
  boolean awaitBytes() {
    if (ended || pieceLeft > 0) {
      return !ended;
    }
    Failure failure;
    try {
      int header = number(_ -> true);
      pieceLeft = Math.max(header, 0);
      ended = header <= 0;
      if (header >= 0) {
        return !ended;
      }
      failure = Protocol.readFailure(in);
      refused = header == Protocol.FAILED;
    } catch (IOException | Failure e) {
      throw relayFault(e);
    }
    throw failure;
  }

  @Override
  public void close() {
    try {
      in.close();
    } catch (IOException e) {
      // The reader has all that it wanted.
    }
  }

  private int number(IntPredicate patient) throws IOException {
    for (int waits = 1; ; waits++) {
      int number = in.readInt();
      if (number != Relay.WAITING) {
        return number;
      }
      if (!patient.test(waits)) {
        throw Failure.notNow("the relay cannot reach the node");
      }
    }
  }

  private Failure relayFault(Exception cause) {
    ended = true;
    relayFailed = true;
    onRelayFault.run();
    return cause instanceof Failure failure
        ? failure
        : new Failure(Failure.Kind.NOT_NOW, "a relay's answer broke off", cause);
  }
}
