import java.util.Collection;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import module java.base;

/**
 * Sends one kind of small request about a sample of the stored MARC records; see match.sh.
 * Arguments: {@code sample FOLDER FILE}, or {@code send CONNECTION_FILE FILE STEP...}.
 */
final class RequestLoad {
  private static final double SAMPLED = 0.04;
  private static final int CHECKED = 100;

  void main(String[] arguments) throws IOException {
    Locale.setDefault(Locale.ROOT);
    if (arguments[0].equals("sample")) {
      sample(Path.of(arguments[1]), Path.of(arguments[2]));
      return;
    }
    Options options = new Options();
    options.cluster = Path.of(arguments[1]);
    options.scratch = Path.of("");
    Cluster cluster = new Cluster(options);
    List<byte[]> records = read(Path.of(arguments[2]), () -> true);
    List<String> sources = Files.readAllLines(Path.of(arguments[2] + ".sources"));
    List<Version> sample =
        IntStream.range(0, records.size())
            .mapToObj(at -> Form.MARC.generated(sources.get(at), records.get(at)))
            .toList();
    for (String step : List.of(arguments).subList(3, arguments.length)) {
      if (step.equals("check")) {
        check(cluster.api, records);
      } else {
        measure(cluster, sample, step);
      }
    }
  }

  private static void measure(Cluster cluster, List<Version> sample, String step) {
    List<String> words = List.of(step.split(":")).reversed();
    int seconds = Integer.parseInt(words.get(0));
    int count = Integer.parseInt(words.get(1));
    Api api = cluster.api;
    Supplier<Collection<Double>> work =
        switch (words.size() > 2 ? words.get(2) : "match") {
          case "load" -> new SmallLoads(api, sample, count, seconds)::send;
          case "entity" -> () -> send(count, seconds, _ -> lookUp(api, sample));
          default -> {
            int first = new Random(step.hashCode()).nextInt(sample.size());
            yield () ->
                send(
                    count, seconds, n -> ask(api, sample.get((first + n) % sample.size()).model()));
          }
        };
    double before = cluster.seconds();
    long start = Time.now();
    Collection<Double> millis = work.get();
    double took = Time.secondsSince(start);
    System.out.printf(
        "%s: %s; %d answers, %.0f a second, %.3f processor ms each%n",
        step,
        Sample.of(millis.stream().mapToDouble(each -> each)).tail("ms"),
        millis.size(),
        millis.size() / took,
        1e3 * (cluster.seconds() - before) / millis.size());
  }

  private static void sample(Path folder, Path out) throws IOException {
    Random random = new Random(1);
    List<Version> records = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.sorted().toList()) {
        String source = file.getFileName().toString().replaceAll("-part[0-9]+[.]mrc$", "");
        read(file, () -> random.nextDouble() < SAMPLED)
            .forEach(marc -> records.add(Form.MARC.generated(source, marc)));
      }
    }
    Collections.shuffle(records, random);
    Files.write(out, Form.MARC.file(records));
    Files.write(Path.of(out + ".sources"), records.stream().map(Version::source).toList());
  }

  private static List<byte[]> read(Path file, BooleanSupplier keep) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return Form.MARC.records(in, keep);
    }
  }

  /** Releases that agree on these answers print the same digest. Lasting ids are left out. */
  private static void check(Api api, List<byte[]> records) {
    String[] answers = new String[CHECKED];
    Time.inParallel(
        CHECKED, 16, at -> answers[at] = ask(api, records.get(at)).replaceAll(",e[0-9-]+,", ","));
    System.out.printf("digest of %d answers: %08x%n", CHECKED, Arrays.hashCode(answers));
  }

  /** Each connection sends without a pause. Returns the requests' milliseconds. */
  private static Collection<Double> send(int connections, int seconds, IntConsumer request) {
    Queue<Double> millis = new ConcurrentLinkedQueue<>();
    AtomicInteger next = new AtomicInteger();
    long start = Time.now();
    Time.inParallel(
        connections,
        connections,
        _ -> {
          while (Time.secondsSince(start) < seconds) {
            long sent = Time.now();
            request.accept(next.getAndIncrement());
            millis.add((Time.now() - sent) / 1e6);
          }
        });
    return millis;
  }

  private static void lookUp(Api api, List<Version> sample) {
    String id = sample.get(Traffic.zipf(ThreadLocalRandom.current(), sample.size(), 1)).id();
    String entity =
        Api.ok(api.call("GET", "datasets/match/entity?record=" + id, Api.NO_BODY)).text();
    if (!entity.contains('"' + id + '"')) {
      throw new IllegalStateException(id + " is not in " + entity);
    }
  }

  private static String ask(Api api, byte[] record) {
    return Api.ok(api.call("POST", "datasets/match/match?input_format=marc", record)).text();
  }
}
