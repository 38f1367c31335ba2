package org.evenmatch.api;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.review.SourceSurvey;
import org.evenmatch.durability.Survival;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.ListHeld;
import org.evenmatch.metadata.batch.ListSources;
import org.evenmatch.metadata.order.ListOrders;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.service.catalogue.Publications;
import org.evenmatch.service.catalogue.Surveys;
import org.evenmatch.service.load.Datasets;
import org.evenmatch.store.DiskTimes;
import org.jspecify.annotations.Nullable;

/**
 * A node's Prometheus metrics. Only the leader reports on the whole cluster, so that scraping a
 * thousand nodes does not send it a thousand queries.
 */
final class Metrics {
  /** A scrape waits six times, and Prometheus gives it up after 10 s. */
  private static final Duration QUERY_LIMIT = Duration.ofMillis(1500);

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Cluster cluster;
  private final RunClient runs;
  private final Datasets datasets;
  private final Publications publications;
  private final Surveys surveys;

  /** A data set as one scrape finds it. */
  private record Health(
      String dataset,
      List<ListSources.Source> sources,
      @Nullable PublicationInfo latest,
      Map<String, SourceSurvey.Source> surveyed) {}

  private volatile List<Health> health = List.of();

  private volatile List<ListHeld.Source> held = List.of();

  /** The standing orders, which one query for each scrape gives to all their gauges. */
  private volatile List<ListOrders.Status> orders = List.of();

  private final Counter requests =
      Counter.builder()
          .name("evenmatch_api_requests_total")
          .help("API requests answered.")
          .labelNames("route", "status")
          .withoutExemplars()
          .register(registry);
  private final Counter requestSeconds =
      Counter.builder()
          .name("evenmatch_api_seconds_total")
          .help("Time spent on API requests.")
          .labelNames("route")
          .withoutExemplars()
          .register(registry);
  private final Histogram latencies =
      histogram("api_request_seconds", "Times of API requests.", "route");
  private final Histogram syncs = histogram("disk_sync_seconds", "Syncs of stored copies.");
  private final Histogram reads = histogram("disk_read_seconds", "Reads of stored copies.");

  Metrics(Api.Services services, Rpc rpc) {
    cluster = services.cluster();
    runs = services.runs();
    datasets = services.datasets();
    publications = services.publications();
    surveys = new Surveys(cluster.metadata(), publications);
    Supplier<Worker.Totals> work = services.stages()::totals;
    Runtime jvm = Runtime.getRuntime();
    services
        .store()
        .observe(
            new DiskTimes(
                nanos -> syncs.observe(nanos / 1e9), nanos -> reads.observe(nanos / 1e9)));
    gauge("ready", "1 while /ready answers 200.", () -> ClusterRoutes.isReady(cluster) ? 1 : 0);
    gauge("leader", "1 on the leader.", () -> leads() ? 1 : 0);
    gauge("voter", "1 on a voter.", () -> cluster.self().voter() ? 1 : 0);
    gauge("disk_free_bytes", "Free space in the data folder.", () -> services.store().freeBytes());
    gauge("heap_used_bytes", "Heap in use.", () -> jvm.totalMemory() - jvm.freeMemory());
    gauge("heap_max_bytes", "The most heap allowed.", jvm::maxMemory);
    gauge("tasks_running", "Tasks in progress.", () -> work.get().tasksRunning());
    counter("tasks_total", "Tasks finished.", () -> work.get().tasksDone());
    counter("comparisons_total", "Pairs scored.", () -> work.get().comparisons());
    counter("busy_seconds_total", "Time spent on tasks.", () -> work.get().busySeconds());
    counter("sent_bytes_total", "Bytes sent to other nodes.", rpc::bytesSent);
    counter("gc_seconds_total", "Time spent collecting garbage.", Metrics::gcSeconds);
    counter("cpu_seconds_total", "Processor time of the node.", Metrics::cpuSeconds);
    leaderGauge(
        "files",
        "Files that lack a live copy, or a copy in some zone.",
        "state",
        () -> Map.of("short_of_copies", services.store().survival().shortFiles()));
    leaderGauge(
        "survives",
        "How many more the cluster can lose.",
        "unit",
        () -> {
          Survival.Losses losses = services.store().survival().losses();
          return Map.of("machines", losses.machines(), "zones", losses.zones());
        });
    leaderGauge("nodes", "Members of the cluster.", "state", this::nodes);
    leaderGauge("storage_nodes", "Members that hold copies.", "state", this::storageNodes);
    leaderGauge("voters", "Voters of the cluster.", "state", this::voters);
    leaderGauge(
        "slow_node",
        "1 for each member that is avoided because it is slow.",
        List.of("node", "what"),
        report -> {
          for (Cluster.Peer peer : cluster.peers()) {
            if (peer.slow() != null) {
              report.call(1, peer.member().name(), peer.slow().label());
            }
          }
        });
    leaderGauge("jobs", "Jobs that have not been dropped.", "state", this::jobs);
    orderGauge("follow_halted", "1 while an order is halted.", it -> it.halted() == null ? 0 : 1);
    orderGauge(
        "follow_publication", "An order's latest publication.", ListOrders.Status::publication);
    orderGauge(
        "follow_behind_seconds",
        "The age of the oldest saved change that is not published.",
        order -> order.secondsBehind(System.currentTimeMillis()));
    orderGauge(
        "follow_wrong_answers_timestamp_seconds",
        "When a full job last differed from an order's published rounds, or 0.",
        order -> order.mismatch() == null ? 0 : order.mismatch().time() / 1e3);
    heldGauge(
        "held_records",
        "Records that a dump lacked, and that stay live.",
        ListHeld.Source::records);
    heldGauge(
        "held_age_seconds",
        "How long a source has had held records.",
        source -> (System.currentTimeMillis() - source.since()) / 1e3);
    addHealth();
  }

