package org.evenmatch.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.durability.FindMember;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.file.CountShortFiles;
import org.evenmatch.metadata.file.FindStranded;
import org.evenmatch.metadata.member.DrainMember;
import org.evenmatch.metadata.member.FinishDrain;
import org.evenmatch.metadata.member.RemoveDrained;
import org.evenmatch.metadata.member.StartDrain;
import org.evenmatch.metadata.member.TakesWork;
import org.evenmatch.metadata.reference.CatalogueNames;

/** Empties a node and takes it out of the cluster, without a moment of too few copies. */
public final class Decommission {
  private final AdminClient admin;
  private final String name;
  private final Consumer<String> progress;
  private String reported = "";

  public Decommission(AdminClient admin, String name, Consumer<String> progress) {
    this.admin = admin;
    this.name = name;
    this.progress = progress;
  }

  /** Returns the node's id once nothing depends on it any more. */
  public String drain(Duration timeout) {
    return drain(timeout, false);
  }

  private String drain(Duration timeout, boolean gone) {
    ClusterReport report = admin.awaitLeader();
    Member member = member();
    String id = member.id();
    int needed = 2 * report.leader().orElseThrow().tolerate() + 1;
    List<String> up = List.copyOf(report.boots(_ -> true).keySet());
    if (gone) {
      requireDown(report, id);
    }
    String stranded = gone ? "" : stranded(report, id);
    if (!stranded.isEmpty()) {
      throw Failure.notNow(stranded);
    }
    long left = admin.metadata().submit(new StartDrain(id, up));
    if (left < needed && member.stores()) {
      throw Failure.notNow(
          "without %s only %d nodes would be up, and the cluster needs %d; add a node first"
              .formatted(name, left, needed));
    }
    admin.await(timeout, now -> report(obstacle(now, id, gone)));
    if (!admin.metadata().submit(new FinishDrain(id))) {
      throw cancelled();
    }
    // A load that was under way may have been confirmed in between.
    admin
        .await(timeout, now -> report(obstacle(now, id, gone)))
        .unevenZones()
        .ifPresent(why -> progress.accept("Warning: " + why + "."));
    return id;
  }

  public void cancel() {
    admin.metadata().submit(new DrainMember(member().id(), false));
  }

  public void remove(Duration timeout) {
    removeDrained(drain(timeout));
  }

  /** Removes a node whose disk is gone for good, and so gives up the files that only it has. */
  public void removeGone(Duration timeout) {
    removeDrained(drain(timeout, true));
  }

  private void requireDown(ClusterReport report, String id) {
    if (report.boots(_ -> true).containsKey(id)) {
      throw Failure.badInput(name + " is up, so it is not gone; remove it without --gone");
    }
  }

  private void removeDrained(String id) {
    if (!admin.metadata().submit(new RemoveDrained(id))) {
      throw cancelled();
    }
  }

  private Failure cancelled() {
    return Failure.notNow("the drain of " + name + " was cancelled");
  }

  private String obstacle(ClusterReport report, String id, boolean gone) {
    if (report.leader().isEmpty()) {
      return report.shortfall(0);
    }
    if (!member().id().equals(id)) {
      throw Failure.notNow(name + " has been wiped meanwhile; run this command again");
    }
    if (admin.metadata().query(new TakesWork(id))) {
      throw cancelled();
    }
    if (gone) {
      requireDown(report, id);
    } else {
      long files =
          admin.metadata().query(new CountShortFiles(report.boots(peer -> stays(peer, id)), id));
      if (files > 0) {
        String stranded = stranded(report, id);
        return stranded.isEmpty() ? files + " files still need " + name + needs(report) : stranded;
      }
    }
    boolean votes =
        report.members().stream().anyMatch(it -> it.voter() && it.member().id().equals(id));
    return votes ? name + " is still a voter" : report.shortfall(0);
  }

  /** Where their copies must go, and the room that each zone has for them. */
  private static String needs(ClusterReport report) {
    DurabilityPolicy policy =
        new DurabilityPolicy(report.leader().orElseThrow().tolerate(), report.members());
    if (!policy.promisesZone()) {
      return "";
    }
    Map<String, Long> free = new TreeMap<>();
    Peer.storage(report.members()).stream()
        .filter(peer -> !peer.draining())
        .forEach(
            peer -> free.merge(peer.member().zone(), peer.up() ? peer.freeBytes() : 0, Long::sum));
    return free.entrySet().stream()
        .map(zone -> "'%s' %,d MiB".formatted(zone.getKey(), zone.getValue() >> 20))
        .collect(Collectors.joining(", ", "; each needs room in two zones, and free are: ", ""));
  }

  /** What would be lost with a node that is down, or nothing. Only the operator may give it up. */
  private String stranded(ClusterReport report, String id) {
    List<String> up = List.copyOf(report.boots(_ -> true).keySet());
    if (up.contains(id)) {
      return "";
    }
    FindStranded.Answer found = admin.metadata().query(new FindStranded(up, id));
    String owners =
        Stream.of(
                found.datasets().stream().map(dataset -> "data set " + dataset),
                found.runs().stream().map(run -> "job " + run),
                found.references().stream()
                    .map(
                        it ->
                            it.startsWith(CatalogueNames.PREFIX)
                                ? "the catalogue of " + CatalogueNames.datasetOf(it)
                                : it)
                    .distinct())
            .flatMap(names -> names)
            .collect(Collectors.joining(", "));
    return owners.isEmpty()
        ? ""
        : "%s holds files that no running node has; start one of their holders, or give them up by dropping %s (cancel a running job first). If the machine is gone for good, `cluster remove %1$s --gone` gives up only those files"
            .formatted(name, owners);
  }

  private String report(String obstacle) {
    if (!obstacle.isEmpty() && !obstacle.equals(reported)) {
      progress.accept("Waiting: " + obstacle + ".");
      reported = obstacle;
    }
    return obstacle;
  }

  private static boolean stays(Peer peer, String leaving) {
    return !peer.draining() && !peer.member().id().equals(leaving);
  }

  private Member member() {
    return admin.metadata().query(new FindMember(name));
  }
}
