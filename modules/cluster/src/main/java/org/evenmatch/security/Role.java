package org.evenmatch.security;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;

/** What the holder of a certificate may do. */
public enum Role {
  /** Everything, including calls between nodes and Raft. */
  NODE("node"),
  /** The public API. */
  CLIENT("client"),
  /** The part of the public API that changes nothing. */
  READ_ONLY("read-only");

  private final String label;

  Role(String label) {
    this.label = label;
  }

  /** The role that a certificate claims. This does not check who signed it. */
  public static Optional<Role> claimedBy(X509Certificate certificate) {
    X500Principal claimed = certificate.getSubjectX500Principal();
    for (Role role : values()) {
      if (role.subject().equals(claimed)) {
        return Optional.of(role);
      }
    }
    return Optional.empty();
  }

  /** This role's certificate in a folder of credentials. */
  public Path certificate(Path folder) {
    return folder.resolve(label + ".pem");
  }

  /** This role's private key in a folder of credentials. */
  public Path key(Path folder) {
    return folder.resolve(label + ".key");
  }

  X500Principal subject() {
    return new X500Principal("CN=" + label + ",O=Evenmatch");
  }

  @Override
  public String toString() {
    return label;
  }
}