  private void addHealth() {
    datasetGauge(
        "publication_timestamp_seconds",
        "When the latest publication became readable.",
        set -> Optional.ofNullable(set.latest).map(PublicationInfo::time));
    datasetGauge(
        "dataset_last_load_timestamp_seconds",
        "When the last load or deletion was saved.",
        set ->
            set.sources.stream()
                .flatMap(it -> Stream.ofNullable(it.lastLoad()))
                .max(Long::compare));
    sourceGauge(
        "source_last_load_timestamp_seconds",
        "When a source's last load or deletion was saved.",
        (source, _) -> Optional.ofNullable(source.lastLoad()).map(time -> time / 1e3));
    sourceGauge(
        "source_records", "Live records.", (source, _) -> Optional.ofNullable(source.live()));
    sourceGauge(
        "source_rejected_records",
        "The rejects of a source's last load, if it had any.",
        (source, _) -> Optional.of(source.rejected()).filter(count -> count > 0));
    sourceGauge(
        "source_duplicate_records",
        "A source's records beyond its first in each entity, at the last survey.",
        (source, set) ->
            Optional.ofNullable(set.surveyed.get(source.name()))
                .map(SourceSurvey.Source::duplicates));
    leaderGauge(
        "source_missing_field_records",
        "A source's records without a usual field at the last survey, if there were any.",
        List.of("dataset", "source", "field"),
        report -> {
          for (Health set : health) {
            set.surveyed.forEach(
                (name, found) ->
                    found
                        .missing()
                        .forEach(
                            (field, count) ->
                                report.call(count.doubleValue(), set.dataset, name, field)));
          }
        });
  }

  private List<Health> findHealth() {
    List<Health> all = new ArrayList<>();
    datasets.queries().sources(null).stream()
        .collect(Collectors.groupingBy(ListSources.Source::dataset))
        .forEach(
            (dataset, sources) -> {
              Catalogue catalogue = publications.catalogue(dataset);
              all.add(
                  new Health(
                      dataset,
                      sources,
                      catalogue.hasPublications() ? catalogue.latest() : null,
                      surveys.latest(dataset).map(Surveys.Survey::sources).orElse(Map.of())));
            });
    return all;
  }

  private void datasetGauge(String name, String help, Function<Health, Optional<Long>> millis) {
    leaderGauge(
        name,
        help,
        List.of("dataset"),
        report ->
            health.forEach(
                set -> millis.apply(set).ifPresent(time -> report.call(time / 1e3, set.dataset))));
  }

  private void sourceGauge(
      String name,
      String help,
      BiFunction<ListSources.Source, Health, Optional<? extends Number>> value) {
    leaderGauge(
        name,
        help,
        List.of("dataset", "source"),
        report -> {
          for (Health set : health) {
            for (ListSources.Source source : set.sources) {
              value
                  .apply(source, set)
                  .filter(_ -> !source.name().isEmpty())
                  .ifPresent(it -> report.call(it.doubleValue(), set.dataset, source.name()));
            }
          }
        });
  }

