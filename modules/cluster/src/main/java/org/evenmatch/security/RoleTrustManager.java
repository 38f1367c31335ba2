package org.evenmatch.security;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts a peer by the cluster's authorities and by role, whatever its host name. An authority
 * signs every certificate but a source's, which comes with that of the client that signed it.
 */
final class RoleTrustManager extends X509ExtendedTrustManager {
  private final CredentialFiles files;
  private final Set<Role> callers;

  RoleTrustManager(CredentialFiles files, Set<Role> callers) {
    this.files = files;
    this.callers = callers;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain, callers);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain, Set.of(Role.NODE));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  /** Names none, as TLS contexts would keep the list after the authorities have changed. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private void check(X509Certificate[] chain, Set<Role> allowed) throws CertificateException {
    if (chain.length == 0) {
      throw new CertificateException("the peer sent no certificate");
    }
    X509Certificate peer = chain[0];
    if (allowed.contains(Role.SOURCE) && Role.claimedBy(peer).equals(Optional.of(Role.SOURCE))) {
      checkDelegated(chain);
    } else {
      files.current().authorities().verify(List.of(chain));
    }
    if (Role.claimedBy(peer).filter(allowed::contains).isEmpty()) {
      throw new CertificateException(peer.getSubjectX500Principal() + " is not allowed here");
    }
  }

  private void checkDelegated(X509Certificate[] chain) throws CertificateException {
    check(Arrays.copyOfRange(chain, 1, chain.length), Role.SIGNERS);
    X509Certificate peer = Pem.certificate(chain[0].getEncoded());
    try {
      peer.verify(chain[1].getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new CertificateException("no client has signed the source's certificate", e);
    }
    Authorities.requireValid(peer);
  }
}
