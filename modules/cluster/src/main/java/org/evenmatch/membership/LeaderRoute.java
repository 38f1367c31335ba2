package org.evenmatch.membership;

import java.util.List;
import java.util.Optional;

/**
 * The way by which a node calls the leader: one of its gateways or, after the last, none.
 *
 * @param choice a position in {@code gateways}, or their number
 */
record LeaderRoute(List<String> gateways, int choice) {
  static final LeaderRoute DIRECT = new LeaderRoute(List.of(), 0);

  Optional<String> gateway() {
    return choice < gateways.size() ? Optional.of(gateways.get(choice)) : Optional.empty();
  }

  /** The way to try if this one fails. */
  LeaderRoute next() {
    return new LeaderRoute(gateways, (choice + 1) % (gateways.size() + 1));
  }

  /** Keeps to the gateway in use if it is still a choice, as the better ones may have failed. */
  LeaderRoute among(List<String> latest) {
    return latest.equals(gateways)
        ? this
        : new LeaderRoute(latest, Math.max(0, gateway().map(latest::indexOf).orElse(0)));
  }

  /** Goes back to the gateways. It was probably the leader that failed, and not all of them. */
  LeaderRoute renewed() {
    return gateway().isPresent() ? this : new LeaderRoute(gateways, 0);
  }
}
