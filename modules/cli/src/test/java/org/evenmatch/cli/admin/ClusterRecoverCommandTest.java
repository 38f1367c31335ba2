package org.evenmatch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.client.AddressCache;
import org.evenmatch.client.ConnectionFile;
import org.evenmatch.consensus.AdminService;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.local.ConnectionFiles;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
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
  void aRecoveryThroughLearnedNodesFollowsItsOwnMove(@TempDir Path folder) throws IOException {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    String dead;
    try (TlsRpc gone = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      dead = gone.address();
    }
    ConnectionFiles.write(keys, keys, "c1", List.of(dead));
    Path file = keys.resolve("cluster.yaml");
    Path learned = ConnectionFile.learnedBeside(file);
    AtomicLong move = new AtomicLong();
    try (TlsRpc node = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      Files.write(learned, List.of("cluster c1", "from " + dead, "move 0", node.address()));
      node.serve(AdminService.STATUS, _ -> leader(node.address(), move.get()));
      node.serve(
          AdminService.RECOVER,
          request -> {
            move.set(request.dryRun() ? 0 : 7);
            return new AdminService.Recovery(true, true, "a log", move.get());
          });

      assertThat(
              CommandLine.populateCommand(new ClusterRecoverCommand(), "--cluster=" + file).call())
          .isZero();
      assertThat(new AddressCache(learned, List.of(dead)).read())
          .isEqualTo(new AddressCache.Learned("c1", "7", List.of(node.address())));
    }
  }

  private static NodeStatus leader(String address, long move) {
    Peer self = new Peer(new Member("a", "a", address, "", 1, 1), "boot", true, true, false, 0);
    return new NodeStatus(
        self,
        Hello.of("c1"),
        true,
        true,
        true,
        true,
        false,
        "",
        0,
        List.of(),
        new LeaderRef(1, 1, address),
        move,
        List.of(self));
  }
}
