package org.evenmatch.cluster;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.evenmatch.base.Failure;

/** A host and a port, written {@code host:port}. */
public record Address(String host, int port) {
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

  /** Whether the machine says that nothing listens here, which a slow process cannot cause. */
  public boolean refuses() {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), PROBE_MILLIS);
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
