package org.evenmatch.api;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.durability.Survival;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.rpc.Rpc;

/**
 * A node's Prometheus metrics. Only the leader reports on the whole cluster, so that scraping a
 * thousand nodes does not send it a thousand queries.
 */
final class Metrics {
  /** A scrape makes three queries, and Prometheus gives it up after 10 s. */
  private static final Duration QUERY_LIMIT = Duration.ofSeconds(2);

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Cluster cluster;
  private final RunClient runs;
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

  Metrics(Api.Services services, Rpc rpc) {
    cluster = services.cluster();
    runs = services.runs();
    Supplier<Worker.Totals> work = services.stages()::totals;
    Runtime jvm = Runtime.getRuntime();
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
    leaderGauge("jobs", "Jobs that have not been dropped.", "state", this::jobs);
  }

  void served(String route, int status, long nanos) {
    requests.labelValues(route, Integer.toString(status == 0 ? 200 : status)).inc();
    requestSeconds.labelValues(route).inc(nanos / 1e9);
  }

  Download scrape() {
    return new Download(
        PrometheusTextFormatWriter.CONTENT_TYPE,
        out -> PrometheusTextFormatWriter.create().write(out, registry.scrape()));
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
    GaugeWithCallback.builder()
        .name("evenmatch_" + name)
        .help(help)
        .labelNames(label)
        .callback(
            report -> {
              try {
                if (leads()) {
                  inTime(values).forEach((key, value) -> report.call(value.doubleValue(), key));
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
