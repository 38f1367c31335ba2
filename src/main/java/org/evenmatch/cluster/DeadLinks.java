package org.evenmatch.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.evenmatch.cluster.Cluster.Peer;

/**
 * Finds the peers that this node cannot connect to. It probes only those with which a call has gone
 * badly, and a busy peer still passes, since its machine answers the probe.
 */
final class DeadLinks {
  static final Duration ROUND = Duration.ofSeconds(1);
  static final int SUSPECTS_AT_ONCE = 4;

  /** A peer that has answered is not probed again for so many rounds. */
  private static final int TRUSTED_ROUNDS = 5;

  /** Ends the probing of a machine that is gone. Further trouble starts it again. */
  private static final int MOST_PROBES = 300;

  private final Function<Address, Address.Reach> prober;

  /** By the boot of a peer, its failed probes in a row, or minus the rounds of trust left. */
  private final Map<String, Integer> failures = new HashMap<>();

  private volatile Set<String> boots = Set.of();

  DeadLinks(Function<Address, Address.Reach> prober) {
    this.prober = prober;
  }

  /** When hundreds of nodes start to send at once, a first packet can take seconds. */
  static int probesToFail(int members) {
    return Math.min(3 + members / 20, 20);
  }

  /** The boots of the peers that are out of reach. */
  Set<String> boots() {
    return boots;
  }

  /** Takes the addresses with which calls have hung or failed since the last round. */
  void round(Set<String> troubled, List<Peer> peers) {
    if (troubled.isEmpty() && failures.isEmpty()) {
      return;
    }
    int limit = probesToFail(peers.size());
    int suspects = those(count -> count >= 0 && count < limit).size();
    Map<String, Address> addresses = new HashMap<>();
    for (Peer peer : peers) {
      if (suspects < SUSPECTS_AT_ONCE && peer.up() && troubled.contains(peer.member().address())) {
        suspects += failures.putIfAbsent(peer.boot(), 0) == null ? 1 : 0;
      }
      if (failures.containsKey(peer.boot())) {
        addresses.put(peer.boot(), Address.parse(peer.member().address()));
      }
    }
    failures.keySet().retainAll(addresses.keySet());
    Map<String, Address.Reach> reaches =
        Threads.askAll(
            those(count -> count >= 0),
            boot -> prober.apply(Objects.requireNonNull(addresses.get(boot))));
    failures.replaceAll(
        (boot, count) -> reaches.get(boot) == Address.Reach.ACCEPTS ? -TRUSTED_ROUNDS : count + 1);
    failures.values().removeIf(count -> count == 0 || count > MOST_PROBES);
    boots = those(count -> count >= limit);
  }

  private Set<String> those(IntPredicate count) {
    return failures.entrySet().stream()
        .filter(entry -> count.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }
}
