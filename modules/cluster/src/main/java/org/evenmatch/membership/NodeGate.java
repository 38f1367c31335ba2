package org.evenmatch.membership;

import org.evenmatch.base.Failure;
import org.evenmatch.rpc.Gate;

/**
 * Keeps out every call from another cluster, or from a release that it cannot work with. Clusters
 * may share credentials, addresses and even node ids, so this check alone keeps a restored copy
 * from its original.
 *
 * @param self this node's address
 */
public record NodeGate(DataFolder folder, String self) implements Gate {
  @Override
  public String identity() {
    return folder.hello().text();
  }

  @Override
  public boolean isAt(String address) {
    return self.equals(address);
  }

  @Override
  public void admit(String caller, String operation) {
    if (caller.equals(identity())) {
      return;
    }
    Hello theirs = Hello.parse(caller);
    folder.hello("").check("the node at " + self, theirs, "its caller");
    // A trade of hints is how a node learns what the other cluster is. It changes nothing there.
    if (folder.hello().isOfAnotherCluster(theirs) && !LeaderClient.tradesHints(operation)) {
      throw Failure.notNow(
          "the node at %s belongs to cluster %s, not to %s"
              .formatted(self, folder.hello().cluster(), theirs.cluster()));
    }
  }
}
