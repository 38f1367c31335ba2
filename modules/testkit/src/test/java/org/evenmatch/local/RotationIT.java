package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.rpc.OutsideAuthority;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running cluster passes from its own authority to an outside one, while a client works. */
final class RotationIT {
  @Test
  void noRequestFailsAndTheOldCredentialsEndOnOpenConnectionsToo(@TempDir Path scratch)
      throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, 3)) {
      Path keys = cluster.dir().resolve("credentials");
      Path bundle = Credentials.authority(keys);
      Path leaked = scratch.resolve("leaked");
      TestCluster.system("cp", "-r", keys.toString(), leaked.toString());
      OutsideAuthority outside = new OutsideAuthority();
      Files.writeString(Credentials.authority(leaked), outside.root(), StandardOpenOption.APPEND);
      List<String> address = List.of(cluster.node("node1").address());
      try (Client client = cluster.connect("cluster.yaml");
          Client thief =
              new Client(
                  Credentials.load(leaked, Role.CLIENT).clientContext(),
                  address,
                  null,
                  Duration.ofSeconds(30));
          RecordedTraffic traffic = new RecordedTraffic(client)) {
        Files.writeString(bundle, outside.root(), StandardOpenOption.APPEND);
        awaitRereading();

        outside.issue(Role.NODE, keys, Duration.ofDays(1));
        outside.issue(Role.CLIENT, keys, Duration.ofDays(1));
        awaitRereading();
        assertThat(thief.json(ApiCall.get("cluster")).has("nodes")).isTrue();

        Files.writeString(bundle, outside.root());
        awaitRereading();
        assertThatThrownBy(
                () -> thief.withPatience(Duration.ofSeconds(10)).json(ApiCall.get("cluster")))
            .isInstanceOf(Failure.class)
            .hasMessageContaining("certificate");
        traffic.awaitRound();
        traffic.check();
      }
      assertThat(cluster.cluster("status", "--wait=60", "--json").json().get("healed").asBoolean())
          .isTrue();
    }
  }

  /** Whoever uses the files after this reads them again. */
  private static void awaitRereading() throws InterruptedException {
    Thread.sleep(1500);
  }
}
