package org.evenmatch.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.cli.output.Display;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.durability.Survival;
import org.evenmatch.local.LocalCluster;
import org.evenmatch.local.LocalNode;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Slowness;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.order.ListOrders;
import org.evenmatch.node.AdminClient;
import org.evenmatch.node.ClusterReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Shows the nodes of a cluster, with or without a leader. */
@Command(
    name = "status",
    description =
        "Shows the nodes, the voters, the leader, and how many more machines and zones the cluster survives.",
    footer = {"%nExample:", "  evenmatch cluster status --dir demo --json"})
final class ClusterStatusCommand implements Callable<Integer> {
  /**
   * The process id and the folder are known for local nodes only, and the zone and the role for
   * members and for nodes that answer.
   */
  record Row(
      String name,
      String address,
      @Nullable String zone,
      @Nullable String role,
      @Nullable String release,
      @Nullable Long pid,
      @Nullable String dir,
      boolean up,
      boolean voter,
      boolean leader,
      boolean draining,
      @Nullable String slow,
      @JsonProperty("disk_fault") @JsonInclude(JsonInclude.Include.NON_NULL)
          @Nullable String diskFault) {}

  /** Only a leader can tell what the cluster survives. Without one, the count of files is -1. */
  record Status(
      @Nullable Integer version,
      List<Row> nodes,
      @JsonProperty("under_replicated") long underReplicated,
      Survival.@Nullable Losses survives,
      boolean healed,
      List<String> expired,
      List<Following> following,
      String problem) {}

  /** A standing order, with the reason if it is halted. */
  record Following(
      String dataset,
      long publication,
      boolean halted,
      @Nullable String reason,
      @JsonProperty("wrong_answers") @Nullable String wrongAnswers,
      @JsonProperty("seconds_behind") double secondsBehind) {
    static Following of(ListOrders.Status order) {
      return new Following(
          order.dataset(),
          order.publication(),
          order.halted() != null,
          order.halted(),
          order.wrongAnswers(),
          order.secondsBehind(System.currentTimeMillis()));
    }
  }

  private static final int EXPIRED_NAMED = 10;

