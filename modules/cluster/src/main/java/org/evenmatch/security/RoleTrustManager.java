package org.evenmatch.security;

import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts a peer by the cluster's own authority and by role, whatever its host name. The authority
 * signs every certificate but a source's, which comes with that of the client that signed it.
 */
final class RoleTrustManager extends X509ExtendedTrustManager {
  private final X509Certificate authority;
  private final Set<Role> callers;

  /** All nodes share one certificate, so its signature is checked once and not per handshake. */
  private final Map<ByteBuffer, X509Certificate> signed = new ConcurrentHashMap<>();

  RoleTrustManager(X509Certificate authority, Set<Role> callers) {
    this.authority = authority;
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

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[] {authority};
  }

  private void check(X509Certificate[] chain, Set<Role> allowed) throws CertificateException {
    if (chain.length == 0) {
      throw new CertificateException("the peer sent no certificate");
    }
    X509Certificate peer =
        allowed.contains(Role.SOURCE) && Role.claimedBy(chain[0]).equals(Optional.of(Role.SOURCE))
            ? delegated(chain)
            : verified(chain[0].getEncoded());
    peer.checkValidity();
    if (Role.claimedBy(peer).filter(allowed::contains).isEmpty()) {
      throw new CertificateException(peer.getSubjectX500Principal() + " is not allowed here");
    }
  }

  private X509Certificate delegated(X509Certificate[] chain) throws CertificateException {
    check(Arrays.copyOfRange(chain, 1, chain.length), Role.SIGNERS);
    X509Certificate peer = Pem.certificate(chain[0].getEncoded());
    try {
      peer.verify(chain[1].getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new CertificateException("no client has signed the source's certificate", e);
    }
    return peer;
  }

  private X509Certificate verified(byte[] encoded) throws CertificateException {
    X509Certificate peer = signed.get(ByteBuffer.wrap(encoded));
    if (peer == null) {
      peer = Pem.certificate(encoded);
      try {
        peer.verify(authority.getPublicKey());
      } catch (GeneralSecurityException e) {
        throw new CertificateException("the peer's certificate is from another cluster", e);
      }
      signed.put(ByteBuffer.wrap(encoded), peer);
    }
    return peer;
  }
}
