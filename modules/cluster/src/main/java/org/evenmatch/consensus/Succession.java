package org.evenmatch.consensus;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.metadata.Release;

/** Decides when a leader that could go on gives way to a better voter. */
final class Succession {
  private Succession() {}

  /**
   * The names of the voters that should lead instead, or none. A leader gives way if it is avoided,
   * and during a roll, since runs keep to workers of the leader's release.
   */
  static List<String> better(Peer leader, List<Peer> peers) {
    Map<Release, Integer> threads = new HashMap<>();
    List<Peer> fit =
        peers.stream().filter(peer -> peer.up() && !peer.avoided() && !peer.draining()).toList();
    fit.forEach(
        peer -> threads.merge(peer.member().release(), peer.member().threads(), Integer::sum));
    ToIntFunction<Peer> workers = peer -> threads.getOrDefault(peer.member().release(), 0);
    List<Peer> voters = fit.stream().filter(Peer::voter).toList();
    int most = voters.stream().mapToInt(workers).max().orElse(0);
    // Each change of release starts the running jobs again, so a small gain is not worth it.
    if (!leader.avoided() && (threads.size() < 2 || most <= 2 * workers.applyAsInt(leader))) {
      return List.of();
    }
    return voters.stream()
        .filter(voter -> leader.avoided() || workers.applyAsInt(voter) == most)
        .sorted(Comparator.comparingInt(workers).reversed())
        .map(voter -> voter.member().name())
        .toList();
  }

  /** The first of those voters that holds the whole log. */
  static Optional<Voter> choose(List<String> better, List<Voter> caughtUp) {
    return better.stream()
        .flatMap(name -> caughtUp.stream().filter(voter -> voter.name().equals(name)))
        .findFirst();
  }
}
