import module java.base;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The nodes, and what they use. Only a local cluster shows its files and its log. */
final class Cluster {
  /** An idle node uses about half of this. */
  private static final double QUIET_CORES = 0.08;

  private static final int QUIET_MILLIS = 2_000;
  private static final Pattern CPU = Pattern.compile("(?m)^evenmatch_cpu_seconds_total\\S* (\\S+)");

  final Launcher launcher;
  final Api api;

  private final Optional<Path> folder;
  private final List<String> addresses;
  private final Map<String, Double> seconds = new ConcurrentHashMap<>();
  private final int quietWithin;
  private double idleCores = Double.POSITIVE_INFINITY;

  /** Starts five nodes, which stop with this program, unless the options name a cluster. */
  Cluster(Options options) {
    quietWithin = options.quietWithin;
    Path local = options.scratch.resolve("cluster");
    folder = options.cluster == null ? Optional.of(local) : Optional.empty();
    Path file = options.cluster == null ? local.resolve("cluster.yaml") : options.cluster;
    launcher = new Launcher(options.launcher, file, options.scratch);
    if (folder.isPresent()) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> launcher.run("cluster", "stop", "--dir", local)));
      launcher.run(
          List.of("cluster", "start", "--dir", local, "--base-port", options.port),
          List.of("--threads", options.threads, "--memory", options.memory));
    }
    api = new Api(file);
    addresses = nodes(api.get("cluster")).map(node -> node.get("address").asString()).toList();
  }

  /** The processor seconds of all nodes so far. A dead node keeps its last figure. */
  double seconds() {
    Time.inParallel(
        addresses.size(),
        Math.min(addresses.size(), 64),
        node -> {
          try {
            String address = addresses.get(node);
            Matcher found =
                CPU.matcher(api.callAt(address, "GET", "/metrics", "", Api.NO_BODY).text());
            if (!found.find()) {
              throw new IllegalStateException(address + " does not give its processor time");
            }
            seconds.put(address, Double.parseDouble(found.group(1)));
          } catch (IOException dead) {
            // Its last figure stays.
          }
        });
    return seconds.values().stream().mapToDouble(each -> each).sum();
  }

  /** Waits for two quiet seconds, and returns the processor seconds at their end. */
  double awaitQuiet() {
    long start = Time.now();
    double before = seconds();
    while (Time.secondsSince(start) < quietWithin) {
      long from = Time.now();
      Time.sleep(QUIET_MILLIS);
      double after = seconds();
      double cores = (after - before) / Time.secondsSince(from);
      if (cores < QUIET_CORES * addresses.size()) {
        idleCores = Math.min(idleCores, cores);
        return after;
      }
      before = after;
    }
    System.out.println("not known to be quiet after " + quietWithin + " s: costs may be too low");
    return before;
  }

  /** The processor seconds of some work and its aftermath, less what idle nodes use. */
  double cost(Runnable work) {
    double before = awaitQuiet();
    long start = Time.now();
    work.run();
    double after = awaitQuiet();
    return after - before - (Double.isFinite(idleCores) ? idleCores : 0) * Time.secondsSince(start);
  }

  /** The stored copies, or NaN. */
  double files() {
    return folder.isEmpty()
        ? Double.NaN
        : nodeFolders().mapToLong(node -> filesUnder(new File(node, "store")).count()).sum();
  }

  /** The number of the latest log entry, or NaN. */
  double logEntries() {
    return folder.isEmpty()
        ? Double.NaN
        : nodeFolders()
            .flatMap(node -> filesUnder(new File(node, "raft")))
            .filter(file -> file.getName().startsWith("log_"))
            .mapToLong(Cluster::lastEntry)
            .max()
            .orElseThrow();
  }

  /** Returns the seconds until all files had their copies again. */
  double killLeaderAndAnother(long moment) {
    String status = launcher.run("cluster", "status", "--dir", folder.orElseThrow(), "--json");
    Map<String, Long> pids =
        nodes(JsonMapper.shared().readTree(status))
            .collect(
                Collectors.toMap(
                    node -> node.get("name").asString(), node -> node.get("pid").asLong()));
    Time.sleepUntil(moment);
    seconds();
    List<String> victims =
        nodes(api.get("cluster"))
            .sorted(Comparator.comparing(node -> !node.get("leader").asBoolean()))
            .limit(2)
            .map(node -> node.get("name").asString())
            .toList();
    victims.forEach(name -> ProcessHandle.of(pids.get(name)).orElseThrow().destroyForcibly());
    long killed = Time.now();
    while (true) {
      JsonNode now = api.get("cluster");
      if (nodes(now).filter(node -> !node.get("up").asBoolean()).count() >= 2
          && now.get("under_replicated").asLong(1) == 0) {
        return Time.secondsSince(killed);
      }
      Time.sleep(100);
    }
  }

  private static Stream<JsonNode> nodes(JsonNode status) {
    return status.get("nodes").valueStream();
  }

  private Stream<File> nodeFolders() {
    return Stream.of(
        folder.orElseThrow().toFile().listFiles(file -> file.getName().startsWith("node")));
  }

  /** Files may vanish meanwhile. */
  private static Stream<File> filesUnder(File file) {
    File[] inside = file.listFiles();
    return inside == null
        ? Stream.of(file).filter(File::isFile)
        : Stream.of(inside).flatMap(Cluster::filesUnder);
  }

  /** A closed segment's name has its last entry. The open one's has its first. */
  private static long lastEntry(File segment) {
    long named = Long.parseLong(segment.getName().replaceAll(".*[-_]", ""));
    if (!segment.getName().startsWith("log_inprogress")) {
      return named;
    }
    long last = named - 1;
    try (InputStream in = new BufferedInputStream(new FileInputStream(segment))) {
      // After a header of 8 bytes, each entry is its length, its bytes and a checksum.
      in.skipNBytes(8);
      for (int length; (length = varint(in)) > 0; last++) {
        in.skipNBytes(length + 4);
      }
    } catch (IOException growingOrClosed) {
      // The other nodes have the log too.
    }
    return last;
  }

  private static int varint(InputStream in) throws IOException {
    int first = in.read();
    return first < 128 ? first : (first & 127) | varint(in) << 7;
  }
}
