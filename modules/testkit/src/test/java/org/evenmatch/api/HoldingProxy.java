package org.evenmatch.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.evenmatch.membership.Address;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/**
 * Stands before one node and holds the first change that a client sends. The node never learns that
 * the client has hung up.
 */
final class HoldingProxy implements AutoCloseable {
  /** Completes once the change has come in whole. */
  final CompletableFuture<Void> held = new CompletableFuture<>();

  /** The first line of each change. */
  final List<String> changes = new CopyOnWriteArrayList<>();

  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final CompletableFuture<String> answer = new CompletableFuture<>();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ServerSocket server;
  private final SSLContext asClient;
  private final Address node;
  private volatile Socket holding;

  private interface Work {
    void run() throws IOException;
  }

  HoldingProxy(Path credentials, String node) throws IOException, GeneralSecurityException {
    this.node = Address.parse(node);
    asClient = Credentials.load(credentials, Role.CLIENT).clientContext();
    SSLContext asNode = SSLContext.getInstance(Credentials.PROTOCOL);
    asNode.init(
        new KeyManager[] {Credentials.load(credentials, Role.NODE).keyManager()}, null, null);
    server =
        asNode.getServerSocketFactory().createServerSocket(0, 50, InetAddress.getLoopbackAddress());
    start(this::accept);
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  /** Passes the change on, and returns the start of the node's answer. */
  String release() {
    released.complete(null);
    return answer.join();
  }

  private void accept() throws IOException {
    while (true) {
      Socket client = server.accept();
      Socket upstream = asClient.getSocketFactory().createSocket(node.host(), node.port());
      sockets.addAll(List.of(client, upstream));
      start(() -> passRequests(client, upstream));
      start(() -> passAnswers(upstream, client));
    }
  }

  private void passRequests(Socket client, Socket upstream) throws IOException {
    InputStream in = client.getInputStream();
    while (true) {
      String request = readThrough(in, "\r\n\r\n");
      if (request.contains("chunked")) {
        request += readThrough(in, "\r\n0\r\n\r\n");
      }
      if (!request.startsWith("GET")) {
        changes.add(request.lines().findFirst().orElseThrow());
        if (held.complete(null)) {
          released.join();
          holding = upstream;
        }
      }
      upstream.getOutputStream().write(request.getBytes(ISO_8859_1));
    }
  }

  private void passAnswers(Socket upstream, Socket client) throws IOException {
    byte[] buffer = new byte[16 << 10];
    for (int count; (count = upstream.getInputStream().read(buffer)) >= 0; ) {
      if (upstream.equals(holding)) {
        answer.complete(new String(buffer, 0, count, ISO_8859_1));
      }
      client.getOutputStream().write(buffer, 0, count);
    }
  }

  private static String readThrough(InputStream in, String end) throws IOException {
    StringBuilder text = new StringBuilder();
    while (text.indexOf(end, Math.max(0, text.length() - end.length())) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new IOException("the client hung up");
      }
      text.append((char) next);
    }
    return text.toString();
  }

  private static void start(Work work) {
    Thread.startVirtualThread(
        () -> {
          try {
            work.run();
          } catch (IOException _) {
            // One side has gone, and the other is not told.
          }
        });
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
