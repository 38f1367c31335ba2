package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored copy keeps calling the members that it lacks, at its original's addresses. */
final class JoiningTest {
  private static final String HOST = "127.0.0.1";
  private static final String CLUSTER = "0123456789abcdef";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void anEmptyNodeJoinsACallerOnlyAsItsSeed(boolean seed, @TempDir Path dir) {
    Issuer.create(dir.resolve("keys"), Issuer.DEFAULT_HOSTS);
    Credentials keys = Credentials.load(dir.resolve("keys"), Role.NODE);
    try (DataFolder leading = DataFolder.open(dir.resolve("leader"));
        DataFolder empty = DataFolder.open(dir.resolve("empty"));
        TlsRpc caller = new TlsRpc(keys, HOST, 0, HOST);
        TlsRpc called = new TlsRpc(keys, HOST, 0, HOST)) {
      leading.adopt(Hello.of(CLUSTER), "the test");
      LeaderClient leader = new LeaderClient(caller, leading);
      leader.setAddresses(caller.address(), seed ? List.of(called.address()) : List.of());
      leader.learn(new LeaderRef(1, 1, caller.address()));
      LeaderClient node = new LeaderClient(called, empty);
      AtomicBoolean answered = new AtomicBoolean();

      leader.announce(called.address(), () -> answered.set(true));
      while (leader.awaitsNews()) {
        Threads.sleep(Duration.ofMillis(10));
      }

      assertThat(empty.hello().cluster()).isEqualTo(seed ? CLUSTER : "");
      assertThat(node.known()).isEqualTo(seed ? leader.known() : LeaderRef.NONE);
      assertThat(answered.get()).as("counts as the member's answer").isEqualTo(seed);
    }
  }

  @Test
  @Timeout(60)
  void anEmptyNodeJoinsNoClusterWhileItsSeedsNameTwo(@TempDir Path dir) {
    assertThat(refusal(dir, "copy:1", "original:1", "dead:1")).contains("original:1", CLUSTER);
  }

  @Test
  @Timeout(60)
  void anEmptyNodeJoinsNoCopyWhileItsOtherSeedsAreDown(@TempDir Path dir) {
    assertThat(refusal(dir, "copy:1", "dead:1")).contains("dead:1", "restored");
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy:1 new:1", "copy:1 copy:2 empty:1", "original:1 dead:1"})
  @Timeout(60)
  void anEmptyNodeJoinsAlthoughSeedsOfThatClusterAreDown(String seeds, @TempDir Path dir) {
    assertThat(refusal(dir, seeds.split(" "))).isEmpty();
  }

  /** Why an empty node stays out of the cluster of its first seed, or nothing if it joins. */
  private static String refusal(Path dir, String... seeds) {
    LoopbackRpc.Network network = new LoopbackRpc.Network();
    try (DataFolder original = DataFolder.open(dir.resolve("original"));
        DataFolder copy = DataFolder.open(dir.resolve("copy"));
        DataFolder empty = DataFolder.open(dir.resolve("empty"))) {
      original.adopt(Hello.of(CLUSTER), "the test");
      copy.restore("fedcba9876543210", CLUSTER, 0);
      LeaderClient production = new LeaderClient(network.node("original:1"), original);
      production.setAddresses("original:1", List.of());
      if (seeds[0].equals("original:1")) {
        production.learn(new LeaderRef(1, 1, "original:1"));
      }
      LeaderClient drill = new LeaderClient(network.node("copy:1"), copy);
      drill.setAddresses("copy:1", List.of("copy:1", "copy:2"));
      drill.seedCheck().noteFormer(List.of("original:1", "dead:1", "copy:2"));
      drill.learn(new LeaderRef(1, 1, "copy:1"));
      LeaderClient node = new LeaderClient(network.node("empty:1"), empty);
      node.setAddresses("empty:1", List.of(seeds));

      node.ask(seeds[0], _ -> {});
      while (node.awaitsNews()) {
        Threads.sleep(Duration.ofMillis(10));
      }

      assertThat(empty.hello().cluster().isEmpty()).isNotEqualTo(node.refusal().isEmpty());
      return node.refusal();
    }
  }
}
