package org.evenmatch.security;

import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;

/** What the holder of a certificate may do. */
public enum Role {
  /** Everything, including calls between nodes and Raft. */
  NODE("node"),
  /** The public API. */
  CLIENT("client"),
  /** The part of the public API that changes nothing. */
  READ_ONLY("read-only"),
  /**
   * Changes to one source, and reads of what is published. One of the {@link #SIGNERS} signs its
   * certificate, which means nothing until the API has found it registered.
   */
  SOURCE("source");

  /** The roles whose certificates the authority signs. */
  public static final Set<Role> SIGNED = Set.of(NODE, CLIENT, READ_ONLY);

  /** The roles that may sign a source's certificate. */
  static final Set<Role> SIGNERS = Set.of(NODE, CLIENT);

  private final String label;

  @SuppressWarnings("ImmutableEnumChecker")
  private final X500Principal subject;

  Role(String label) {
    this.label = label;
    subject = new X500Principal("CN=" + label + ",O=Evenmatch");
  }

  /** The role that a certificate claims. This does not check who signed it. */
  public static Optional<Role> claimedBy(X509Certificate certificate) {
    X500Principal claimed = certificate.getSubjectX500Principal();
    for (Role role : values()) {
      if (role.subject().equals(claimed)) {
        return Optional.of(role);
      }
    }
    return claimedAmongOthers(claimed);
  }

  /** An outside authority may order the subject's parts otherwise, and add its own. */
  private static Optional<Role> claimedAmongOthers(X500Principal subject) {
    try {
      List<Rdn> parts = new LdapName(subject.getName()).getRdns();
      List<Rdn> names =
          parts.stream().filter(part -> part.getType().equalsIgnoreCase("CN")).toList();
      boolean fits = names.size() == 1 && parts.contains(new Rdn("O", "Evenmatch"));
      return Stream.of(values())
          .filter(role -> fits && role.label.equals(names.getFirst().getValue()))
          .findAny();
    } catch (InvalidNameException _) {
      return Optional.empty();
    }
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
    return subject;
  }

  @Override
  public String toString() {
    return label;
  }
}
