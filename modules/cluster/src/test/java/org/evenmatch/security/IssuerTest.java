package org.evenmatch.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IssuerTest {
  @TempDir Path root;

  @Test
  void onlyTheOwnerCanReadWhatIsWritten() throws IOException {
    Path folder = root.resolve("new");
    Issuer.create(folder, List.of());
    assertThat(permissions(folder)).isEqualTo("rwx------");
    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files)
          .hasSize(7)
          .allSatisfy(file -> assertThat(permissions(file)).isEqualTo("rw-------"));
    }
  }

  @Test
  void existingCredentialsAreNeverReplaced() {
    Issuer.create(root, List.of());
    X509Certificate[] before = chain(Role.NODE);
    assertThatThrownBy(() -> Issuer.create(root, List.of())).hasMessageContaining("already holds");
    assertThat(chain(Role.NODE)).isEqualTo(before);
  }

  @Test
  void theNodeCertificateNamesTheGivenHosts() throws Exception {
    assertThatThrownBy(() -> Issuer.create(root, List.of("a b"))).hasMessageContaining("a b");
    assertThat(root).isEmptyDirectory();
    Issuer.create(root, List.of("match1.example.org", "192.0.2.7"));
    assertThat(
            chain(Role.NODE)[0].getSubjectAlternativeNames().stream()
                .map(name -> name.get(1).toString()))
        .contains("localhost", "127.0.0.1", "match1.example.org", "192.0.2.7");
  }

  @Test
  void trustInNodesLeavesOutClients() throws Exception {
    Issuer.create(root, List.of());
    Credentials node = Credentials.load(root, Role.NODE);
    node.trustNodes().checkClientTrusted(chain(Role.NODE), "EC");
    Issuer.createForSource(root, Credentials.load(root, Role.CLIENT));
    for (Role role : List.of(Role.CLIENT, Role.READ_ONLY, Role.SOURCE)) {
      assertThatThrownBy(() -> node.trustAllRoles().checkServerTrusted(chain(role), "EC"))
          .isInstanceOf(CertificateException.class);
      node.trustAllRoles().checkClientTrusted(chain(role), "EC");
      assertThatThrownBy(() -> node.trustNodes().checkClientTrusted(chain(role), "EC"))
          .isInstanceOf(CertificateException.class);
    }
  }

  @Test
  void newAuthorityEndsTheCertificatesOfSources(@TempDir Path next) throws IOException {
    Issuer.create(root, List.of());
    Issuer.createForSource(root, Credentials.load(root, Role.CLIENT));
    Issuer.create(next, List.of());
    Credentials node = Credentials.load(next, Role.NODE);
    assertThatThrownBy(() -> node.trustAllRoles().checkClientTrusted(chain(Role.SOURCE), "EC"))
        .hasMessageContaining("from another cluster");
  }

  @Test
  void aMissingOrMistakenFileIsNamed() {
    assertThatThrownBy(() -> Credentials.load(root, Role.NODE))
        .hasMessageContaining("ca.pem does not exist");
    Issuer.create(root, List.of());
    Path certificate = Role.CLIENT.certificate(root);
    assertThatThrownBy(
            () -> Credentials.load(Credentials.authority(root), certificate, certificate))
        .hasMessageContaining("client.pem is not a private key");
  }

  private X509Certificate[] chain(Role role) {
    return Credentials.load(root, role).keyManager().getCertificateChain("");
  }

  private static String permissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
