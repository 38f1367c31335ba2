import module java.base;

/** Just enough of HTTP/1.1. The product's client costs more for a request than a node does. */
final class Connection implements Closeable {
  record Answer(int status, byte[] body) {
    String text() {
      return new String(body, StandardCharsets.UTF_8);
    }
  }

  private static final int CONNECT_MILLIS = 2_000;
  private static final int HANDSHAKE_MILLIS = 5_000;
  private static final int SILENCE_MILLIS = 1_000;

  private final Socket socket;
  private final OutputStream out;
  private final InputStream in;
  private final String address;
  private final BooleanSupplier alive;
  private boolean closing;

  /** It waits for an answer for as long as the node is {@code alive}. */
  Connection(SSLContext tls, String address, BooleanSupplier alive) throws IOException {
    this.alive = alive;
    URI node = URI.create("//" + address);
    this.address = address;
    socket = tls.getSocketFactory().createSocket();
    socket.connect(new InetSocketAddress(node.getHost(), node.getPort()), CONNECT_MILLIS);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(HANDSHAKE_MILLIS);
    ((SSLSocket) socket).startHandshake();
    socket.setSoTimeout(SILENCE_MILLIS);
    out = new BufferedOutputStream(socket.getOutputStream(), 1 << 14);
    in = new BufferedInputStream(socket.getInputStream());
  }

  /** A request without a key is a GET. */
  Answer exchange(String method, String target, String key, byte[] body) throws IOException {
    String head = method + " " + target + " HTTP/1.1\r\nHost: " + address + "\r\n";
    if (!key.isEmpty()) {
      head += "Idempotency-Key: " + key + "\r\nContent-Length: " + body.length + "\r\n";
    }
    out.write((head + "\r\n").getBytes(StandardCharsets.UTF_8));
    out.write(body);
    out.flush();
    int status = Integer.parseInt(line().substring(9, 12));
    int length = -1;
    for (String header; !(header = line().toLowerCase(Locale.ROOT)).isEmpty(); ) {
      closing |= header.equals("connection: close");
      if (header.startsWith("content-length: ")) {
        length = Integer.parseInt(header.substring(header.indexOf(' ') + 1));
      }
    }
    if (length >= 0) {
      return new Answer(status, bytes(length));
    }
    ByteArrayOutputStream chunks = new ByteArrayOutputStream();
    while (length != 0) {
      length = Integer.parseInt(line(), 16);
      chunks.write(bytes(length));
      line();
    }
    return new Answer(status, chunks.toByteArray());
  }

  boolean isReusable() {
    return !closing;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private byte[] bytes(int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int at = 0; at < length; ) {
      at += read(bytes, at);
    }
    return bytes;
  }

  private int read(byte[] bytes, int at) throws IOException {
    while (true) {
      try {
        int count = in.read(bytes, at, bytes.length - at);
        if (count < 0) {
          throw new EOFException();
        }
        return count;
      } catch (SocketTimeoutException silence) {
        if (!alive.getAsBoolean()) {
          throw silence;
        }
      }
    }
  }

  private String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (byte[] next = {0}; next[0] != '\n'; line.append((char) next[0])) {
      read(next, 0);
    }
    return line.toString().strip();
  }
}
