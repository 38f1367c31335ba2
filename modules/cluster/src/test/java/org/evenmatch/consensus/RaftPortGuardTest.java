package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Address;
import org.evenmatch.rpc.Handshakes;
import org.evenmatch.rpc.Strangers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftPortGuardTest {
  @Test
  void unfinishedHandshakesAreClosedAtABound(@TempDir Path root) throws IOException {
    try (ReplicaGroup group =
        new ReplicaGroup(root, ReplicaGroup.keys(root), ReplicaGroup::shortenTimeouts, _ -> {})) {
      Voter voter = group.newVoter("only");
      group.start(voter, Voters.of(List.of(voter)));
      String port = Address.parse(voter.address()).plus(1).toString();
      Strangers.assertFirstIsClosed(port, Handshakes.LIMIT + 1, (byte) 0x16);
    }
  }
}
