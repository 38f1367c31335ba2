package org.evenmatch.membership;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.evenmatch.base.Failure;

/** A host and a port, written {@code host:port}. */
public record Address(String host, int port) {
  /** What a machine does with a connection. */
  public enum Reach {
    ACCEPTS,
    REFUSES,
    SILENT
  }

  private static final int HIGHEST_PORT = 65_534;
  private static final int PROBE_MILLIS = 1000;

  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon < 1 || !port.matches("[1-9][0-9]{0,4}") || Integer.parseInt(port) > HIGHEST_PORT) {
      throw Failure.badInput(
          "'" + text + "' is not an address: write HOST:PORT, with a port up to " + HIGHEST_PORT);
    }
    return new Address(text.substring(0, colon), Integer.parseInt(port));
  }

  public Address plus(int ports) {
    return new Address(host, port + ports);
  }

  /** Opens a bare connection, which the machine answers however busy its process is. */
  public Reach probe() {
    return probe(PROBE_MILLIS);
  }

  public Reach probe(int millis) {
    try (Socket socket = new Socket()) {
      // A reset leaves no local port waiting to be freed.
      socket.setSoLinger(true, 0);
      socket.connect(new InetSocketAddress(host, port), millis);
      return Reach.ACCEPTS;
    } catch (IOException e) {
      return e instanceof ConnectException ? Reach.REFUSES : Reach.SILENT;
    }
  }

  /** Whether the machine says that nothing listens here. */
  public boolean refuses() {
    return probe() == Reach.REFUSES;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
