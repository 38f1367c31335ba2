package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.base.Failure;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class LeaderClientTest {
  @Test
  @Timeout(30)
  void callEndsIfItsThreadDiesOfAnError(@TempDir Path dir) {
    Object rpc =
        Proxy.newProxyInstance(
            Rpc.class.getClassLoader(),
            new Class<?>[] {Rpc.class},
            (_, method, _) -> {
              if (method.getName().equals("call")) {
                throw new StackOverflowError("on purpose");
              }
              return true;
            });
    try (DataFolder folder = DataFolder.open(dir)) {
      LeaderClient link = new LeaderClient((Rpc) rpc, folder);
      LeaderRef leader = new LeaderRef(1, 1, "leader:1");
      LeaderClient.LeaderHint hint =
          new LeaderClient.LeaderHint(
              folder.hello(), leader, folder.ancestry().get(), "caller:1", Set.of());

      assertThatThrownBy(() -> link.callOnce(leader, LeaderClient.LOCATE, hint, Duration.ZERO))
          .hasMessageContaining("on purpose");
    }
  }

  /** The start of a heartbeat of release 0.4.0. */
  record EarlierHeartbeat(Hello hello) implements Packed {}

  @Test
  @KnownIssue("a node of 0.4.0 that runs on through an upgrade is down without a reason")
  void aHeartbeatOfAnotherReleaseNamesItsVersion() {
    byte[] heartbeat = Wire.encode(new EarlierHeartbeat(new Hello("c", 4, 1)));

    assertThatThrownBy(() -> Wire.decode(heartbeat, HeartbeatRequest.class))
        .hasMessageContaining("format version 4");
  }

  /** How release 0.4.0 looks for its leader. */
  record EarlierHint(Hello hello, LeaderRef leader) {
    static final Operation<EarlierHint, EarlierHint> LOCATE =
        new Operation<>("cluster.locate", EarlierHint.class, EarlierHint.class);
  }

  @Test
  @Timeout(30)
  void nodesOfTwoReleasesLearnEachOthersVersions(@TempDir Path dir) {
    LoopbackRpc.Network network = new LoopbackRpc.Network();
    LeaderRef leader = new LeaderRef(1, 1, "old:1");
    EarlierHint earlier = new EarlierHint(new Hello("c", 4, 1), leader);
    Rpc old = network.node("old:1");
    old.serve(EarlierHint.LOCATE, _ -> earlier);
    try (DataFolder folder = DataFolder.open(dir)) {
      LeaderClient link = new LeaderClient(network.node("new:1"), folder);
      CompletableFuture<Failure> refusal = new CompletableFuture<>();

      link.ask("old:1", refusal::complete);

      assertThat(Threads.get(refusal))
          .hasMessageContainingAll("old:1 has format version 4", "has " + Hello.FORMAT);
      link.learn(leader);
      assertThat(old.call("new:1", EarlierHint.LOCATE, earlier, Duration.ZERO))
          .isEqualTo(new EarlierHint(folder.hello(), leader));
    }
  }
}
