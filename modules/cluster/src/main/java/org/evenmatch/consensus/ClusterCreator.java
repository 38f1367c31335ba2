package org.evenmatch.consensus;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.rpc.Rpc;

/** Creates a cluster on nodes that all answer, and of which none has ever been in one. */
record ClusterCreator(Rpc rpc, DataFolder folder) {
  private static final Duration ANSWER = Duration.ofSeconds(3);

  synchronized void create(AdminService.Create request) {
    List<RaftNodeReport> chosen = firstVoters(request.addresses(), request.tolerate());
    Hello hello = Hello.of(request.cluster());
    GenerationStarter starter = new GenerationStarter(rpc, GenerationStarter.nextBallot(chosen));
    Collection<RaftNodeReport> sealed = starter.seal(hello, chosen);
    if (sealed.size() < chosen.size()) {
      throw Failure.notNow("not all of the first voters are ready");
    }
    Voters voters =
        Voters.of(sealed.stream().map(node -> Voter.fresh(node.name(), node.address())).toList());
    ClusterState state = ClusterState.tolerating(request.tolerate());
    state.begin(Ancestry.NONE.reaching(new Ancestry.Position(starter.generation(), 0)));
    starter.start(hello, voters, sealed, () -> FrameParts.of(state));
  }

  private List<RaftNodeReport> firstVoters(List<String> addresses, int tolerate) {
    Map<String, RaftNodeReport> reports =
        Threads.askAll(
            addresses, seed -> rpc.call(seed, RaftNodeManager.INSPECT, folder.hello(), ANSWER));
    for (RaftNodeReport report : reports.values()) {
      if (!report.hello().cluster().isEmpty()) {
        throw Failure.badInput(
            "node " + report.name() + " belongs to a cluster already; a cluster is created once");
      }
    }
    List<String> silent = addresses.stream().filter(seed -> !reports.containsKey(seed)).toList();
    if (!silent.isEmpty()) {
      throw Failure.notNow("no answer from a node of this release at " + String.join(", ", silent));
    }
    Map<String, RaftNodeReport> byName = new LinkedHashMap<>();
    reports.values().stream()
        .filter(RaftNodeReport::stores)
        .forEach(report -> byName.putIfAbsent(report.name(), report));
    int size = 2 * tolerate + 1;
    if (byName.size() < size) {
      throw Failure.badInput(
          "surviving %d losses takes %d seeds with different names, and there are %d%s"
              .formatted(
                  tolerate,
                  size,
                  byName.size(),
                  reports.values().stream().allMatch(RaftNodeReport::stores)
                      ? ""
                      : " that are not compute nodes"));
    }
    return byName.values().stream().limit(size).toList();
  }
}