  @Mixin private ClusterOptions target;

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "First wait until all storage nodes are up or have expired, and the cluster has healed.")
  private @Nullable Integer wait;

  private Optional<Survival> awaited = Optional.empty();

  @Override
  public Integer call() throws IOException {
    AdminClient admin = target.admin();
    Optional<LocalCluster> local = target.local();
    ClusterReport first =
        wait == null
            ? admin.report()
            : admin.await(Duration.ofSeconds(wait), now -> missing(admin, now, local));
    ClusterReport report = first.leader().isPresent() ? first : admin.reportOfAll();
    List<Row> rows =
        local
            .map(cluster -> cluster.nodes().stream().map(node -> row(report, node)).toList())
            .orElseGet(() -> report.members().stream().map(peer -> row(report, peer)).toList());
    Optional<Survival> survival = wait == null ? admin.survival(report) : awaited;
    Status status =
        new Status(
            report.version().stream().boxed().findAny().orElse(null),
            rows,
            survival.map(Survival::shortFiles).orElse(-1L),
            survival.map(Survival::losses).orElse(null),
            survival.filter(Survival::healed).isPresent(),
            survival.map(Survival::expired).orElse(List.of()),
            admin.orders(report).stream().map(Following::of).toList(),
            problem(report, rows, unhealed(report, survival)));
    if (json) {
      System.out.println(JsonMapper.shared().writeValueAsString(status));
    } else {
      print(status);
    }
    return 0;
  }

  /** The leader may not know yet of a node that has just stopped. */
  private String missing(AdminClient admin, ClusterReport report, Optional<LocalCluster> local) {
    String shortfall = report.shortfallOfStorage();
    if (!shortfall.isEmpty()) {
      return shortfall;
    }
    // A local node that has expired and is starting again is no member yet.
    for (LocalNode node : local.map(LocalCluster::nodes).orElse(List.of())) {
      if (node.process().isPresent() && !row(report, node).up()) {
        return node.name() + " is not up";
      }
    }
    awaited = admin.survival(report);
    String unhealed = unhealed(report, awaited);
    if (!unhealed.isEmpty()) {
      return unhealed;
    }
    return admin.reportOfAll().shortfallOfStorage();
  }

  private static String unhealed(ClusterReport report, Optional<Survival> survival) {
    String unknown =
        report.shortfall(0).isEmpty() ? "the leader does not answer" : report.shortfall(0);
    return survival.map(Survival::unhealed).orElse(unknown);
  }

  private static Row row(ClusterReport report, LocalNode node) {
    Long pid = node.process().map(ProcessHandle::pid).orElse(null);
    return row(report, node.name(), node.address(), node.role(), pid, node.dir().toString());
  }

  /** Of a real cluster with a leader, only the seeds and the voters were asked. */
  private static Row row(ClusterReport report, Peer peer) {
    return row(
        report, peer.member().name(), peer.member().address(), peer.member().role(), null, null);
  }

  private static Row row(
      ClusterReport report,
      String name,
      String address,
      Member.Role role,
      @Nullable Long pid,
      @Nullable String dir) {
    NodeStatus answer = report.answers().get(address);
    Optional<Peer> member =
        report.members().stream().filter(p -> p.member().name().equals(name)).findAny();
    boolean listed = member.filter(Peer::voter).isPresent();
    // A restarted or lagging voter counts again once it has caught up.
    boolean voter =
        answer == null
            ? listed
            : report.leader().isPresent()
                ? listed && report.voting(answer)
                : listed || answer.holdsLog();
    Optional<Peer> self = answer == null ? member : Optional.of(answer.self());
    String diskFault = self.map(Peer::diskFault).orElse(null);
    boolean up =
        report.leader().isPresent() ? member.filter(report::up).isPresent() : answer != null;
    return new Row(
        name,
        address,
        self.map(peer -> peer.member().zone()).orElse(null),
        role.label(),
        self.map(peer -> peer.member().release().name()).orElse(null),
        pid,
        dir,
        up && diskFault == null,
        voter,
        answer != null && report.leader().equals(Optional.of(answer)),
        member.filter(Peer::draining).isPresent(),
        member.filter(_ -> up).map(Peer::slow).map(Slowness::label).orElse(null),
        diskFault);
  }

  private static String problem(ClusterReport report, List<Row> rows, String unhealed) {
    Stream<String> disks =
        rows.stream()
            .filter(row -> row.diskFault() != null)
            .map(row -> "the disk of " + row.name() + " " + row.diskFault());
    return Stream.concat(
            Stream.of(unhealed, report.answers().isEmpty() ? "" : report.stranger()), disks)
        .filter(problem -> !problem.isEmpty())
        .collect(Collectors.joining("; "));
  }

  private static void print(Status status) {
    List<List<String>> rows = new ArrayList<>();
    for (Row row : status.nodes()) {
      String state = !row.up() ? "down" : row.draining() ? "draining" : "up";
      state += row.slow() == null ? "" : ", slow " + row.slow();
      String other = Member.Role.COMPUTE.label().equals(row.role()) ? "compute" : "worker";
      String role = row.leader() ? "leader" : row.voter() ? "voter" : other;
      rows.add(
          List.of(
              row.name(),
              row.address(),
              state,
              role,
              Objects.toString(row.pid(), "-"),
              row.zone() == null || row.zone().isEmpty() ? "-" : row.zone()));
    }
    Display.table(List.of("NODE", "ADDRESS", "STATE", "ROLE", "PID", "ZONE"), rows);
    Map<String, Long> releases =
        status.nodes().stream()
            .filter(row -> row.release() != null)
            .collect(Collectors.groupingBy(Row::release, TreeMap::new, Collectors.counting()));
    if (releases.size() > 1) {
      System.out.println("Nodes by release: " + releases + ", at version " + status.version());
    }
    if (status.underReplicated() >= 0) {
      System.out.println("Files short of copies: " + status.underReplicated());
    }
    if (status.survives() != null) {
      System.out.println("More machines that it can lose: " + status.survives().machines());
      System.out.println("More zones that it can lose: " + status.survives().zones());
    }
    if (!status.expired().isEmpty()) {
      int others = status.expired().size() - EXPIRED_NAMED;
      System.out.println(
          "Dead members that have expired: "
              + status.expired().stream().limit(EXPIRED_NAMED).collect(Collectors.joining(", "))
              + (others > 0 ? " and " + others + " more, which --json names" : ""));
    }
    for (Following order : status.following()) {
      System.out.printf(
          Locale.ROOT,
          "Following %s: publication %d, %.1f s behind%s%n",
          order.dataset(),
          order.publication(),
          order.secondsBehind(),
          order.halted() ? ", halted: " + order.reason() : "");
      if (order.wrongAnswers() != null) {
        System.out.println("  Wrong answers were published, " + order.wrongAnswers());
      }
    }
    if (!status.problem().isEmpty()) {
      System.out.println("Problem: " + status.problem());
    }
  }
}
