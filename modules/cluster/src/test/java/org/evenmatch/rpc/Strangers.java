package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.membership.Address;

/** Connections that begin a handshake and never end it. */
public final class Strangers {
  /** Less than any time limit of a handshake. */
  private static final int WAIT_MILLIS = 9000;

  private Strangers() {}

  /** Opens so many, and expects the first to be closed for the sake of the others. */
  public static void assertFirstIsClosed(String address, int count, byte firstByte)
      throws IOException {
    Address target = Address.parse(address);
    List<Socket> held = new ArrayList<>();
    try {
      for (int i = 0; i < count; i++) {
        held.add(new Socket(target.host(), target.port()));
        held.getLast().getOutputStream().write(firstByte);
      }
      held.getFirst().setSoTimeout(WAIT_MILLIS);
      assertThat(isClosed(held.getFirst())).isTrue();
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
    }
  }

  private static boolean isClosed(Socket socket) throws IOException {
    try {
      socket.getInputStream().readAllBytes();
      return true;
    } catch (SocketException reset) {
      return true;
    } catch (SocketTimeoutException stillOpen) {
      return false;
    }
  }
}
