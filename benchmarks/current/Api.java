import module java.base;

import org.evenmatch.client.ConnectionFile;
import org.evenmatch.security.Credentials;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the storage nodes in turn over kept connections, and repeats a failed call elsewhere. */
final class Api {
  static final byte[] NO_BODY = {};

  private static final long PATIENCE = TimeUnit.MINUTES.toNanos(10);
  private static final long RECENT = TimeUnit.SECONDS.toNanos(1);

  /** A node that has failed gets only probes, until it answers one. */
  private final class Node {
    final String address;
    final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
    final AtomicBoolean down = new AtomicBoolean();
    volatile long heardAt;

    Node(String address) {
      this.address = address;
    }

    synchronized boolean isAlive() {
      if (!down.get() && Time.now() - heardAt > RECENT && !probe()) {
        fail();
      }
      return !down.get();
    }

    void fail() {
      if (down.compareAndSet(false, true)) {
        Time.background(() -> {
          while (!probe()) {
            Time.sleep(500);
          }
          down.set(false);
        });
      }
    }

    private boolean probe() {
      try (Connection connection = new Connection(tls, address, () -> false)) {
        connection.exchange("GET", "/health", "", NO_BODY);
        heardAt = Time.now();
        return true;
      } catch (IOException _) {
        return false;
      }
    }
  }

  private final SSLContext tls;
  private final Map<String, Node> nodes = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();
  private final List<String> storage;
  private volatile List<String> addresses;

  Api(Path connectionFile) {
    ConnectionFile file = ConnectionFile.read(connectionFile);
    tls = Credentials.load(file.authority(), file.certificate(), file.key()).clientContext();
    addresses = file.addresses();
    storage =
        get("cluster")
            .get("nodes")
            .valueStream()
            .filter(node -> node.get("role").asString().equals("storage"))
            .map(node -> node.get("address").asString())
            .toList();
    addresses = storage;
  }

  /** From now on, calls go to at most so many storage nodes, which are the last in the status. */
  void limitTo(int count) {
    addresses = storage.subList(Math.max(0, storage.size() - count), storage.size());
  }

  JsonNode get(String path) {
    return json(call("GET", path, NO_BODY));
  }

  JsonNode post(String path, byte[] body) {
    return json(call("POST", path, body));
  }

  /**
   * Sends a change at a fresh position, and again if another overtakes it. The path has a query.
   */
  JsonNode change(String path, byte[] body) {
    JsonNode position = get("position").get("position");
    String key = "position-" + position + "-" + UUID.randomUUID();
    Connection.Answer answer = call("POST", path + "&position=" + position, key, body);
    while (answer.status() == 409 && parse(answer).has("position")) {
      JsonNode refusal = parse(answer);
      String at = "position=" + refusal.get("position");
      if (refusal.has("upload")) {
        String dataset = path.substring(0, path.lastIndexOf('/'));
        String upload = dataset + "/uploads/" + refusal.get("upload").asString();
        answer = call("POST", upload + "?" + at, key, NO_BODY);
      } else {
        answer = call("POST", path + "&" + at, key, body);
      }
    }
    return json(answer);
  }

  /** The path starts after {@code /v1/}. */
  Connection.Answer call(String method, String path, byte[] body) {
    return call(method, path, method.equals("GET") ? "" : UUID.randomUUID().toString(), body);
  }

  private Connection.Answer call(String method, String path, String key, byte[] body) {
    long start = Time.now();
    for (int tries = 0; ; tries++) {
      List<String> called = addresses;
      String address = called.get(Math.floorMod(turn.getAndIncrement(), called.size()));
      String trouble;
      try {
        Connection.Answer answer = callAt(address, method, "/v1/" + path, key, body);
        if (answer.status() != 503) {
          return answer;
        }
        trouble = answer.text();
      } catch (IOException e) {
        trouble = e.toString();
      }
      if (Time.now() - start > PATIENCE) {
        throw new IllegalStateException(path + ": " + trouble);
      }
      if (tries >= 2) {
        Time.sleep(20);
      }
    }
  }

  /** One attempt at one node. */
  Connection.Answer callAt(String address, String method, String target, String key, byte[] body)
      throws IOException {
    Node node = node(address);
    if (node.down.get()) {
      throw new IOException(address + " does not answer");
    }
    Connection connection = node.idle.poll();
    boolean kept = connection != null;
    try {
      connection = kept ? connection : new Connection(tls, address, node::isAlive);
      Connection.Answer answer = connection.exchange(method, target, key, body);
      node.heardAt = Time.now();
      if (connection.isReusable()) {
        node.idle.push(connection);
      } else {
        connection.close();
      }
      return answer;
    } catch (IOException e) {
      if (connection != null) {
        connection.close();
      }
      if (kept && !node.down.get()) {
        // A node closes connections that stay idle.
        return callAt(address, method, target, key, body);
      }
      node.fail();
      throw e;
    }
  }

  static JsonNode json(Connection.Answer answer) {
    return parse(ok(answer));
  }

  static Connection.Answer ok(Connection.Answer answer) {
    if (answer.status() != 200) {
      throw new IllegalStateException(answer.status() + " " + answer.text());
    }
    return answer;
  }

  private static JsonNode parse(Connection.Answer answer) {
    return JsonMapper.shared().readTree(answer.body());
  }

  private Node node(String address) {
    return nodes.computeIfAbsent(address, Node::new);
  }
}
