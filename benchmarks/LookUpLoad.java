import module java.base;

import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.security.Credentials;

/**
 * Looks up published entities at a fixed rate, and checks every answer. Half go by a record, and
 * half by a lasting id. The n-th key is asked in proportion to 1/n. A look-up is timed from the
 * moment at which it was due, so waiting for an earlier one counts.
 *
 * <p>Arguments: CONNECTION_FILE DATASET PUBLISHED_TSV RATE SECONDS, or CONNECTION_FILE PATH for one
 * GET.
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
    List<Client> nodes =
        file.addresses().stream()
            .map(node -> new Client(tls, List.of(node), null, Duration.ofSeconds(30)))
            .toList();
    if (args.length == 2) {
      nodes.getFirst().json(ApiCall.get(args[1].split("/")));
      return;
    }
    List<String> keys = keys(Path.of(args[2]));
    int rate = Integer.parseInt(args[3]);
    long[] nanos = new long[rate * Integer.parseInt(args[4])];
    long start = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
    List<Callable<Boolean>> callers = new ArrayList<>();
    for (int number = 0; number < CALLERS; number++) {
      int caller = number;
      callers.add(
          () -> {
            Client node = nodes.get(caller % nodes.size());
            SplittableRandom random = new SplittableRandom(caller + nanos.length);
            lookUp(node, args[1], keys.getFirst(), true);
            for (int at = caller; at < nanos.length; at += CALLERS) {
              long due = start + at * 1_000_000_000L / rate;
              TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
              int rank = (int) Math.pow(keys.size(), random.nextDouble());
              lookUp(node, args[1], keys.get(rank - 1), random.nextBoolean());
              nanos[at] = System.nanoTime() - due;
            }
            return true;
          });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(CALLERS)) {
      for (Future<Boolean> caller : threads.invokeAll(callers)) {
        caller.get();
      }
    }
    report(nanos, rate);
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

  private static void lookUp(Client node, String dataset, String row, boolean byRecord) {
    String[] ids = row.split("\t");
    ApiCall call = ApiCall.get("datasets", dataset, "entity");
    var entity = node.json(byRecord ? call.with("record", ids[0]) : call.with("id", ids[1]));
    if (!entity.path("entity_id").asString().equals(ids[1])
        || entity.path("members").valueStream().noneMatch(id -> id.asString().equals(ids[0]))) {
      throw new IllegalStateException("WRONG: " + row + " gave " + entity);
    }
  }

  private static void report(long[] nanos, int rate) {
    int size = rate * WINDOW_SECONDS;
    for (int first = 0; first + size <= nanos.length; first += size) {
      Arrays.sort(nanos, first, first + size);
      System.out.printf(
          "%d a second from second %d: median %.1f ms, slowest 1%% from %.1f ms, slowest %.1f ms%n",
          rate,
          first / rate,
          nanos[first + size / 2] / 1e6,
          nanos[first + size * 99 / 100] / 1e6,
          nanos[first + size - 1] / 1e6);
    }
  }
}
