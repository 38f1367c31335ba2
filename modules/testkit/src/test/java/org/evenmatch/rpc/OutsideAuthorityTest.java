package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.evenmatch.api.StartupApi;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"EC,256", "EC,384", "RSA,1024"})
  void keysThatAreTakenWorkAtBothEnds(String algorithm, int bits) throws Exception {
    outside.issue(Role.NODE, folder, DAY, keys(algorithm, bits));
    Credentials credentials = Credentials.load(folder, Role.NODE);
    Operation<String, String> echo = new Operation<>("test.echo", String.class, String.class);
    try (TlsRpc node = new TlsRpc(credentials, "127.0.0.1", 0, "127.0.0.1")) {
      node.serve(echo, text -> text);

      assertThat(node.call(node.alias(0), echo, "x", DAY)).isEqualTo("x");
      assertThat(new AdminCalls(credentials, "").call(node.address(), echo, "x", DAY))
          .isEqualTo("x");
    }
  }

  @ParameterizedTest
  @CsvSource({"EC,521", "RSA,512"})
  void keysThatNoHandshakeTakesAreRefusedAtAStartAndInARotation(String algorithm, int bits)
      throws Exception {
    Credentials node = Credentials.load(folder, Role.NODE);
    String before = node.sha256();

    outside.issue(Role.NODE, folder, DAY, keys(algorithm, bits));

    assertThat(afterRereading(node)).isEqualTo(before);
    assertThatThrownBy(() -> Credentials.load(folder, Role.NODE))
        .hasMessageContainingAll("node.pem", "P-256 or P-384");
  }

  @Test
  void aCertificateThatMayNotSignIsRefused() throws Exception {
    Extension usage =
        Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyAgreement));
    outside.issue(Role.NODE, folder, DAY, keys("EC", 256), usage);

    assertThatThrownBy(() -> Credentials.load(folder, Role.NODE))
        .hasMessageContainingAll("node.pem", "digitalSignature");
  }

  private static KeyPair keys(String algorithm, int bits) throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(bits);
    return generator.generateKeyPair();
  }

  private static String afterRereading(Credentials credentials) throws InterruptedException {
    Thread.sleep(1100);
    return credentials.sha256();
  }

  private X509Certificate[] chain(Role role) {
    return Credentials.load(folder, role).keyManager().getCertificateChain("");
  }
}
