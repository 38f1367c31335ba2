package org.evenmatch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.consensus.AdminService;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.local.ConnectionFiles;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.membership.SeedBackoff;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Member;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class ClusterRecoverCommandTest {
  private static final String HOST = "127.0.0.1";

  @Test
  void aRecoveryThroughLearnedNodesWritesTheNewIdAndALiveAddress(@TempDir Path folder)
      throws IOException {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    String dead;
    try (TlsRpc gone = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      dead = gone.address();
    }
    ConnectionFiles.write(keys, keys, "c1", List.of(dead));
    Path file = keys.resolve("cluster.yaml");
    Path learned = ConnectionFile.learnedBeside(file);
    String recovered = ClusterIds.recovered("c1", Ancestry.forcedAfter(0, 1));
    try (TlsRpc node = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      Files.write(learned, List.of("cluster c1", "from " + dead, node.address()));

      Map<AdminService.Mode, Duration> askedAfter = recover(node, file, recovered, false);

      assertThat(askedAfter.get(AdminService.Mode.FORCED))
          .as("every running node has asked each of its seeds")
          .isGreaterThan(SeedBackoff.ROUND);
      for (Path written : List.of(file, keys.resolve("read-only.yaml"))) {
        assertThat(ConnectionFile.read(written).cluster()).isEqualTo(recovered);
        assertThat(ConnectionFile.read(written).addresses()).containsExactly(dead, node.address());
      }
    }
  }

  @Test
  void recoveringTheOldSideLeavesTheFilesOfAnEarlierRecoveryAlone(@TempDir Path keys)
      throws IOException {
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    String inUse = ClusterIds.recovered("c1", Ancestry.forcedAfter(0, 1));
    String oldSide = ClusterIds.recovered("c1", Ancestry.forcedAfter(0, 2));
    Path old = keys.resolve("old.yaml");
    try (TlsRpc node = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      List<String> addresses = List.of(node.address());
      ConnectionFiles.write(keys, keys, inUse, addresses);
      ConnectionFile.read(keys.resolve("cluster.yaml")).of("c1", addresses).write(old);

      recover(node, old, oldSide, true);
    }

    assertThat(List.of("old.yaml", "cluster.yaml", "read-only.yaml"))
        .map(name -> ConnectionFile.read(keys.resolve(name)).cluster())
        .containsExactly(oldSide, inUse, inUse);
  }

  @Test
  void filesThatCannotBeReadOrWrittenStopNoRecovery(@TempDir Path keys) throws IOException {
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    String recovered = ClusterIds.recovered("c1", Ancestry.forcedAfter(0, 1));
    // Root may write to any folder, but nobody can make a draft with a still longer name.
    Path fixed = keys.resolve("x".repeat(240));
    try (TlsRpc node = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      ConnectionFiles.write(keys, keys, "", List.of(node.address()));
      Files.move(keys.resolve("cluster.yaml"), fixed);

      recover(node, fixed, recovered, true);
      Files.writeString(keys.resolve("read-only.yaml"), "something else");
      recover(node, fixed, recovered, true);
    }

    List<String> notes = new ArrayList<>();
    ConnectionFiles.followRecovery(fixed, "c1", recovered, List.of(), notes::add);
    assertThat(notes.getLast()).contains(recovered, "cannot be written", "needs no id");
    assertThat(ConnectionFile.read(fixed).cluster()).isEmpty();
  }

  /**
   * Runs the command against a node of the cluster {@code c1}, which then takes the new id.
   *
   * @param safe spares the wait before a forced start
   */
  private static Map<AdminService.Mode, Duration> recover(
      TlsRpc node, Path file, String recovered, boolean safe) throws IOException {
    AtomicReference<String> id = new AtomicReference<>("c1");
    Map<AdminService.Mode, Duration> askedAfter = new ConcurrentHashMap<>();
    long start = System.nanoTime();
    node.serve(AdminService.STATUS, _ -> leader(node.address(), id.get()));
    node.serve(
        AdminService.RECOVER,
        request -> {
          id.set(request.mode() == AdminService.Mode.DRY_RUN ? "c1" : recovered);
          askedAfter.put(request.mode(), Threads.since(start));
          return new AdminService.Recovery(true, safe, safe, "a log", id.get());
        });
    assertThat(
            CommandLine.populateCommand(new ClusterRecoverCommand(), "--force", "--cluster=" + file)
                .call())
        .isZero();
    return askedAfter;
  }

  private static NodeStatus leader(String address, String cluster) {
    Peer self = new Peer(new Member("a", "a", address, "", 1, 1), "boot", true, true, false, 0);
    return new NodeStatus(
        self,
        Hello.of(cluster),
        true,
        true,
        true,
        true,
        false,
        "",
        0,
        List.of(),
        new LeaderRef(1, 1, address),
        Ancestry.NONE,
        List.of(self),
        List.of());
  }
}