  void served(String route, int status, long nanos) {
    requests.labelValues(route, Integer.toString(status == 0 ? 200 : status)).inc();
    requestSeconds.labelValues(route).inc(nanos / 1e9);
    latencies.labelValues(route).observe(nanos / 1e9);
  }

  Download scrape() {
    return new Download(
        PrometheusTextFormatWriter.CONTENT_TYPE,
        out -> {
          orders = ask(() -> cluster.metadata().query(new ListOrders(null, null)).orders());
          held = ask(datasets.queries()::held);
          health = ask(this::findHealth);
          PrometheusTextFormatWriter.create().write(out, registry.scrape());
        });
  }

  private <T> List<T> ask(Supplier<List<T>> query) {
    try {
      return leads() ? inTime(query) : List.of();
    } catch (Failure _) {
      return List.of();
    }
  }

  private Map<String, Long> nodes() {
    return upAndDown(cluster.peers().stream());
  }

  private Map<String, Long> storageNodes() {
    return upAndDown(cluster.storage().stream());
  }

  private Map<String, Long> voters() {
    return upAndDown(cluster.peers().stream().filter(Cluster.Peer::voter));
  }

  private static Map<String, Long> upAndDown(Stream<Cluster.Peer> peers) {
    Map<String, Long> counts = new HashMap<>(Map.of("up", 0L, "down", 0L));
    peers.forEach(peer -> counts.merge(peer.up() ? "up" : "down", 1L, Long::sum));
    return counts;
  }

  private Map<String, Long> jobs() {
    Map<String, Long> counts = new HashMap<>();
    for (RunInfo.State state : RunInfo.State.values()) {
      counts.put(state.label(), 0L);
    }
    JobRoutes.jobs(runs).forEach(run -> counts.merge(run.state().label(), 1L, Long::sum));
    return counts;
  }

  private boolean leads() {
    String self = cluster.self().member().id();
    return cluster.leader().filter(peer -> peer.member().id().equals(self)).isPresent();
  }

  private Histogram histogram(String name, String help, String... labels) {
    return Histogram.builder()
        .name("evenmatch_" + name)
        .help(help)
        .labelNames(labels)
        .classicOnly()
        .classicUpperBounds(
            0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 60)
        .withoutExemplars()
        .register(registry);
  }

  private void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("evenmatch_" + name)
        .help(help)
        .callback(report -> report.call(value.getAsDouble()))
        .register(registry);
  }

  private void counter(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name("evenmatch_" + name)
        .help(help)
        .callback(report -> report.call(value.getAsDouble()))
        .register(registry);
  }

  private void leaderGauge(
      String name, String help, String label, Supplier<Map<String, ? extends Number>> values) {
    leaderGauge(
        name,
        help,
        List.of(label),
        report -> inTime(values).forEach((key, value) -> report.call(value.doubleValue(), key)));
  }

  private void orderGauge(String name, String help, ToDoubleFunction<ListOrders.Status> value) {
    leaderGauge(
        name,
        help,
        List.of("dataset"),
        report ->
            orders.forEach(order -> report.call(value.applyAsDouble(order), order.dataset())));
  }

  private void heldGauge(String name, String help, ToDoubleFunction<ListHeld.Source> value) {
    leaderGauge(
        name,
        help,
        List.of("dataset", "source"),
        report ->
            held.forEach(
                source ->
                    report.call(value.applyAsDouble(source), source.dataset(), source.name())));
  }

  private void leaderGauge(
      String name, String help, List<String> labels, Consumer<GaugeWithCallback.Callback> values) {
    GaugeWithCallback.builder()
        .name("evenmatch_" + name)
        .help(help)
        .labelNames(labels.toArray(String[]::new))
        .callback(
            report -> {
              try {
                if (leads()) {
                  values.accept(report);
                }
              } catch (Failure _) {
                // The lead or its majority is lost. The node's own metrics are still worth having.
              }
            })
        .register(registry);
  }

  private static <T> T inTime(Supplier<T> value) {
    long start = System.nanoTime();
    return Waits.unless(() -> Threads.passed(QUERY_LIMIT, start), "no answer in time", value::get);
  }

  private static double gcSeconds() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum()
        / 1e3;
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }
}
