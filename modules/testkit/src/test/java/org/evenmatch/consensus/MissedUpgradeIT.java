package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;

final class MissedUpgradeIT extends LiveClusterFixture {
  /** The one call of release 0.4.0 that later ones know. */
  record OldGreeting(Hello hello, LeaderRef leader) {}

  @Test
  void votersThatWaitForAnOldWorkerNameItsVersion() {
    create(1);
    start(3, 4);
    Threads.get(node(3).joined());
    Threads.get(node(4).joined());
    stopAll();
    int workerPort = Address.parse(address(3)).port();
    try (TlsRpc old = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, workerPort, HOST)) {
      old.serve(
          new Operation<>("cluster.locate", OldGreeting.class, OldGreeting.class),
          theirs -> new OldGreeting(new Hello(theirs.hello().cluster(), 4, 1), LeaderRef.NONE));

      start(0, 1, 2);
      await("their decision", () -> troubles().contains("silent members"));

      await("the version", () -> troubles().contains(address(3) + " has format version 4"));
      start(4);
      assertThat(node(4).joined()).succeedsWithin(TIMEOUT);
    }
  }

  private String troubles() {
    return Stream.of(0, 1, 2).map(n -> node(n).trouble()).collect(Collectors.joining("\n"));
  }
}
