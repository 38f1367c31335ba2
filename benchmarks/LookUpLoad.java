import module java.base;

import org.evenmatch.client.ConnectionFile;
import org.evenmatch.security.Credentials;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Looks up published entities at a fixed rate, and checks every answer. Half go by a record, and
 * half by a lasting id. The n-th key is asked in proportion to 1/n. A look-up is timed from the
 * moment at which it was due, so waiting for an earlier one counts.
 *
 * <p>Arguments: CONNECTION_FILE DATASET PUBLISHED_TSV RATE WINDOWS. It prints a line after each
 * window of ten seconds.
 */
final class LookUpLoad {
  private static final int CALLERS = 100;
  private static final int WINDOW_SECONDS = 10;

  /** The keys are one record each of random entities, which take about so much of the table. */
  private static final long KEY_BYTES = 20 << 20;

  private LookUpLoad() {}

  static void main(String[] args) throws Exception {
    ConnectionFile file = ConnectionFile.read(Path.of(args[0]));
    SSLContext tls =
        Credentials.load(file.authority(), file.certificate(), file.key()).clientContext();
    List<String> keys = keys(Path.of(args[2]));
    int rate = Integer.parseInt(args[3]);
    int size = rate * WINDOW_SECONDS;
    long[][] nanos = new long[Integer.parseInt(args[4])][size];
    AtomicIntegerArray answered = new AtomicIntegerArray(nanos.length);
    long start = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
    List<Callable<Boolean>> callers = new ArrayList<>();
    for (int number = 0; number < CALLERS; number++) {
      int caller = number;
      URI node = URI.create("//" + file.addresses().get(caller % file.addresses().size()));
      callers.add(
          () -> {
            try (Socket socket =
                tls.getSocketFactory().createSocket(node.getHost(), node.getPort())) {
              Connection connection = new Connection(socket, node.getAuthority(), args[1]);
              SplittableRandom random = new SplittableRandom(caller + size);
              connection.lookUp(keys.getFirst(), true);
              for (int at = caller; at < nanos.length * size; at += CALLERS) {
                long due = start + at * 1_000_000_000L / rate;
                TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
                int rank = (int) Math.pow(keys.size(), random.nextDouble());
                connection.lookUp(keys.get(rank - 1), random.nextBoolean());
                nanos[at / size][at % size] = System.nanoTime() - due;
                if (answered.incrementAndGet(at / size) == size) {
                  report(at / size, nanos[at / size]);
                }
              }
            }
            return true;
          });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(CALLERS)) {
      for (Future<Boolean> caller : threads.invokeAll(callers)) {
        caller.get();
      }
    }
  }

  private static List<String> keys(Path table) throws IOException {
    long step = Math.ceilDiv(Files.size(table), KEY_BYTES);
    try (Stream<String> rows = Files.lines(table)) {
      Map<String, String> byEntity = new HashMap<>();
      rows.skip(1)
          .forEach(
              row -> {
                String entity = row.substring(row.indexOf('\t'));
                if (entity.hashCode() % step == 0) {
                  byEntity.putIfAbsent(entity, row);
                }
              });
      List<String> keys = new ArrayList<>(byEntity.values());
      Collections.shuffle(keys, new Random(1));
      // Or the first collections would move the keys while look-ups are timed.
      System.gc();
      return keys;
    }
  }

  private static void report(int window, long[] nanos) {
    Arrays.sort(nanos);
    System.out.printf(
        "look-ups from second %d: median %.1f ms, slowest 1%% from %.1f, slowest %.0f%n",
        window * WINDOW_SECONDS,
        nanos[nanos.length / 2] / 1e6,
        nanos[nanos.length * 99 / 100] / 1e6,
        nanos[nanos.length - 1] / 1e6);
  }

  /** Just enough of HTTP/1.1. A client that fails over costs more for a request than a node. */
  private static final class Connection {
    private final OutputStream out;
    private final InputStream in;
    private final String host;
    private final String dataset;

    Connection(Socket socket, String host, String dataset) throws IOException {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(30_000);
      out = socket.getOutputStream();
      in = new BufferedInputStream(socket.getInputStream());
      this.host = host;
      this.dataset = dataset;
    }

    void lookUp(String row, boolean byRecord) throws IOException {
      String[] ids = row.split("\t");
      String query =
          byRecord ? "record=" + URLEncoder.encode(ids[0], StandardCharsets.UTF_8) : "id=" + ids[1];
      JsonNode entity =
          JsonMapper.shared().readTree(get("/v1/datasets/" + dataset + "/entity?" + query));
      if (!entity.path("entity_id").asString("").equals(ids[1])
          || entity.path("members").valueStream().noneMatch(id -> id.asString().equals(ids[0]))) {
        throw new IllegalStateException("WRONG: " + row + " gave " + entity);
      }
    }

    private byte[] get(String path) throws IOException {
      String request = "GET " + path + " HTTP/1.1\r\nHost: " + host + "\r\n\r\n";
      out.write(request.getBytes(StandardCharsets.UTF_8));
      int length = -1;
      for (String header; !(header = line()).isEmpty(); ) {
        if (header.startsWith("Content-Length: ")) {
          length = Integer.parseInt(header.substring(header.indexOf(' ') + 1));
        }
      }
      if (length >= 0) {
        return in.readNBytes(length);
      }
      ByteArrayOutputStream chunks = new ByteArrayOutputStream();
      while (length != 0) {
        length = Integer.parseInt(line(), 16);
        chunks.write(in.readNBytes(length));
        line();
      }
      return chunks.toByteArray();
    }

    private String line() throws IOException {
      StringBuilder line = new StringBuilder();
      for (int next; (next = in.read()) != '\n'; line.append((char) next)) {
        if (next < 0) {
          throw new EOFException();
        }
      }
      return line.toString().strip();
    }
  }
}
