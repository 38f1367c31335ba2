import module java.base;

import tools.jackson.databind.JsonNode;

/** The data set under test: published, watched, and with every load that it has been sent. */
final class Catalogue {
  private static final int LOADS_AT_ONCE = 512;

  private record Request(String path, byte[] body) {}

  final Cluster cluster;
  final String dataset;
  final Path jobFile;
  final Night night;
  final Traffic traffic;
  final Publisher publisher;
  final Watcher watcher;
  final long firstPublication;
  final Queue<Load> loads = new ConcurrentLinkedQueue<>();

  private final Semaphore connections = new Semaphore(LOADS_AT_ONCE, true);

  Catalogue(Cluster cluster, String dataset, Night night, Options options) throws IOException {
    this.cluster = cluster;
    this.dataset = dataset;
    this.night = night;
    String rules =
        options.job == null ? night.form.jobFile(cluster.launcher) : Files.readString(options.job);
    jobFile = options.scratch.resolve(dataset + ".yaml");
    Files.writeString(jobFile, rules.replaceFirst("(?m)^dataset:.*", "dataset: " + dataset) + "\n");
    traffic = new Traffic(night, options.seed, options.again);
    publisher = Publisher.start(cluster, dataset, jobFile, options.byHand);
    watcher = new Watcher(cluster.api, night.form, dataset);
    firstPublication = watcher.latest();
  }

  /** Returns once the load is saved. It waits for the earlier changes of its own records. */
  void send(Load load) {
    List<Request> requests =
        requests(
            load.source + (load.isDump() ? "&replace=true&max_shrink=100" : ""), load.versions());
    load.changes.stream()
        .map(Load.Change::earlier)
        .filter(Objects::nonNull)
        .forEach(earlier -> earlier.saved.join());
    connections.acquireUninterruptibly();
    watcher.expect(load);
    load.batch = save(requests);
    connections.release();
    load.savedAt = Time.now();
    loads.add(load);
    watcher.await(load);
    load.saved.complete(null);
  }

  void save(String source, List<Version> versions) {
    save(requests(source, versions));
  }

  /** Returns the last batch's number. */
  private long save(List<Request> requests) {
    long batch = 0;
    for (Request request : requests) {
      batch = cluster.api.change(request.path, request.body).get("batch").asLong();
    }
    return batch;
  }

  /** A table's deletions need a request of their own. */
  private List<Request> requests(String source, List<Version> versions) {
    Form form = night.form;
    Map<Boolean, List<Version>> apart =
        versions.stream()
            .collect(Collectors.partitioningBy(each -> each.deleted() && !form.marksDeletions()));
    String path = "datasets/" + dataset + "/%s?format=" + form.format() + "&source=" + source;
    List<Request> requests = new ArrayList<>();
    apart.forEach((deletes, some) -> {
      if (!some.isEmpty()) {
        requests.add(
            new Request(path.formatted(deletes ? "deletions" : "batches"), form.file(some)));
      }
    });
    return requests;
  }

  /** The latest publication's answer to a query such as {@code record=ID}. */
  Optional<JsonNode> entity(String query) {
    Connection.Answer answer =
        cluster.api.call("GET", "datasets/" + dataset + "/entity?" + query, Api.NO_BODY);
    return answer.status() == 404 ? Optional.empty() : Optional.of(Api.json(answer));
  }

  /** Returns the seconds from the first load until all are visible. */
  double round(int changes) {
    List<Load> round = traffic.round(changes);
    long start = Time.now();
    Time.inParallel(round.size(), Math.min(round.size(), 16), place -> send(round.get(place)));
    publisher.changed();
    awaitVisible(round);
    return (round.stream().mapToLong(load -> load.visibleAt).max().orElseThrow() - start) / 1e9;
  }

  void awaitVisible(List<Load> sent) {
    sent.forEach(load -> load.visible.orTimeout(1, TimeUnit.HOURS).join());
  }

  String publishedJob() {
    return cluster.api.get("datasets/" + dataset + "/published/summary").get("job").asString();
  }

  String fullJob() {
    return cluster.launcher.run("run", "--full", jobFile);
  }

  JsonNode report(String job) {
    return cluster.api.get("jobs/" + job + "/report");
  }

  void stop() {
    publisher.stop();
    watcher.stop();
  }
}
