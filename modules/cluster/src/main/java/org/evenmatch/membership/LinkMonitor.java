package org.evenmatch.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.evenmatch.membership.Cluster.Peer;

/**
 * Gathers a node's evidence on its links, which the leader's {@link FailureDetector} judges. Its
 * only clock is the count of rounds, so time in which the node did not run counts against nobody.
 */
final class LinkMonitor {
  static final Duration ROUND = Duration.ofSeconds(1);
  static final int CHECKS_AT_ONCE = 4;

  /** A peer that has answered is not checked again for so many rounds. */
  private static final int TRUSTED_ROUNDS = 5;

  /** Ends the checks of a machine that is gone, so many rounds after the last trouble with it. */
  private static final int MOST_ROUNDS = 300;

  /** One packet may be lost. */
  private static final int PROBE_TRIES = 2;

  private static final class Check {
    volatile boolean answered;
    long startedIn;
    long troubledIn;
  }

  private final Executor threads;
  private final BiFunction<Address, Integer, Address.Reach> prober;
  private final BiPredicate<String, Duration> echo;
  private Map<String, Check> byBoot = Map.of();
  private long round;
  private volatile Map<String, Integer> unreached = Map.of();
  private final AtomicReference<String> doubted = new AtomicReference<>("");

  /**
   * Checks nothing until the first round.
   *
   * @param prober takes a limit in milliseconds
   * @param echo fills a packet each way within a time limit, and says whether that worked
   */
  LinkMonitor(
      Executor threads,
      BiFunction<Address, Integer, Address.Reach> prober,
      BiPredicate<String, Duration> echo) {
    this.threads = threads;
    this.prober = prober;
    this.echo = echo;
  }

  /** By a peer's boot, the milliseconds for which it has answered no echo. */
  Map<String, Integer> unreached() {
    return unreached;
  }

  /** The id of the next member, if its port was slow or silent since this was last asked. */
  String takeDoubted() {
    return doubted.getAndSet("");
  }

  /**
   * Checks a few of the addresses with which calls have gone badly. So that idle nodes are checked
   * too, each now and then takes its next hop to the leader, and probes the member after itself.
   */
  void round(String self, List<Peer> peers, Set<String> troubled, String nextHop) {
    Set<String> due = new HashSet<>(troubled);
    // A heartbeat that the leader holds looks like trouble.
    due.remove(nextHop);
    if (Math.floorMod(self.hashCode() + ++round, Math.max(3, peers.size() / 20)) == 0) {
      due.add(nextHop);
      threads.execute(() -> probeSuccessor(self, peers));
    }
    if (due.isEmpty() && byBoot.isEmpty()) {
      return;
    }
    Duration timeout = FailureDetector.linkTimeout(peers.size());
    long limit = timeout.dividedBy(ROUND);
    long open =
        byBoot.values().stream().filter(c -> !c.answered && round - c.startedIn < limit).count();
    Map<String, Check> kept = new HashMap<>();
    Map<String, Integer> ages = new HashMap<>();
    for (Peer peer : peers) {
      String address = peer.member().address();
      Check known = byBoot.get(peer.boot());
      if (known == null && !(due.contains(address) && peer.up() && open++ < CHECKS_AT_ONCE)) {
        continue;
      }
      Check check = known == null ? new Check() : known;
      check.startedIn = known == null ? round : check.startedIn;
      check.troubledIn = due.contains(address) ? round : check.troubledIn;
      long age = round - check.startedIn;
      if (check.answered ? age < TRUSTED_ROUNDS : round - check.troubledIn < MOST_ROUNDS) {
        kept.put(peer.boot(), check);
      }
      if (!check.answered && age > 1) {
        ages.put(peer.boot(), (int) Math.min(age * ROUND.toMillis(), Integer.MAX_VALUE));
      }
      // Earlier calls stay open for a busy peer, but TCP takes long to repeat them after a cut.
      if (!check.answered && age % Math.max(2, limit / 4) == 0) {
        threads.execute(
            () -> {
              if (echo.test(address, timeout.multipliedBy(2))) {
                check.answered = true;
              }
            });
      }
    }
    byBoot = kept;
    unreached = ages;
  }

  private void probeSuccessor(String self, List<Peer> peers) {
    int own = peers.stream().map(peer -> peer.member().id()).toList().indexOf(self);
    IntStream.range(1, own < 0 ? 0 : peers.size())
        .mapToObj(step -> peers.get((own + step) % peers.size()))
        .filter(Peer::up)
        .findFirst()
        .filter(next -> IntStream.range(0, PROBE_TRIES).noneMatch(_ -> accepts(next, peers.size())))
        .ifPresent(next -> doubted.set(next.member().id()));
  }

  private boolean accepts(Peer peer, int members) {
    return prober.apply(
            Address.parse(peer.member().address()), HeartbeatRequest.promptMillis(members))
        == Address.Reach.ACCEPTS;
  }
}
