package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.evenmatch.api.StartupApi;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OutsideAuthorityTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final OutsideAuthority outside;
  private final Path folder;

  OutsideAuthorityTest(@TempDir Path folder) throws Exception {
    this.folder = folder;
    outside = new OutsideAuthority();
    Files.writeString(Credentials.authority(folder), outside.root());
    outside.issue(Role.NODE, folder, DAY);
    outside.issue(Role.CLIENT, folder, DAY);
  }

  @Test
  void itsClientCanSignForASourceButNotForANode() throws Exception {
    Credentials node = Credentials.load(folder, Role.NODE);
    Credentials client = Credentials.load(folder, Role.CLIENT);
    Issuer.createForSource(folder, client);
    node.trustAllRoles().checkClientTrusted(chain(Role.SOURCE), "EC");

    OutsideAuthority.issueAsClient(folder, client);

    assertThatThrownBy(() -> node.trustNodes().checkClientTrusted(chain(Role.NODE), "RSA"))
        .hasMessageContaining("not a CA");
  }

  @Test
  void anExpiredCertificateIsCalledExpired() throws Exception {
    outside.issue(Role.READ_ONLY, folder, DAY.negated());
    assertThatThrownBy(() -> Credentials.load(folder, Role.READ_ONLY))
        .hasMessageContainingAll("read-only.pem", "expired at");

    // A node's certificate expires while it runs.
    outside.issue(Role.NODE, folder, Duration.ofSeconds(20));
    try (TlsRpc node =
            new TlsRpc(Credentials.load(folder, Role.NODE), "127.0.0.1", 0, "127.0.0.1");
        Client client =
            new Client(
                Credentials.load(folder, Role.CLIENT).clientContext(),
                List.of(node.address()),
                null,
                Duration.ofSeconds(30))) {
      node.mount(new StartupApi("n", () -> ""));
      Thread.sleep(Duration.ofSeconds(21));
      assertThatThrownBy(() -> client.json(ApiCall.get("cluster")))
          .hasMessageContainingAll(node.address(), "expired at");
    }
  }

  @Test
  void filesThatDoNotFitTogetherYetAreNotUsed() throws Exception {
    Credentials node = Credentials.load(folder, Role.NODE);
    String before = node.sha256();
    Path next = Files.createDirectory(folder.resolve("next"));
    outside.issue(Role.NODE, next, DAY);

    Files.copy(
        Role.NODE.certificate(next),
        Role.NODE.certificate(folder),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(afterRereading(node)).as("with the old key").isEqualTo(before);

    Files.copy(Role.NODE.key(next), Role.NODE.key(folder), StandardCopyOption.REPLACE_EXISTING);
    String renewed = afterRereading(node);
    assertThat(renewed).isNotEqualTo(before);

    new OutsideAuthority().issue(Role.NODE, folder, DAY);
    assertThat(afterRereading(node))
        .as("of an authority that is not in the bundle")
        .isEqualTo(renewed);
  }

  private static String afterRereading(Credentials credentials) throws InterruptedException {
    Thread.sleep(1100);
    return credentials.sha256();
  }

  private X509Certificate[] chain(Role role) {
    return Credentials.load(folder, role).keyManager().getCertificateChain("");
  }
}
