package org.evenmatch.cluster;

import java.util.List;
import java.util.Optional;

/**
 * The way by which a node calls the leader: one of its gateways or, after the last, none.
 *
 * @param choice a position in {@code gateways}, or their number
 */
record Route(List<String> gateways, int choice) {
  static final Route DIRECT = new Route(List.of(), 0);

  Optional<String> gateway() {
    return choice < gateways.size() ? Optional.of(gateways.get(choice)) : Optional.empty();
  }

  /** The way to try if this one fails. */
  Route next() {
    return new Route(gateways, (choice + 1) % (gateways.size() + 1));
  }

  /** Keeps to the gateway in use if it is still a choice, as the better ones may have failed. */
  Route among(List<String> latest) {
    return latest.equals(gateways)
        ? this
        : new Route(latest, Math.max(0, gateway().map(latest::indexOf).orElse(0)));
  }

  /** Goes back to the gateways. It was probably the leader that failed, and not all of them. */
  Route renewed() {
    return gateway().isPresent() ? this : new Route(gateways, 0);
  }
}
