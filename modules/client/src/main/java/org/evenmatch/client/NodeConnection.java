package org.evenmatch.client;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketOption;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** One connection to one node. Any thread may close it, which ends a blocked read or write. */
final class NodeConnection implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final String CLUSTER = "Evenmatch-Cluster";
  private static final Map<SocketOption<Integer>, Integer> KEEP_ALIVE =
      Map.of(
          ExtendedSocketOptions.TCP_KEEPIDLE, 5,
          ExtendedSocketOptions.TCP_KEEPINTERVAL, 2,
          ExtendedSocketOptions.TCP_KEEPCOUNT, 8);

  private final String address;
  private final GatheringSocket socket = new GatheringSocket();
  private final DefaultBHttpClientConnection http =
      new DefaultBHttpClientConnection(Http1Config.custom().setBufferSize(BUFFER_BYTES).build());
  private final LongAdder transfers = new LongAdder();
  private AddressCache.Learned told = AddressCache.Learned.NOTHING;
  private boolean stopping;
  private volatile @Nullable RuntimeException localFault;
  private volatile @Nullable String abandonedBecause;
  private @Nullable Thread sender;

  NodeConnection(String address) {
    this.address = address;
  }

  String address() {
    return address;
  }

  /** Connects and shakes hands. The time limit stays on reads until {@link #limitReads}. */
  void open(SSLSocketFactory tls, Duration limit) throws IOException {
    InetSocketAddress node = parse(address);
    socket.connect(
        new InetSocketAddress(node.getHostString(), node.getPort()), (int) limit.toMillis());
    socket.setSoTimeout((int) limit.toMillis());
    socket.setTcpNoDelay(true);
    keepAlive(socket);
    SSLSocket secure =
        (SSLSocket) tls.createSocket(socket, node.getHostString(), node.getPort(), true);
    secure.startHandshake();
    http.bind(secure, socket);
  }

  /**
   * Keeps a firewall from forgetting a quiet connection, and ends one that it has in about 20 s.
   */
  static void keepAlive(Socket socket) throws IOException {
    socket.setKeepAlive(true);
    for (var option : KEEP_ALIVE.entrySet()) {
      if (socket.supportedOptions().contains(option.getKey())) {
        socket.setOption(option.getKey(), option.getValue());
      }
    }
  }

  /** Whether the node has long acknowledged nothing of what was sent. */
  boolean isUnanswered() {
    return Retransmissions.areHopeless(socket.getLocalPort(), socket.getPort());
  }

  /** Zero is no limit. */
  void limitReads(Duration limit) throws IOException {
    socket.setSoTimeout((int) limit.toMillis());
  }

  /** The cluster and the addresses that the latest answer named. */
  AddressCache.Learned told() {
    return told;
  }

  /** Whether the latest answer said that the node is finishing its requests before it exits. */
  boolean isStopping() {
    return stopping;
  }

  static InetSocketAddress parse(String address) {
    try {
      URI uri = URI.create("//" + address);
      int colon = address.lastIndexOf(':');
      String host = uri.getHost() == null ? address.substring(0, colon) : uri.getHost();
      return InetSocketAddress.createUnresolved(
          host, Integer.parseInt(address.substring(colon + 1)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw Failure.badInput("'" + address + "' is not an address of the form host:port");
    }
  }

  /** Sends a request for a cluster, or any if empty, and returns the start of its answer. */
  ApiResponse exchange(ApiCall call, String cluster) throws IOException {
    ClassicHttpRequest request =
        new BasicClassicHttpRequest(call.method(), null, call.checkedTarget());
    request.setHeader("Host", "localhost");
    if (!cluster.isEmpty()) {
      request.setHeader(CLUSTER, cluster);
    }
    if (!call.key().isEmpty()) {
      request.setHeader("Idempotency-Key", call.key());
    }
    try {
      ApiCall.Body body = call.body();
      if (body == null) {
        http.sendRequestHeader(request);
        http.flush();
      } else {
        startSending(request, body);
      }
      ClassicHttpResponse response = http.receiveResponseHeader();
      http.receiveResponseEntity(response);
      Header nodes = response.getFirstHeader("Evenmatch-Nodes");
      Header id = response.getFirstHeader(CLUSTER);
      told =
          new AddressCache.Learned(
              id == null ? "" : id.getValue(),
              nodes == null ? List.of() : List.of(nodes.getValue().split(", ")));
      stopping = response.containsHeader("Evenmatch-Stopping");
      Header type = response.getFirstHeader("Content-Type");
      Header warning = response.getFirstHeader("Evenmatch-Warning");
      return new ApiResponse(
          response.getCode(),
          type == null ? "" : type.getValue(),
          new Counted(response.getEntity().getContent()),
          warning == null ? "" : URLDecoder.decode(warning.getValue(), StandardCharsets.UTF_8));
    } catch (HttpException e) {
      throw new IOException(e.getMessage(), e);
    } catch (IOException e) {
      RuntimeException fault = localFault;
      if (fault != null) {
        throw fault;
      }
      throw e;
    }
  }

  /** The body goes on its own thread, so that a refusal is heard while it is still being sent. */
  private void startSending(ClassicHttpRequest request, ApiCall.Body body) {
    request.setHeader("Content-Type", body.contentType());
    request.setHeader("Transfer-Encoding", "chunked");
    request.setEntity(new EntityTemplate(-1, null, null, out -> write(body, out)));
    sender =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    http.sendRequestHeader(request);
                    http.sendRequestEntity(request);
                    http.flush();
                  } catch (IOException | HttpException _) {
                    // The reader hears of it: it gets an early answer or the same fault.
                  }
                });
  }

  private void write(ApiCall.Body body, OutputStream out) throws IOException {
    try {
      body.writeTo(
          new FilterOutputStream(out) {
            @Override
            public void write(byte[] bytes, int from, int length) throws IOException {
              socket.gather(true);
              try {
                out.write(bytes, from, length);
              } finally {
                socket.gather(false);
              }
              transfers.increment();
            }

            @Override
            public void flush() throws IOException {
              out.flush();
              socket.getOutputStream().flush();
            }
          });
    } catch (RuntimeException | Error e) {
      // Closing first keeps the final chunk from going out, which would make the body look whole.
      localFault =
          e instanceof RuntimeException fault
              ? fault
              : new Failure(Failure.Kind.INTERNAL, "the upload broke off: " + e, e);
      close();
    }
  }

  /** An answer can arrive before the body's thread has left the buffer that all requests share. */
  boolean isSending() {
    return sender != null && sender.isAlive();
  }

  /** A number that grows while bytes move. */
  long transfers() {
    return transfers.sum();
  }

  void abandon(String reason) {
    abandonedBecause = reason;
    close();
  }

  /** Says why a call on this link ended. */
  String explain(IOException fault) {
    String reason = abandonedBecause;
    // Java tells the peer's alert only in the message.
    if (reason == null && String.valueOf(fault.getMessage()).contains("alert: bad_certificate")) {
      reason = "the node refuses this client's certificate; is its authority in the node's ca.pem?";
    }
    if (reason == null) {
      reason = Objects.requireNonNullElse(fault.getMessage(), fault.toString());
    }
    return address + ": " + reason;
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException _) {
      // Nothing is left to release.
    }
  }

  private final class Counted extends FilterInputStream {
    Counted(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] bytes, int from, int length) throws IOException {
      int count = in.read(bytes, from, length);
      transfers.increment();
      return count;
    }
  }
}
