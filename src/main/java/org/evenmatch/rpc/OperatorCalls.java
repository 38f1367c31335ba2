package org.evenmatch.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.security.Credentials;

/** Calls nodes from the command line, with a node's credentials. It needs no port, nor Jetty. */
public final class OperatorCalls {
  private final SSLSocketFactory sockets;

  public OperatorCalls(Credentials credentials) {
    sockets = credentials.clientContext().getSocketFactory();
  }

  /** Behaves as {@link Rpc#call}. */
  public <Q, A> A call(String address, Operation<Q, A> operation, Q request, Duration timeout) {
    byte[] encoded = Wire.encode(request);
    try {
      URI uri = URI.create("https://" + address + Protocol.PATH + operation.name());
      var connection = (HttpsURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      connection.setSSLSocketFactory(sockets);
      // Nodes are trusted by the cluster's authority, under any host name.
      connection.setHostnameVerifier((_, session) -> session.isValid());
      connection.setConnectTimeout((int) timeout.toMillis());
      connection.setReadTimeout((int) timeout.toMillis());
      connection.setRequestProperty("Content-Type", "application/cbor");
      connection.setRequestProperty(Protocol.REQUEST_LENGTH, String.valueOf(encoded.length));
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(encoded.length);
      try (OutputStream out = connection.getOutputStream()) {
        out.write(encoded);
      }
      String kind =
          connection.getResponseCode() == 200
              ? null
              : connection.getHeaderField(Protocol.FAILURE_KIND);
      try (InputStream in =
          kind == null ? connection.getInputStream() : connection.getErrorStream()) {
        byte[] body = in == null ? new byte[0] : in.readAllBytes();
        if (kind != null) {
          throw new Failure(Failure.Kind.valueOf(kind), new String(body, StandardCharsets.UTF_8));
        }
        return Wire.decode(body, operation.answer());
      }
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, address + " did not answer: " + e.getMessage(), e);
    }
  }
}
