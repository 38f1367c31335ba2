package org.evenmatch.security;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The authorities of one {@code ca.pem}. */
final class Authorities {
  private static final int PATHS_KEPT = 1024;

  private final List<X509Certificate> trusted;

  /** Many peers share a certificate, so its signatures are checked once and not per handshake. */
  private final Map<ByteBuffer, List<X509Certificate>> paths = new ConcurrentHashMap<>();

  Authorities(List<X509Certificate> trusted) {
    this.trusted = trusted;
  }

  List<X509Certificate> all() {
    return trusted;
  }

  /**
   * Throws unless the first certificate descends from an authority, and all on the way are valid.
   */
  void verify(List<X509Certificate> chain) throws CertificateException {
    ByteBuffer key = ByteBuffer.wrap(chain.getFirst().getEncoded());
    List<X509Certificate> path = paths.get(key);
    if (path == null || !path.stream().allMatch(Authorities::isValid)) {
      path = path(chain);
      if (paths.size() >= PATHS_KEPT) {
        paths.clear();
      }
      paths.put(key, path);
    }
  }

  /** Throws an exception that names the certificate and the date. */
  static void requireValid(X509Certificate certificate) throws CertificateException {
    String name = "the certificate of " + certificate.getSubjectX500Principal().getName();
    try {
      certificate.checkValidity();
    } catch (CertificateExpiredException _) {
      throw new CertificateExpiredException(
          name + " expired at " + certificate.getNotAfter().toInstant());
    } catch (CertificateNotYetValidException _) {
      throw new CertificateNotYetValidException(
          name
              + " is not valid before "
              + certificate.getNotBefore().toInstant()
              + "; check the clocks");
    }
  }

  private static boolean isValid(X509Certificate certificate) {
    try {
      certificate.checkValidity();
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  /** The shortest start of the chain that an authority has signed, followed by that authority. */
  private List<X509Certificate> path(List<X509Certificate> chain) throws CertificateException {
    List<X509Certificate> path = new ArrayList<>();
    for (X509Certificate sent : chain) {
      // The TLS library's own class may parse lazily, or not at all.
      X509Certificate certificate = Pem.certificate(sent.getEncoded());
      path.add(certificate);
      // A renewed authority may keep its key, and stand beside its expired self.
      Optional<X509Certificate> authority =
          trusted.stream()
              .filter(it -> signed(it, certificate))
              .max(Comparator.comparing(Authorities::isValid));
      if (authority.isPresent()) {
        for (X509Certificate each : path) {
          requireValid(each);
        }
        requireValid(authority.get());
        if (path.size() > 1) {
          validate(path, authority.get());
        }
        path.add(authority.get());
        return path;
      }
    }
    throw new CertificateException("the peer's certificate is from another cluster");
  }

  private static boolean signed(X509Certificate authority, X509Certificate certificate) {
    try {
      if (!certificate.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
        return false;
      }
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** Each certificate between the peer's and the authority's must be allowed to sign others. */
  private static void validate(List<X509Certificate> path, X509Certificate authority)
      throws CertificateException {
    try {
      PKIXParameters rules = new PKIXParameters(Set.of(new TrustAnchor(authority, null)));
      rules.setRevocationEnabled(false);
      CertPathValidator.getInstance("PKIX")
          .validate(CertificateFactory.getInstance("X.509").generateCertPath(path), rules);
    } catch (GeneralSecurityException e) {
      throw new CertificateException(
          "the peer's chain of certificates is faulty: " + e.getMessage(), e);
    }
  }
}
