package org.evenmatch.consensus;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.evenmatch.consensus.Voters.Voter;

/**
 * How a leader with a faulty disk gives way. Neither way needs the disk, and each can fail, so they
 * take turns. A named successor stands at once, but only if it has the leader's last entry. After a
 * plain step down, the voters wait for their time-out, and may elect the same node again.
 */
final class Abdication {
  private boolean named;

  /** The successor for the next try, or none to step down. */
  Optional<Voter> next(Supplier<List<Voter>> caughtUp) {
    Optional<Voter> successor = named ? Optional.empty() : LeadershipTransfer.anyOf(caughtUp.get());
    named = successor.isPresent();
    return successor;
  }

  void reset() {
    named = false;
  }
}
