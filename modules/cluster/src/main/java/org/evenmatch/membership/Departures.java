package org.evenmatch.membership;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.evenmatch.membership.Cluster.Peer;

/** The leader's record of the members that are stopping, or have stopped cleanly. */
final class Departures {
  /** Long enough for a restart. For so long, a cluster may have a copy less than it counts. */
  static final Duration REST = Duration.ofMinutes(3);

  private record Last(String boot, Phase phase, long restsUntil) {}

  private final Map<String, Last> members = new HashMap<>();
  private final LongSupplier clock;

  /** Takes the log's clock, and the last leader's view. */
  Departures(LongSupplier clock, List<Peer> inherited) {
    this.clock = clock;
    for (Peer peer : inherited) {
      Departure departure = peer.departure();
      Phase phase = departure.leaving() ? Phase.LEAVING : Phase.STARTING;
      long until = Math.min(departure.restsUntil(), clock.getAsLong() + REST.toMillis());
      members.put(peer.member().id(), new Last(peer.boot(), phase, until));
    }
  }

  /** Takes what a heartbeat says. */
  synchronized void heard(String member, String boot, Phase phase, boolean sound) {
    Last last = members.getOrDefault(member, new Last("", Phase.STARTING, 0));

    // Heartbeats can overtake each other.
    if (last.boot.equals(boot) && phase.compareTo(last.phase) <= 0 && sound) {
      return;
    }
    long until =
        switch (phase) {
          case STARTING, LEAVING, ENDED -> last.restsUntil;
          case READY -> 0;
          case STOPPED -> clock.getAsLong() + REST.toMillis();
        };
    members.put(member, new Last(boot, phase, sound ? until : 0));
  }

  /**
   * Adds what the failure detector does not know. A node that has said its last is down at once.
   */
  synchronized Peer describe(Peer peer) {
    Last last = members.get(peer.member().id());
    if (last == null) {
      return peer;
    }
    boolean up = peer.up() && last.phase.compareTo(Phase.ENDED) < 0;
    long until = clock.getAsLong() < last.restsUntil ? last.restsUntil : 0;
    return peer.with(up, new Departure(up && last.phase == Phase.LEAVING, until));
  }

  synchronized void retain(Predicate<String> isMember) {
    members.keySet().removeIf(isMember.negate());
  }
}
