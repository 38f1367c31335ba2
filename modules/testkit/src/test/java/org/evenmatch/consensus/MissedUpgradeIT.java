package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.Hello;
import org.evenmatch.rpc.Gate;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;

final class MissedUpgradeIT extends LiveClusterFixture {
  private record OtherRelease(String self, Hello hello) implements Gate {
    @Override
    public String identity() {
      return hello.text();
    }

    @Override
    public void admit(String caller, String operation) {
      hello.check(self, Hello.of(""), "its caller");
    }
  }

  @Test
  void votersThatWaitForAWorkerOfAnotherReleaseNameItsVersion() {
    create(1);
    join(3, 4);
    stopAll();
    int workerPort = Address.parse(address(3)).port();
    try (TlsRpc other = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, workerPort, HOST)) {
      other.guard(new OtherRelease(address(3), new Hello("", 99, 1)));

      start(0, 1, 2);
      await("their decision", () -> troubles().contains("silent members"));

      await("the version", () -> troubles().contains(address(3) + " has format version 99"));
      start(4);
      assertThat(node(4).joined()).succeedsWithin(TIMEOUT);
    }
  }

  private String troubles() {
    return Stream.of(0, 1, 2).map(n -> node(n).trouble()).collect(Collectors.joining("\n"));
  }
}
