package org.evenmatch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.AdminService;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Member;
import org.evenmatch.rpc.FreePorts;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AdminClientTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void creationOutlastsBusySeedsButNotARefusal(@TempDir Path folder) {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    AtomicInteger calls = new AtomicInteger();
    try (TlsRpc seed = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      seed.serve(
          AdminService.CREATE,
          _ ->
              switch (calls.incrementAndGet()) {
                case 1, 2, 3 -> throw Failure.notNow("a seed is silent");
                case 4 -> new Rpc.Nothing();
                default -> throw Failure.badInput("created once");
              });
      List<String> seeds = List.of(seed.address());
      AdminClient admin = new AdminClient(keys, seeds);

      assertThatThrownBy(() -> admin.create(seeds, 0, Duration.ZERO))
          .hasMessageContaining("silent");
      admin.create(seeds, 0, Duration.ofMinutes(1));
      assertThatThrownBy(() -> admin.create(seeds, 0, Duration.ofMinutes(1)))
          .hasMessageContaining("created once");
      assertThat(calls).hasValue(5);
    }
  }

  @Test
  void aCreationWhoseAnswerIsLostSucceedsButNoSecondOrPartialOne(@TempDir Path folder) {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    AtomicReference<String> created = new AtomicReference<>("");
    try (TlsRpc seed = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      Member member = new Member("a", "a", seed.address(), "", 1, 1);
      Peer self = new Peer(member, "boot", true, false, false, 0);
      seed.serve(
          AdminService.STATUS,
          _ -> status(self, Hello.of(created.get()), !created.get().isEmpty()));
      seed.serve(
          AdminService.CREATE,
          create -> {
            throw !created.compareAndSet("", create.cluster())
                ? Failure.badInput("created once")
                : Failure.notNow("the connection broke");
          });
      List<String> seeds = List.of(seed.address());
      AdminClient admin = new AdminClient(keys, seeds);

      assertThat(admin.create(seeds, 0, Duration.ofMinutes(1))).isEqualTo(created.get());
      assertThatThrownBy(() -> admin.create(seeds, 0, Duration.ofMinutes(1)))
          .hasMessageContaining("created once");

      created.set("");
      assertThatThrownBy(() -> admin.create(seeds, 1, Duration.ofMinutes(1)))
          .as("one log is no majority of three")
          .hasMessageContaining("created once");
    }
  }

  @Test
  void passesOverAnotherClusterAndRefusesAnotherRelease(@TempDir Path folder) {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    AtomicReference<Hello> hello = new AtomicReference<>(Hello.of("c1"));
    try (TlsRpc node = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      Peer self =
          new Peer(new Member("a", "a", node.address(), "", 1, 1), "boot", true, false, false, 0);
      node.serve(AdminService.STATUS, _ -> status(self, hello.get(), true));
      AdminClient admin = new AdminClient(keys, "c1", List.of(node.address()), List.of());
      assertThat(admin.report().answers()).hasSize(1);

      hello.set(Hello.of("c2"));
      assertThat(admin.report().answers()).isEmpty();
      node.serve(
          AdminService.STATUS,
          _ -> {
            throw Failure.badInput("run the same release");
          });
      assertThatThrownBy(admin::report).hasMessageContaining("run the same release");
    }
  }

  @Test
  void aReportOfAllFindsAStoppedWorkerThatOthersStillListAsUp(@TempDir Path folder) {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    try (TlsRpc seed = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      Peer self =
          new Peer(new Member("a", "a", seed.address(), "", 1, 1), "a", true, true, false, 0);
      String vacant = HOST + ":" + FreePorts.find(1);
      Peer stopped = new Peer(new Member("b", "b", vacant, "", 1, 1), "b", true, false, false, 0);
      NodeStatus status = status(self, Hello.of(""), true, self, stopped);
      seed.serve(AdminService.STATUS, _ -> status);
      ClusterReport report = new AdminClient(keys, List.of(seed.address())).reportOfAll();
      assertThat(report.members()).filteredOn(report::up).containsExactly(self);
    }
  }

  @Test
  void aRecoveryLeavesAnotherReleaseAtAMembersAddressToTheNodes(@TempDir Path folder) {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    Credentials credentials = Credentials.load(keys, Role.NODE);
    try (TlsRpc copy = new TlsRpc(credentials, HOST, 0, HOST);
        TlsRpc original = new TlsRpc(credentials, HOST, 0, HOST)) {
      Peer self =
          new Peer(new Member("a", "a", copy.address(), "", 1, 1), "a", true, true, false, 0);
      Peer former =
          new Peer(new Member("b", "b", original.address(), "", 1, 1), "b", true, true, false, 0);
      copy.serve(AdminService.STATUS, _ -> status(self, Hello.of("c1"), true, self, former));
      original.serve(
          AdminService.STATUS,
          _ -> {
            throw Failure.badInput("run the same release");
          });
      AdminClient admin = new AdminClient(keys, List.of(copy.address()));
      AdminClient both = admin.of("c1", List.of(original.address()));

      assertThat(new AdminRecovery(admin, Duration.ZERO, _ -> {}).cluster()).isEqualTo("c1");
      assertThatThrownBy(() -> new AdminRecovery(both, Duration.ZERO, _ -> {}))
          .hasMessageContaining("run the same release");
    }
  }

  private static NodeStatus status(Peer self, Hello hello, boolean holdsLog, Peer... peers) {
    return new NodeStatus(
        self,
        hello,
        false,
        false,
        false,
        holdsLog,
        false,
        "",
        0,
        List.of(),
        LeaderRef.NONE,
        Ancestry.NONE,
        List.of(peers),
        List.of());
  }
}
