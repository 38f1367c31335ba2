package org.evenmatch.membership;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.evenmatch.membership.LeaderClient.LeaderHint;

/**
 * A node's seeds, which are the operator's word on where its cluster is. One alone does not show a
 * move, as a copy of the cluster may have taken over the machine of a former seed.
 */
final class Seeds {
  private final String self;
  private final Set<String> addresses;
  private final Map<String, LeaderHint> answers = new ConcurrentHashMap<>();

  Seeds(String self, Collection<String> addresses) {
    this.self = self;
    this.addresses = Set.copyOf(addresses);
  }

  Set<String> addresses() {
    return addresses;
  }

  /** Notes a node's answer. Other nodes than seeds do not count. */
  void note(String address, LeaderHint answer) {
    if (addresses.contains(address)) {
      answers.put(address, answer);
    }
  }

  /**
   * Whether most seeds lead to the hint's side: the one that gave it, and those that its voters
   * have too. A new node may have other seeds than the members, so it also counts their own answers
   * and the silent ones that have been members there, and leaves out those that are new.
   *
   * @param source the address that answered with the hint, if it came as an answer
   * @param poll asks the hint's leader
   */
  boolean leadTo(LeaderHint hint, String source, boolean isNew, Supplier<SeedPoll.Result> poll) {
    if (mostLeadTo(hint, source, isNew, SeedPoll.Result.NONE)) {
      return true;
    }
    // The sender's own seeds only show whether it is worth asking.
    SeedPoll.Result claimed = new SeedPoll.Result(hint.seeds(), Set.of());
    return (isNew || mostLeadTo(hint, source, false, claimed))
        && mostLeadTo(hint, source, isNew, poll.get());
  }

  private boolean mostLeadTo(LeaderHint hint, String source, boolean isNew, SeedPoll.Result side) {
    int margin = 0;
    for (String seed : addresses) {
      LeaderHint answer = answers.get(seed);
      if (seed.equals(source) || side.shared().contains(seed)) {
        margin++;
      } else if (!isNew) {
        margin--;
      } else if (answer == null) {
        margin += seed.equals(self) ? 0 : side.joined().contains(seed) ? 1 : -1;
      } else if (!answer.hello().cluster().isEmpty()) {
        margin += answer.ancestry().moved() == hint.ancestry().moved() ? 1 : -1;
      }
    }
    return margin > 0;
  }
}
