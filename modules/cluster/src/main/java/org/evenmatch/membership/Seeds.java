package org.evenmatch.membership;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  /**
   * Notes a node's answer, and returns the seeds that it stands for: itself and those that it
   * names. Other nodes than seeds do not count.
   */
  Set<String> note(String address, LeaderHint answer) {
    if (!addresses.contains(address)) {
      return Set.of();
    }
    answers.put(address, answer);
    Set<String> named = new HashSet<>(answer.seeds());
    named.add(address);
    return named;
  }

  /**
   * Whether most seeds lead to the hint's side. A new node may have other seeds than the members,
   * so it also counts their own answers, and leaves out those that are new too.
   *
   * @param named the seeds that the hint stands for
   */
  boolean leadTo(LeaderHint hint, Set<String> named, boolean isNew) {
    int margin = 0;
    for (String seed : addresses) {
      LeaderHint answer = answers.get(seed);
      if (named.contains(seed)) {
        margin++;
      } else if (!isNew) {
        margin--;
      } else if (answer == null) {
        margin -= seed.equals(self) ? 0 : 1;
      } else if (!answer.hello().cluster().isEmpty()) {
        margin += answer.ancestry().moved() == hint.ancestry().moved() ? 1 : -1;
      }
    }
    return margin > 0;
  }
}
