package org.evenmatch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.evenmatch.base.Failure;
import org.evenmatch.consensus.AdminService;
import org.evenmatch.consensus.NodeStatus;
import org.evenmatch.local.ConnectionFiles;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.LeaderRef;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Member;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class ClusterCreateCommandTest {
  private static final String HOST = "127.0.0.1";

  /** The seed is a worker of another cluster, or a rival command makes it a voter just in time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusalIsReportedAndKeepsTheConnectionFiles(boolean rival, @TempDir Path folder)
      throws IOException {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    ConnectionFiles.write(keys, keys, "c1", List.of("host1:7400"));
    String before = connectionFiles(keys);
    AtomicBoolean voter = new AtomicBoolean();
    try (TlsRpc seed = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      seed.serve(
          AdminService.STATUS,
          _ -> status(seed.address(), rival && !voter.get() ? "" : "c1", voter.get()));
      seed.serve(
          AdminService.CREATE,
          _ -> {
            voter.set(rival);
            throw Failure.badInput("created once");
          });
      ClusterCreateCommand command =
          CommandLine.populateCommand(
              new ClusterCreateCommand(),
              "--credentials=" + keys,
              "--seeds=" + seed.address(),
              "--tolerate=0",
              "--timeout=10");

      assertThatThrownBy(command::call).hasMessageContaining("created once");
    }
    assertThat(connectionFiles(keys)).isEqualTo(before);
  }

  private static String connectionFiles(Path keys) throws IOException {
    return Files.readString(keys.resolve("cluster.yaml"))
        + Files.readString(keys.resolve("read-only.yaml"));
  }

  private static NodeStatus status(String address, String cluster, boolean holdsLog) {
    return new NodeStatus(
        new Peer(new Member("a", "a", address, "", 1, 1), "boot", true, false, false, 0),
        Hello.of(cluster),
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
        List.of(),
        List.of());
  }
}
